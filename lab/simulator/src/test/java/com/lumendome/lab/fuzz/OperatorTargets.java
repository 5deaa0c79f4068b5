package com.lumendome.lab.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.disk.Purge;
import com.lumendome.traces.operator.Backup;
import com.lumendome.traces.operator.DeleteList;
import com.lumendome.traces.operator.MergedRead;
import com.lumendome.traces.wire.BanNote;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.ExpiryVote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** What an operator brings back or sends: a backup's files, and the body of a restore. */
final class OperatorTargets {
  private static final Digest SHOW = ViewerTargets.CATALOG.manifest().id();
  private static final List<Entry> ENTRIES =
      List.of(
          new Entry.Chunk(SHOW, "ann", ViewerTargets.CHUNK),
          new Entry.Tombstone(SHOW, "bob"),
          new Entry.Tombstone(BanNote.NO_SHOW, Digest.of(new byte[1]) + " 7"),
          new ExpiryVote("t1", 1, 1).tombstone(),
          new ExpiryVote("t2", 1, 2).tombstone());

  private OperatorTargets() {}

  static List<Target> all(Path folder) throws IOException {
    Path backup = Files.createDirectories(folder.resolve("backup"));
    Ledger ledger = new Ledger(new MemoryStorage(), 1, "");
    ENTRIES.forEach(ledger::add);
    List<Entry> page = ledger.page(null, Integer.MAX_VALUE, true);
    Backup.write(
        new MergedRead(
            List.of(List.of("t1", "t2", "t3")), (_, after) -> after == null ? page : List.of()),
        new DeleteList().add(ENTRIES),
        Erasures.in(new MemoryLog()).summary(),
        "",
        Instant.EPOCH,
        backup,
        _ -> {});
    Path sums = backup.resolve("SHA256SUMS");
    String goodSums = Files.readString(sums);
    List<Target> targets = new ArrayList<>();
    targets.add(
        new Target(
            "restored-entries", List.of(Entry.encodeAll(ENTRIES)), OperatorTargets::restore));
    for (String name : List.of("SHA256SUMS", "backup.json", "deletes", "chunks-1")) {
      Path file = backup.resolve(name);
      byte[] good = Files.readAllBytes(file);
      targets.add(
          new Target(
              "backup-" + name,
              List.of(good),
              input -> {
                try {
                  // With the right sum, or no input would get past it.
                  Files.writeString(
                      sums,
                      goodSums.replace(Digest.of(good).toString(), Digest.of(input).toString()));
                  Files.write(file, input);
                  assertThat(Backup.open(backup).summary().chunks()).isOne();
                } finally {
                  Files.write(file, good);
                  Files.writeString(sums, goodSums);
                }
              }));
    }
    return targets;
  }

  /** Whatever a store takes, it can purge, and still send its whole stream. */
  private static void restore(byte[] input) {
    MemoryStorage disk = new MemoryStorage();
    Ledger ledger = new Ledger(disk, 1, "");
    List<Entry> entries = Entry.readAll(input);
    assertThat(Entry.encodeAll(entries)).isEqualTo(input);
    entries.forEach(ledger::add);
    Purge purge = new Purge(ledger, disk);
    for (long nowUs = 0; nowUs < 10_000_000; nowUs += 1_000_000) {
      purge.tick(nowUs);
    }
    assertThat(ledger.read(1, 0, Long.MAX_VALUE, Integer.MAX_VALUE)).hasSize((int) ledger.head(1));
  }
}
