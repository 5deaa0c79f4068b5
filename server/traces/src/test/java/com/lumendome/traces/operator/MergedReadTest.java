package com.lumendome.traces.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.traces.Chunks;
import com.lumendome.traces.Deletes;
import com.lumendome.traces.disk.Layout;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.wire.Entry;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class MergedReadTest {
  private static final List<String> STORES = List.of("a", "b", "c");

  private final List<Entry.Chunk> chunks =
      IntStream.range(0, 12).mapToObj(number -> Chunks.of("ann", number)).toList();
  private final byte[] prefix = Layout.chunksOf(chunks.getFirst().show());
  private final Map<String, Integer> requests = new ConcurrentHashMap<>();

  @Test
  void aGroupThatOnlyTheStoresOldListHasIsAGap() {
    List<Entry> notes =
        Stream.of("a,b,c 1", "d,e,f 1", "x,y,z 1", "x,y,z 2")
            .<Entry>map(note -> new Entry.Tombstone(Deletes.NOTES, note))
            .toList();
    StorePages pages = (_, after) -> after == null ? notes : List.of();
    List<String> first = List.of("a", "b", "c");

    assertThat(new MergedRead(List.of(first), pages).checkingGroups().gaps())
        .singleElement()
        .asString()
        .contains("d,e,f");
    assertThat(
            new MergedRead(List.of(first, List.of("d", "e", "g")), pages).checkingGroups().gaps())
        .isEmpty();
  }

  @Test
  void aReadOutlastsARestartOfEachStore() {
    MergedRead read = read(Duration.ofMinutes(1), (_, request) -> request == 3 || request == 4);
    assertThat(Chunks.ids(all(read))).isEqualTo(Chunks.ids(chunks));
    assertThat(read.gaps()).isEmpty();
  }

  @Test
  void twoStoresThatStayAwayLeaveAGap() {
    MergedRead read =
        read(Duration.ofMillis(500), (store, request) -> !store.equals("a") && request >= 3);
    all(read);
    assertThat(read.gaps()).singleElement().asString().contains("b is down", "c is down");
  }

  @Test
  void aGroupThatIsRebuiltDuringAReadLeavesAGap() {
    AtomicBoolean rebuilt = new AtomicBoolean();
    StorePages pages =
        new UnbrokenPages(
            List.of(STORES),
            (store, after) -> rebuilt.get() ? List.of() : page(store, after),
            _ -> rebuilt.get() ? 8 : 7);
    MergedRead read = new MergedRead(List.of(STORES), pages);
    assertThat(read.next()).isNotNull();
    rebuilt.set(true);
    all(read);
    assertThat(read.gaps()).singleElement().asString().contains("lost their disks");
  }

  @Test
  void storesThatHaveNoLineageYetAreReadWhole() {
    StorePages pages = new UnbrokenPages(List.of(STORES), this::page, _ -> 0);
    MergedRead read = new MergedRead(List.of(STORES), pages);
    assertThat(Chunks.ids(all(read))).isEqualTo(Chunks.ids(chunks));
    assertThat(read.gaps()).isEmpty();
  }

  @Test
  void aCountOverManyShowsWaitsForAHungStoreOnce() {
    KeyReads reads =
        new KeyReads(
            List.of(STORES),
            (store, after) -> {
              requests.merge(store, 1, Integer::sum);
              if (store.equals("a")) {
                throw new IOException("a has timed out");
              }
              return page(store, after);
            });
    assertThat(reads.count(Collections.nCopies(5, prefix), Long.MAX_VALUE)).hasValue(5 * 12);
    assertThat(requests).containsEntry("a", 1);
  }

  @Test
  void chunksInTwoGroupsAreCountedOnceUpToTheLimit() {
    KeyReads reads = new KeyReads(List.of(STORES, STORES), this::page);
    assertThat(reads.count(List.of(prefix), 13)).hasValue(12);
    assertThat(reads.count(List.of(prefix), 10)).hasValue(10);
  }

  private static List<Entry.Chunk> all(MergedRead read) {
    return Stream.generate(read::next).takeWhile(Objects::nonNull).toList();
  }

  private MergedRead read(Duration patience, BiPredicate<String, Integer> fails) {
    return new MergedRead(
        List.of(STORES),
        (store, after) -> {
          if (fails.test(store, requests.merge(store, 1, Integer::sum))) {
            throw new IOException(store + " is down");
          }
          return page(store, after);
        },
        patience);
  }

  /** Each page has one chunk, and each chunk is on two stores. */
  private List<Entry> page(String store, byte @Nullable [] after) {
    Ledger ledger = new Ledger(new MemoryStorage(), 1, "");
    IntStream.range(0, chunks.size())
        .filter(number -> number % 3 != STORES.indexOf(store))
        .forEach(number -> ledger.add(chunks.get(number)));
    return ledger.page(after, 1, true);
  }
}
