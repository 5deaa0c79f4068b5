package com.lumendome.control;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The format of the control state, so that every node which applies an entry understands it. Format
 * 1 is what release 0.6.1 reads and writes. One entry, the <em>gate</em>, converts every part to
 * format 2, and from then on the log serves no older program. A new log begins in format 2.
 */
public final class FormatGate implements ControlPart {
  public static final PartKind<FormatGate> KIND =
      PartKind.pastGate("format", _ -> new FormatGate());

  /** The newest format that this program understands. */
  public static final int FORMAT = 2;

  /** The two entries of an upgrade. To repeat either changes nothing. */
  private enum Change {
    PASS,
    FINISH
  }

  /**
   * @param passedAt the gate's index, or 0 if this log has had none
   */
  private record Standing(int format, long passedAt, boolean finished) {}

  private volatile Standing standing = new Standing(FORMAT, 0, false);

  public static CompletableFuture<Outcome> pass(Proposer log) {
    return log.propose(KIND, Json.write(Change.PASS));
  }

  /** Says that all which earlier releases kept outside the log has been carried into it. */
  public static CompletableFuture<Outcome> finish(Proposer log) {
    return log.propose(KIND, Json.write(Change.FINISH));
  }

  public static LogUnavailableException closedTo(String what) {
    return new LogUnavailableException(
        what
            + " must wait for the end of the upgrade. Once every node runs the new release, run 'lumen upgrade finish'");
  }

  public boolean isPassed() {
    return standing.format == FORMAT;
  }

  /** The gate's index. It is 0 before the gate, and in a log that began in the present format. */
  public long passedAt() {
    return standing.passedAt;
  }

  /** Whether {@code lumen upgrade finish} has ever run to its end. */
  public boolean isFinished() {
    return standing.finished;
  }

  /** Whether this log began in format 1, and {@code lumen upgrade finish} has yet to succeed. */
  public boolean isMidUpgrade() {
    Standing now = standing;
    return !now.finished && (now.format < FORMAT || now.passedAt > 0);
  }

  public Optional<String> reminder() {
    return Optional.of("the upgrade is not finished; see 'lumen upgrade finish'")
        .filter(_ -> isMidUpgrade());
  }

  void beginBeforeGate() {
    standing = new Standing(1, 0, false);
  }

  /** Whether this change, which has not been applied yet, is the gate. */
  boolean opensWith(byte[] change) {
    return !isPassed() && Json.read(change, Change.class) == Change.PASS;
  }

  @Override
  public void convert(long index) {
    standing = new Standing(FORMAT, index, false);
  }

  @Override
  public byte[] apply(long index, byte[] change) {
    if (Json.read(change, Change.class) == Change.FINISH) {
      standing = new Standing(standing.format, standing.passedAt, true);
    }
    return new byte[0];
  }

  @Override
  public void save(DataOutput out) throws IOException {
    Json.save(standing, out);
  }

  @Override
  public void load(DataInput in) throws IOException {
    standing = Json.load(in, Standing.class);
    if (standing.format > FORMAT) {
      throw new BadInputException("the control state is from a later release");
    }
  }
}
