package com.lumendome.control.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.control.ControlPart;
import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.PartSet;
import com.lumendome.control.StateImage;
import com.lumendome.host.Causes;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The parts, and what makes a repeated proposal harmless. One thread changes it. */
public final class ControlState implements ControlView {
  /** Many more than can be committed while one proposer keeps trying. */
  public static final int REMEMBERED = 8_192;

  /**
   * Of the results that are longer than {@link #SHORT_RESULT_BYTES}, the newest so many are kept.
   */
  private static final int LONG_RESULTS_BYTES = 4 << 20;

  private static final int SHORT_RESULT_BYTES = 256;

  /** Stands for a result that is no longer kept. No text or JSON has this byte. */
  private static final byte[] GONE = {(byte) 0xff};

  /** What a change came to: at index 0 if it came too late to tell whether it is a repeat. */
  public record Applied(long index, boolean refused, byte[] result) {
    public Outcome outcome() {
      if (index == 0 || Arrays.equals(result, GONE)) {
        return new Outcome.Unknown("the control log's answer came too late");
      }
      return refused
          ? new Outcome.Refused(new String(result, UTF_8))
          : new Outcome.Committed(index, result);
    }
  }

  private final PartSet parts;
  private final LinkedHashMap<Long, Applied> recent = new LinkedHashMap<>();
  private final Ancestry ancestry;
  private final SequencedSet<Long> withLongResults = new LinkedHashSet<>();
  private long longResultsBytes;

  /** The snapshot that this was made from, if that has more results than are kept. */
  private @Nullable LogPosition overweight;

  private long forgottenUpTo;
  private List<String> members;
  private volatile LogPosition at;

  public ControlState(List<PartKind<?>> kinds, LogSnapshot snapshot) {
    parts = new PartSet(kinds, this);
    at = snapshot.at();
    members = snapshot.members();
    if (snapshot.bytes().length() > 0) {
      try {
        load(new DataInputStream(new BufferedInputStream(snapshot.bytes().from(0))));
      } catch (IOException e) {
        throw new UncheckedIOException("a snapshot of the control log cannot be read", e);
      }
    }
    ancestry =
        parts
            .all()
            .filter(Ancestry.Keeper.class::isInstance)
            .map(part -> ((Ancestry.Keeper) part).ancestry())
            .findAny()
            .orElseGet(Ancestry::new);
    ancestry.reach(at.index());
  }

  /** The state after every entry. */
  public static ControlState after(List<PartKind<?>> kinds, LogHistory history) {
    ControlState state = new ControlState(kinds, history.snapshot());
    history.entries().forEach(state::apply);
    return state;
  }

  public LogPosition at() {
    return at;
  }

  @Override
  public Ancestry ancestry() {
    return ancestry;
  }

  public Generation generation() {
    long number = at.generation();
    return new Generation(number, ancestry.nameOf(number * LogPosition.GENERATION).epoch());
  }

  /**
   * Jumps to the start of a generation, with an epoch of its own. See {@link Ancestry.EpochSpan}.
   */
  public void beginGeneration(
      long generation, long epoch, List<String> group, List<String> skipped) {
    long first = generation * LogPosition.GENERATION;
    if (at.index() > 0) {
      parts.all().forEach(part -> part.rebuilt(epoch));
    }
    ancestry.add(new Ancestry.EpochSpan(epoch, first, first, false, List.copyOf(skipped)));
    members = group;
    at = new LogPosition(at.cluster(), at.term(), first, epoch);
  }

  @Override
  public <P extends ControlPart> P part(PartKind<P> kind) {
    return parts.part(kind);
  }

  @Override
  public long index() {
    return at.index();
  }

  @Override
  public String clusterId() {
    return at.cluster();
  }

  public Applied apply(LoggedChange entry) {
    LogChange change = entry.change();
    Applied applied = new Applied(0, false, new byte[0]);
    if (change.beginsTerm()) {
      members = List.of(new String(change.bytes(), UTF_8).split(","));
      if (at.cluster().isEmpty()) {
        parts.beginIn(Format.numbered(change.after()));
      }
    } else if (recent.containsKey(change.id())) {
      applied = recent.get(change.id());
    } else if (change.after() >= forgottenUpTo) {
      applied = applyToPart(entry.index(), change);
      remember(change.id(), applied);
      if (recent.size() > REMEMBERED) {
        dropLongResult(recent.firstEntry().getKey());
        forgottenUpTo = recent.pollFirstEntry().getValue().index();
      }
    }
    ancestry.note(entry);
    // The first entry's random id names the cluster for good.
    String cluster = at.cluster().isEmpty() ? "%016x".formatted(change.id()) : at.cluster();
    at = new LogPosition(cluster, entry.term(), entry.index(), change.id());
    return applied;
  }

  /** Says whether an older result had to go. Its id stays, since ids decide what a replay does. */
  private boolean remember(long id, Applied applied) {
    recent.put(id, applied);
    if (applied.result().length > SHORT_RESULT_BYTES) {
      withLongResults.add(id);
      longResultsBytes += applied.result().length;
    }
    boolean full = longResultsBytes > LONG_RESULTS_BYTES;
    while (longResultsBytes > LONG_RESULTS_BYTES) {
      dropLongResult(withLongResults.getFirst());
    }
    return full;
  }

  private void dropLongResult(long id) {
    if (withLongResults.remove(id)) {
      Applied whole = Objects.requireNonNull(recent.get(id));
      longResultsBytes -= whole.result().length;
      recent.put(id, new Applied(whole.index(), whole.refused(), GONE));
    }
  }

  /**
   * Whether this state should become the snapshot of its history. The gate makes it so, since the
   * last release would skip that entry, but refuses to start on a snapshot from after it.
   */
  public boolean isDueToBeSaved(LogHistory history) {
    LogPosition saved = history.snapshot().at();
    FormatGate gate = part(FormatGate.KIND);
    return history.isDueForCompaction(at.index())
        || saved.index() < gate.passedAt(gate.format())
        || (saved.equals(overweight) && at.index() > saved.index());
  }

  /** A change that a part cannot read fails alike on every node, and must not stop them all. */
  private Applied applyToPart(long index, LogChange change) {
    try {
      return new Applied(index, false, parts.apply(index, change.part(), change.bytes()));
    } catch (RuntimeException e) {
      return new Applied(index, true, Causes.describe(e).getBytes(UTF_8));
    }
  }

  /** Written at once, and on the heap. */
  public LogSnapshot snapshot() {
    return freeze().writeTo(SnapshotBytes.Writer.onHeap());
  }

  /** Takes a moment, however large the state is. */
  public LogSnapshot.Unwritten freeze() {
    return freeze(recent, _ -> true);
  }

  /** These parts alone, for a command to read. */
  public LogSnapshot.Unwritten excerpt(List<String> names) {
    return freeze(Map.of(), names::contains);
  }

  private LogSnapshot.Unwritten freeze(Map<Long, Applied> results, Predicate<String> wanted) {
    return new LogSnapshot.Unwritten(at, members, StateImage.of(out -> save(out, results, wanted)));
  }

  private void save(DataOutput out, Map<Long, Applied> results, Predicate<String> wanted)
      throws IOException {
    out.writeLong(forgottenUpTo);
    out.writeInt(results.size());
    for (Map.Entry<Long, Applied> each : results.entrySet()) {
      out.writeLong(each.getKey());
      out.writeLong(each.getValue().index());
      out.writeBoolean(each.getValue().refused());
      out.writeInt(each.getValue().result().length);
      out.write(each.getValue().result());
    }
    parts.save(out, wanted);
  }

  private void load(DataInputStream in) throws IOException {
    forgottenUpTo = in.readLong();
    for (int left = in.readInt(); left > 0; left--) {
      if (remember(
          in.readLong(),
          new Applied(in.readLong(), in.readBoolean(), in.readNBytes(in.readInt())))) {
        overweight = at;
      }
    }
    parts.load(in);
  }
}
