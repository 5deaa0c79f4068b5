package com.lumendome.origin;

import static com.lumendome.origin.OriginRig.WAIT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.node.catalogue.CatalogueChange;
import com.lumendome.node.catalogue.CatalogueChange.OldListing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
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
    new StoredCopy(new FolderStorage(rig.shows), id).date(Instant.now().plusSeconds(aheadS));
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
  void publishingItAgainSettlesItWithNoWordFromAnyNode() throws IOException {
    rig.unpublish(id);
    rig.start("origin1");
    assertItIsHeldBack();

    OriginRig.publish(rig.shows, "encore", 1);

    assertThat(rig.origins.shows()).hasSize(1);
  }

  /** Version 0.4.0 named no copy, and 0.5.0 left its mark beside one that it kept. */
  @Test
  void oneThatAnEarlierVersionUnpublishedUnnamedIsKeptForTheOperator() throws IOException {
    stamp(OLD_SERIAL - 1);
    new UnpublishMarks(new FolderStorage(rig.shows)).leave(id, OLD_SERIAL);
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
  void oneThatAnEarlierVersionPublishedAfterItsMarkReturns() throws IOException {
    stamp(OLD_SERIAL);
    new UnpublishMarks(new FolderStorage(rig.shows)).leave(id, OLD_SERIAL);
    importUnpublishing(Map.of());
    rig.start("origin1");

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
    rig.start("origin1");

    awaitMark();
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
    awaitMark();
    assertThat(rig.origins.shows()).isEmpty();
    assertThat(rig.origins.unfinished().unfinished())
        .singleElement()
        .satisfies(show -> assertThat(show.heldBack()).isTrue());
    assertThat(stored().resolve("0/5.pack")).exists();
  }

  private void awaitMark() {
    await()
        .atMost(WAIT)
        .until(() -> new UnpublishMarks(new FolderStorage(rig.shows)).latest(id) > 0);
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
