package com.lumendome.control;

import com.lumendome.host.Json;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Format} of the control state, so that every node which applies an entry understands
 * it. One entry, the <em>gate</em>, converts every part to the newest format, and from then on the
 * log serves no older program. A new log begins in the newest format.
 */
public final class FormatGate implements ControlPart {
  public static final PartKind<FormatGate> KIND =
      PartKind.since(Format.OF_0_7, "format", _ -> new FormatGate());

  /** The entries of an upgrade. To repeat one changes nothing. Logs hold these names. */
  private enum Change {
    PASS(Format.OF_0_7),
    PASS_0_8(Format.OF_0_8),
    FINISH(Format.OF_0_6);

    /** The least format that the state has afterwards. */
    final Format leadsTo;

    Change(Format leadsTo) {
      this.leadsTo = leadsTo;
    }
  }

  /**
   * @param gates the index of the gate to each format that this log did not begin in
   * @param finishedIn the format in which an upgrade last ran to its end
   */
  private record Standing(Format format, Map<Format, Long> gates, @Nullable Format finishedIn) {}

  /** How a snapshot begins, so that release 0.7 can tell one that it cannot read. */
  private record Saved(int format, long passedAt, boolean finished) {}

  private volatile Standing standing = new Standing(Format.NEWEST, Map.of(), null);

  public static CompletableFuture<Outcome> pass(Proposer log) {
    return log.propose(KIND, Json.write(Change.PASS_0_8));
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

  public Format format() {
    return standing.format;
  }

  /** The index of the gate to this format. It is 0 before that, and in a log that began past it. */
  public long passedAt(Format format) {
    return standing.gates.getOrDefault(format, 0L);
  }

  /** Whether {@code lumen upgrade finish} has run to its end in the newest format. */
  public boolean isFinished() {
    return standing.finishedIn == Format.NEWEST;
  }

  /**
   * Whether this log began before that format, and no upgrade to it or beyond has been finished.
   */
  public boolean isMidUpgradeTo(Format format) {
    Standing now = standing;
    return (now.finishedIn == null || !now.finishedIn.includes(format))
        && (!now.format.includes(format) || now.gates.containsKey(format));
  }

  public Optional<String> reminder() {
    return Optional.of("the upgrade is not finished; see 'lumen upgrade finish'")
        .filter(_ -> isMidUpgradeTo(Format.NEWEST));
  }

  void beginIn(Format format) {
    standing = new Standing(format, Map.of(), null);
  }

  /** The least format that the state has after this change. */
  static Format formatAfter(byte[] change) {
    return Json.read(change, Change.class).leadsTo;
  }

  @Override
  public void convert(Format to, long index) {
    Map<Format, Long> gates = new EnumMap<>(Map.of(to, index));
    gates.putAll(standing.gates);
    standing = new Standing(to, gates, standing.finishedIn);
  }

  @Override
  public byte[] apply(long index, byte[] change) {
    if (Json.read(change, Change.class) == Change.FINISH) {
      standing = new Standing(standing.format, standing.gates, standing.format);
    }
    return new byte[0];
  }

  @Override
  public void save(DataOutput out) throws IOException {
    Json.save(
        new Saved(format().number(), passedAt(Format.OF_0_7), standing.finishedIn != null), out);
    if (format().includes(Format.OF_0_8)) {
      out.writeLong(passedAt(Format.OF_0_8));
      out.writeBoolean(standing.finishedIn == Format.OF_0_8);
    }
  }

  @Override
  public void load(DataInput in) throws IOException {
    Saved saved = Json.load(in, Saved.class);
    Format format = Format.numbered(saved.format);
    Map<Format, Long> gates = new EnumMap<>(Map.of(Format.OF_0_7, saved.passedAt));
    Format finishedIn = saved.finished ? Format.OF_0_7 : null;
    if (format.includes(Format.OF_0_8)) {
      gates.put(Format.OF_0_8, in.readLong());
      finishedIn = in.readBoolean() ? Format.OF_0_8 : finishedIn;
    }
    gates.values().removeIf(index -> index == 0);
    standing = new Standing(format, gates, finishedIn);
  }
}
