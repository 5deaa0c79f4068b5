package com.lumendome.traces.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.traces.Chunks;
import com.lumendome.traces.DiskClaim;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.wire.BanNote;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.ShowDelete;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupTest {
  private static final List<List<String>> GROUPS = List.of(List.of("a", "b", "c"));
  private static final Entry BOB = new Entry.Tombstone(Chunks.SHOW, "bob");

  @TempDir Path folder;
  private final Ledger ledger = new Ledger(new MemoryStorage(), 1, "");

  @BeforeEach
  void fill() {
    List.of(
            Chunks.of("ann", 0),
            Chunks.of("bob", 0),
            BOB,
            new ShowDelete(Chunks.OTHER_SHOW, 4).tombstone(),
            new DiskClaim("a", 1, 7).note())
        .forEach(ledger::add);
  }

  @Test
  void itHoldsTheChunksAndNoDeleteThatCouldEraseAShow() throws IOException {
    write((_, after) -> page(after));

    Backup backup = Backup.open(folder);
    assertThat(Chunks.ids(backup.chunks(1))).containsExactly(Chunks.id(Chunks.of("ann", 0)));
    assertThat(backup.deletes().entries())
        .containsExactlyInAnyOrder(
            BOB, new Entry.Tombstone(BanNote.NO_SHOW, Chunks.OTHER_SHOW + " 4"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"SHA256SUMS", "backup.json", "deletes", "chunks-1"})
  void anyChangedByteAnyCutAndAnyMissingFileIsRefused(String name) throws IOException {
    write((_, after) -> page(after));
    Path file = folder.resolve(name);
    byte[] whole = Files.readAllBytes(file);

    // The last byte of the sums is only the end of a line.
    for (int at = 0; at < whole.length - (name.equals("SHA256SUMS") ? 1 : 0); at++) {
      byte[] changed = whole.clone();
      changed[at] ^= 1;
      Files.write(file, changed);
      assertRefused();
      Files.write(file, Arrays.copyOf(whole, at));
      assertRefused();
    }
    Files.delete(file);
    assertRefused();
  }

  @Test
  void oneThatLostItsStoresHalfWayIsNoBackup() {
    assertThatThrownBy(
            () ->
                write(
                    (store, after) -> {
                      if (after != null && !store.equals("a")) {
                        throw new IOException(store + " is down");
                      }
                      return page(after);
                    }))
        .hasMessageContaining("fewer than two");
    assertRefused();
  }

  @Test
  void aDamagedLogOfDeletesIsNotTakenForAShorterOne() throws IOException {
    DeleteLog log = new DeleteLog(folder);
    log.add(List.of(BOB));
    // An attempt that release 0.6.1 noted, and that may have failed.
    log.add(List.of(new ShowDelete(Chunks.SHOW, 5).tombstone()));
    assertThat(log.read().entries()).containsExactly(BOB);

    Files.write(folder.resolve(Chunks.id(BOB).toString()), new byte[0]);
    assertThatThrownBy(log::read).hasMessageContaining("is damaged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"desktop.ini", ".DS_Store"})
  void aFileBrowsersOwnFileIsNoDamage(String name) throws IOException {
    Files.writeString(folder.resolve(name), "icons");

    write((_, after) -> page(after));
    DeleteLog log = new DeleteLog(folder);
    log.add(List.of(BOB));

    assertThat(Backup.open(folder).deletes().entries()).contains(BOB);
    assertThat(log.read().entries()).containsExactly(BOB);
  }

  private synchronized List<Entry> page(byte[] after) {
    return ledger.page(after, 1, true);
  }

  private void write(StorePages pages) throws IOException {
    MergedRead read = new MergedRead(GROUPS, pages);
    Backup.write(
        read,
        new DeleteList().addHeld(read.deletes()),
        Erasures.in(new MemoryLog()).summary(),
        "",
        Instant.EPOCH,
        folder,
        _ -> {});
  }

  private void assertRefused() {
    assertThatThrownBy(() -> Backup.open(folder))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("no whole backup");
  }
}
