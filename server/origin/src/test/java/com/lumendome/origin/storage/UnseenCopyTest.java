package com.lumendome.origin.storage;

import static com.lumendome.origin.OriginRig.WAIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.origin.OriginRig;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueChange.OldListing;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.tickets.AccessClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Copies that were published with no node up, and that the catalogue has yet to hear of. */
class UnseenCopyTest {
  private static final long OLD_SERIAL = 1_000_000;

  @TempDir Path folder;

  private OriginRig rig;
  private String id;

  @BeforeEach
  void publishOnce() throws IOException {
    rig = new OriginRig(folder);
    id = OriginRig.publish(rig.shows, "encore", 1);
  }

  @AfterEach
  void stop() {
    rig.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {600, -600})
  void itIsNeitherDeletedNorSoldWhicheverClockIsAhead(long aheadS) throws IOException {
    new StoredCopy(new FolderStorage(rig.shows), id)
        .label(new CopyLabel(Instant.now().plusSeconds(aheadS), true, 0));
    rig.unpublish(id);
    rig.start("origin1");
    assertItIsHeldBack();

    rig.stop("origin1");
    rig.start("origin1");
    assertItIsHeldBack();

    rig.unpublish(id);
    assertThat(stored()).doesNotExist();
  }

  @Test
  void aRequestUndoesOnlyTheUnpublishingThatItsPublisherSaw() throws IOException {
    rig.unpublish(id);
    ShowEntry seen = rig.catalogue.named(id).getFirst();
    rig.unpublish(id);
    LatestPublish latest = new LatestPublish(new FolderStorage(rig.shows));
    latest.request(id, seen);
    rig.start("origin1");
    assertItIsHeldBack();

    OriginRig.publish(rig.shows, "encore", 1);
    assertItIsHeldBack();

    latest.request(id, rig.catalogue.named(id).getFirst());
    assertThat(rig.origins.shows()).hasSize(1);
  }

  /** Version 0.4.0 named no copy. */
  @Test
  void oneThatAnEarlierVersionUnpublishedUnnamedIsKeptForTheOperator() throws IOException {
    stamp(OLD_SERIAL - 1);

    importUnpublishing(Map.of());
    rig.start("origin1");

    assertItIsHeldBack();
    rig.unpublish(id);
    assertThat(stored()).doesNotExist();
  }

  @Test
  void oneThatAnEarlierVersionNamedIsDeleted() throws IOException {
    stamp(77);
    importUnpublishing(Map.of("unpublished/" + id + "/77", 77L));
    Path backup = folder.resolve("backup");
    PathUtils.copyDirectory(stored(), backup);
    rig.start("origin1");
    await().atMost(WAIT).until(() -> !Files.exists(stored()));

    Files.move(backup, stored());

    assertThat(rig.origins.unfinished().unfinished())
        .noneMatch(copy -> Boolean.TRUE.equals(copy.heldBack()));
    await().atMost(WAIT).until(() -> !Files.exists(stored()));
  }

  @Test
  void butNotOnceItHasBeenPublishedAgain() throws IOException {
    stamp(77);
    importUnpublishing(Map.of("unpublished/" + id + "/77", 77L));
    OriginRig.publish(rig.shows, "encore", 1);
    rig.start("origin1");

    assertItIsHeldBack();
  }

  @Test
  void oneThatAnEarlierVersionPublishedAgainUnseenIsKeptForTheOperator() throws IOException {
    stamp(OLD_SERIAL);
    importUnpublishing(Map.of());
    rig.start("origin1");
    assertItIsHeldBack();

    rig.commit(
        new Publisher(rig.shows).bringIn(new StoredCopy(new FolderStorage(rig.shows), id), _ -> {}),
        false);

    assertThat(rig.sell("origin1", "encore").show()).isEqualTo(id);
  }

  @Test
  void itStaysThoughItsOriginListedItBeforeAnOldUnpublishingWasImported() throws IOException {
    rig.start("origin1");
    assertThat(rig.origins.shows()).hasSize(1);

    importUnpublishing(Map.of());

    assertItIsHeldBack();
  }

  @Test
  void anOlderOneStaysOffSaleIfItIsCopiedInAfterTheShowWasDeleted() throws IOException {
    Path backup = Files.move(stored(), folder.resolve("backup"));
    OriginRig.publish(rig.shows, "encore", 1);
    rig.start("origin1");
    rig.sell("origin1", id);
    rig.unpublish(id);
    assertThat(stored()).doesNotExist();

    Files.move(backup, stored());

    assertItIsHeldBack();
  }

  @Test
  void aCopyThatBeganToArriveWhileItsOriginWasDownStays() throws IOException {
    Files.delete(stored().resolve(StoredCopy.DATE_FILE));
    Files.delete(stored().resolve("manifest"));
    rig.unpublish(id);
    AtomicInteger removals = new AtomicInteger();
    rig.start(
        "origin1",
        OriginRig.watched(
            rig.shows, (call, _) -> removals.addAndGet(call.equals("remove") ? 1 : 0)));

    // A second begins only once the first has ended.
    await().atMost(WAIT).until(() -> removals.get() > 1);

    assertThat(rig.origins.unfinished().unfinished()).hasSize(1);
    assertThat(stored().resolve("0/5.pack")).exists();
  }

  @Test
  void aShowThatWasNeverUnpublishedGoesOnSaleOnlyWithItsLastFile() throws IOException {
    Path last = stored().resolve("0/5.pack");
    Path aside = Files.move(last, folder.resolve("aside"));
    rig.start("origin1");
    assertThat(rig.origins.shows()).isEmpty();
    assertThat(rig.origins.unfinished().unfinished())
        .extracting(UnfinishedShow::id)
        .containsExactly(id);

    Files.move(aside, last);

    assertThat(rig.origins.shows()).hasSize(1);
  }

  @Test
  void itIsNotSoldWhileTheLogIsOutOfReach() throws IOException {
    rig.log.setReachable(false);
    rig.start("origin1");
    assertThat(rig.refusal("origin1", "encore").status()).isEqualTo(503);
    assertThat(rig.origins.holdings().current()).isFalse();

    rig.log.setReachable(true);

    await().atMost(WAIT).until(() -> !rig.catalogue.named("encore").isEmpty());
  }

  private void assertItIsHeldBack() throws IOException {
    assertThat(
            new AccessClient(rig.cluster, rig.operator)
                .confirm(rig.log.lastEntry(), rig.log.index(), List.of(id))
                .left())
        .singleElement()
        .asString()
        .contains("keeps a copy");
    assertThat(rig.origins.shows()).isEmpty();
    assertThat(rig.origins.unfinished().unfinished())
        .singleElement()
        .satisfies(show -> assertThat(show.heldBack()).isTrue());
    assertThat(stored().resolve("0/5.pack")).exists();
  }

  private void stamp(long stamp) throws IOException {
    Files.writeString(stored().resolve(StoredCopy.STAMP_FILE), stamp + "\n");
  }

  private void importUnpublishing(Map<String, Long> numbers) {
    CatalogueChange.imports(Map.of(id, new OldListing(OLD_SERIAL, true, "encore")), numbers)
        .forEach(rig.catalogue::commit);
  }

  private Path stored() {
    return rig.shows.resolve(id);
  }
}
