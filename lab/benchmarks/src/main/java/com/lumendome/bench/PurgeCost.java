package com.lumendome.bench;

import com.lumendome.media.Digest;
import com.lumendome.node.files.Folders;
import com.lumendome.traces.disk.Layout;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.Purge;
import com.lumendome.traces.disk.RocksStorage;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.Entry.Tombstone;
import com.lumendome.traces.wire.ExpiryVote;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** One store's disk, on which every day has other viewers of the same shows. */
@Command(name = "purge", description = "Times a viewer's delete and a day's expiry on one disk.")
final class PurgeCost implements Callable<Integer> {
  private static final int SHOWS = 10;
  private static final int SAMPLES = 100;
  private static final int TICK_MS = 25;

  @Option(names = "--days", description = "Days of traces on the disk.")
  int days = 8;

  @Option(names = "--viewers", description = "Viewers a day, who all watch at once.")
  int viewers = 500;

  @Option(names = "--chunks", description = "Chunks a viewer, of 813 bytes and five seconds each.")
  int chunks = 240;

  /** For running this file against the jar of another version. */
  static void main(String[] args) {
    System.exit(new CommandLine(new PurgeCost()).execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path folder = Files.createTempDirectory("lumen-purge");
    try (RocksStorage storage = new RocksStorage(folder, 0)) {
      Ledger ledger = new Ledger(storage, 1, "");
      Effort effort = Effort.now();
      for (int day = 0; day < days; day++) {
        for (int i = 0; i < viewers * chunks; i++) {
          ledger.add(chunk(day * viewers + i % viewers, i / viewers));
        }
        ledger.sync();
      }
      effort.print("fill");
      awaitRest();
      purge("viewer", ledger, storage, new Tombstone(Tombstone.EVERY_SHOW, name(viewers)));
      long firstDay = (long) viewers * chunks;
      purge(
          "day",
          ledger,
          storage,
          new ExpiryVote("a", 1, firstDay).tombstone(),
          new ExpiryVote("b", 1, firstDay).tombstone());
      long held = count(ledger);
      long due = (days - 1) * firstDay - chunks;
      System.out.printf("%d of %d chunks are left%n", held, due);
      return held == due ? 0 : 1;
    } finally {
      Folders.delete(folder);
    }
  }

  private static void purge(String what, Ledger ledger, RocksStorage storage, Tombstone... deletes)
      throws IOException, InterruptedException {
    Effort effort = Effort.now();
    List.of(deletes).forEach(ledger::add);
    Purge purge = new Purge(ledger, storage);
    while (ledger.unpurgedDeletes() > 0) {
      long startNs = System.nanoTime();
      purge.tick(startNs / 1_000);
      ledger.sync();
      Thread.sleep(Math.max(0, TICK_MS - (System.nanoTime() - startNs) / 1_000_000));
    }
    effort.print(what);
  }

  private static long count(Ledger ledger) throws IOException {
    Effort effort = Effort.now();
    long count = 0;
    for (List<Entry> page = ledger.page(null, 1 << 20, true); !page.isEmpty(); ) {
      count += page.stream().filter(Entry.Chunk.class::isInstance).count();
      page = ledger.page(Layout.key(page.getLast()), 1 << 20, true);
    }
    effort.print("read");
    return count;
  }

  private static void awaitRest() throws IOException, InterruptedException {
    for (long before = -1; before < Effort.now().writtenBytes; Thread.sleep(1_000)) {
      before = Effort.now().writtenBytes;
    }
  }

  /** Names owe nothing to the day. */
  private static String name(int viewer) {
    return Long.toHexString(new SplittableRandom(viewer).nextLong());
  }

  private static Entry.Chunk chunk(int viewer, int number) {
    SplittableRandom random = new SplittableRandom((long) viewer << Integer.SIZE | number);
    ByteBuffer bytes = ByteBuffer.allocate(13 + 8 * SAMPLES);
    bytes.put((byte) 1).putLong(viewer).putInt(number);
    for (int i = 0; i < SAMPLES; i++) {
      bytes.putInt(5_000 * number + 50 * i);
      bytes.putShort((short) random.nextInt(18_000)).putShort((short) random.nextInt(9_000));
    }
    Digest show = Digest.of(new byte[] {(byte) (viewer % SHOWS)});
    return new Entry.Chunk(show, name(viewer), bytes.array());
  }

  private record Effort(long atNs, long writtenBytes) {
    static Effort now() throws IOException {
      String written = Files.readAllLines(Path.of("/proc/self/io")).get(1);
      return new Effort(System.nanoTime(), Long.parseLong(written.replace("wchar: ", "")));
    }

    void print(String what) throws IOException {
      Effort now = now();
      System.out.printf(
          "%s %.1f s, %d MB; ",
          what, (now.atNs - atNs) / 1e9, (now.writtenBytes - writtenBytes) / 1_000_000);
    }
  }
}
