package com.lumendome.check;

import static com.lumendome.check.Promise.TRACES;

import com.lumendome.check.record.BadRecordException;
import com.lumendome.check.record.Cursor;
import com.lumendome.check.record.MappedRecord;
import com.lumendome.check.record.Run;
import com.lumendome.check.record.Spans;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The chunks that each trace store held after the run. */
final class TraceCopies {
  private static final int COPIES = 2;

  /** A wipe can take a copy while its acknowledgement is still on the way to the viewer. */
  private static final long ACKNOWLEDGEMENT_DELAY_US = 10_000_000;

  private final Run run;
  private final List<String> stores;
  private final Map<String, long[]> sortedKeys = new ConcurrentHashMap<>();

  TraceCopies(Run run, List<MappedRecord> files) {
    this.run = run;
    stores = run.storeGroups().stream().flatMap(List::stream).toList();
    files.parallelStream().forEach(this::read);
  }

  /** Only a store that was down after the last viewer had left may lack its file. */
  void requireWhole(long endRunUs) {
    for (List<String> group : run.storeGroups()) {
      for (String store : group) {
        if (!sortedKeys.containsKey(store)
            && !run.faults().impaired(store).touches(endRunUs, Spans.FOREVER)) {
          throw new BadRecordException(
              "no *.store file reads " + store + " back, though it was not down at the end");
        }
      }
    }
  }

  /** Reads the name of a store. */
  String known(Cursor in) {
    String store = in.name();
    if (!stores.contains(store)) {
      throw in.error("run.txt lists no store " + store);
    }
    return store;
  }

  /** Judges one acknowledged chunk. {@code ownStore} is of its group, if the record says which. */
  void judge(
      PlayerFacts player,
      @Nullable String ownStore,
      long digest,
      long savedRunUs,
      Findings findings) {
    long key = key(player.show(), player.viewer(), digest);
    int copies = copies(stores, key);
    if (copies >= COPIES) {
      findings.kept(TRACES);
      return;
    }
    // A chunk that is on no store may be of any group that the record allows.
    List<Boolean> explained =
        run.storeGroups().stream()
            .filter(group -> ownStore == null || group.contains(ownStore))
            .filter(group -> copies(group, key) == copies)
            .map(group -> copies + lost(group, key, savedRunUs) >= COPIES)
            .toList();
    if (explained.contains(true) && explained.contains(false)) {
      findings.undecided(
          TRACES,
          "%s's acknowledged chunk %016x is on no store, and its group may have lost no disk"
              .formatted(player.viewer(), digest));
    } else if (explained.contains(true)) {
      findings.excused(TRACES, Excuse.STORES_LOST);
    } else {
      findings.broken(
          TRACES,
          "%s's acknowledged chunk %016x is on %s"
              .formatted(player.viewer(), digest, copies == 0 ? "no store" : "one store only"));
    }
  }

  /** How many of the group's stores lack the chunk, and were wiped or could not be read. */
  private long lost(List<String> group, long key, long savedRunUs) {
    return group.stream().filter(store -> !holds(store, key) && isLost(store, savedRunUs)).count();
  }

  private boolean isLost(String store, long savedRunUs) {
    return !sortedKeys.containsKey(store)
        || run.faults().wipedAfter(store, savedRunUs - ACKNOWLEDGEMENT_DELAY_US);
  }

  private int copies(List<String> group, long key) {
    return (int) group.stream().distinct().filter(store -> holds(store, key)).count();
  }

  private boolean holds(String store, long key) {
    long[] keys = sortedKeys.get(store);
    return keys != null && Arrays.binarySearch(keys, key) >= 0;
  }

  private void read(MappedRecord file) {
    Cursor in = file.open();
    if (!in.name().equals("store")) {
      throw in.error("expected 'store NAME'");
    }
    String store = known(in);
    in.endLine();
    LongStream.Builder keys = LongStream.builder();
    for (String word = in.name(); !word.equals("end"); word = in.name()) {
      if (!word.equals("chunk")) {
        throw in.error("expected 'chunk' or 'end'");
      }
      keys.add(key(in.show(), in.name(), in.digest()));
      in.endLine();
    }
    in.endLastLine();
    if (sortedKeys.put(store, keys.build().sorted().toArray()) != null) {
      throw file.error(0, "another file also reads " + store + " back");
    }
  }

  /** Ties a chunk to its show and viewer in eight bytes. */
  private static long key(String show, String viewer, long digest) {
    return digest ^ ((long) show.hashCode() << 32) ^ Integer.toUnsignedLong(viewer.hashCode());
  }
}
