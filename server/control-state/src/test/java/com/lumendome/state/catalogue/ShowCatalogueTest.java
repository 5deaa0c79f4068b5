package com.lumendome.state.catalogue;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.control.DenialHolder;
import com.lumendome.control.Format;
import com.lumendome.control.Proposer;
import com.lumendome.host.Json;
import com.lumendome.media.Digest;
import com.lumendome.media.VideoCodec;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import com.lumendome.state.catalogue.CatalogueChange.Offer;
import com.lumendome.state.catalogue.CatalogueChange.OldListing;
import com.lumendome.state.catalogue.CatalogueChange.Remnant;
import com.lumendome.state.catalogue.CatalogueChange.Requested;
import com.lumendome.state.catalogue.CatalogueChange.Sell;
import com.lumendome.state.catalogue.CatalogueChange.Unpublish;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShowCatalogueTest {
  private static final String FIRST = Digest.of("first".getBytes(UTF_8)).toString();
  private static final String SECOND = Digest.of("second".getBytes(UTF_8)).toString();

  private ShowCatalogue catalogue = new ShowCatalogue(new MemoryLog());

  @Test
  void aPublishIsTheNewestWhateverItsDateAndAFoundCopyGoesByItsDate() {
    publish(FIRST, 100);
    find(SECOND, 99, 0);
    assertThat(sold()).isEqualTo(FIRST);

    publish(SECOND, 5);
    assertThat(sold()).isEqualTo(SECOND);

    find(FIRST, 101, 0);
    assertThat(sold()).isEqualTo(FIRST);
  }

  @Test
  void aPublishThatAnOriginFoundFirstDoesNotTakeEffectTwice() {
    find(FIRST, 1, 0);
    publish(SECOND, 2);
    publish(FIRST, 1);
    assertThat(sold()).isEqualTo(SECOND);

    unpublish("encore");
    publish(FIRST, 1);
    assertThat(sold()).isEmpty();
  }

  @Test
  void anIdStandsForOneVersionAndATitleForAll() {
    publish(FIRST, 1);
    publish(SECOND, 2);
    unpublish(SECOND.toUpperCase(Locale.ROOT));
    assertThat(sold()).isEqualTo(FIRST);

    assertThat(unpublish("encore")).hasSize(2).allMatch(ShowEntry::unpublished);
    assertThat(unpublish("opener")).isEmpty();
    assertThat(unpublish("")).isEmpty();
  }

  @Test
  void aFoundCopyReturnsOnlyIfItFollowsTheUnpublishingAndEveryCopyBefore() {
    publish(FIRST, 10);
    long serial = unpublish(FIRST).getFirst().serial();

    find(FIRST, 10, serial);
    find(FIRST, 9, serial);
    find(FIRST, 11, serial - 1);
    find(FIRST, 11, serial);
    assertThat(sold()).isEmpty();
    assertThat(catalogue.listing(FIRST).copies()).containsExactly(at(9), at(11));

    find(FIRST, 12, serial);
    assertThat(sold()).isEqualTo(FIRST);
    assertThat(catalogue.listing(FIRST).serial()).isGreaterThan(serial);
  }

  @Test
  void anUploadThatAnUnpublishingNamedOrOvertookIsRefused() {
    apply(new Unpublish("encore", List.of(new Remnant(FIRST, "encore", List.of(at(1))))));
    publish(FIRST, 1);
    apply(new Sell(copy(FIRST, 2, FIRST), true));
    assertThat(sold()).isEmpty();

    apply(new Sell(copy(FIRST, 2, catalogue.listing(FIRST).folder()), true));
    assertThat(sold()).isEqualTo(FIRST);
  }

  @Test
  void aPrefixFromAnEarlierLogIsNotOpenedAgain() {
    String taken = unpublish(FIRST).getFirst().folder();
    catalogue = new ShowCatalogue(new MemoryLog());
    apply(new Requested(List.of(new Offer(copy(FIRST, 1, taken), 0))));

    assertThat(unpublish(FIRST).getFirst().folder()).isNotEqualTo(taken);
  }

  @Test
  void importsAgreeInAnyOrderAndUndoNothingThatTheLogDid() {
    List<CatalogueChange> imports = new ArrayList<>();
    for (OldListing old :
        List.of(
            new OldListing(0, false, "encore"),
            new OldListing(50, true, ""),
            new OldListing(51, false, ""),
            new OldListing(51, true, ""))) {
      Map<String, Long> numbers =
          Map.of(
              "published/" + FIRST,
              old.serial(),
              "unpublished/" + FIRST + "/" + old.serial(),
              old.serial());
      imports.addAll(CatalogueChange.imports(Map.of(FIRST, old), numbers));
    }
    Set<ShowEntry> outcomes = new HashSet<>();
    for (int seed = 0; seed < 50; seed++) {
      catalogue = new ShowCatalogue(new MemoryLog());
      Collections.shuffle(imports, new Random(seed));
      imports.forEach(this::apply);
      outcomes.add(catalogue.listing(FIRST));
    }
    assertThat(outcomes).singleElement().matches(show -> show.unpublished() && show.serial() == 51);

    publish(FIRST, 1);
    ShowEntry returned = catalogue.listing(FIRST);
    imports.forEach(this::apply);
    assertThat(catalogue.listing(FIRST)).isEqualTo(returned).matches(ShowEntry::sellable);
  }

  /** Publishers, origins and deleters act on what they read any time before. */
  @Test
  void noShowIsEverSoldFromAPrefixThatADeleteWasAimedAt() throws IOException {
    for (int seed = 0; seed < 200; seed++) {
      catalogue = new ShowCatalogue(new MemoryLog());
      Random random = new Random(seed);
      List<String> everOpen = new ArrayList<>(List.of(FIRST));
      Set<String> doomed = new HashSet<>();
      int returns = 0;
      for (int step = 0; step < 60; step++) {
        ShowEntry before = catalogue.listing(FIRST);
        String folder = everOpen.get(Math.max(0, everOpen.size() - 1 - random.nextInt(3)));
        Copy copy = copy(FIRST, step + random.nextInt(10), folder);
        long follows = folder.equals(FIRST) ? 0 : Long.parseLong(folder.substring(65));
        switch (random.nextInt(5)) {
          case 0 -> {
            doomed.add(before.folder());
            everOpen.add(unpublish(FIRST).getFirst().folder());
          }
          case 1, 2 -> apply(new Sell(copy, true));
          case 3 -> apply(new Requested(List.of(new Offer(copy, follows))));
          default -> restoreFromSnapshot();
        }
        ShowEntry after = catalogue.listing(FIRST);
        returns += before.unpublished() && after.sellable() ? 1 : 0;
        assertThat(after.folder()).as("seed %d", seed).isNotIn(doomed);
        assertThat(after.copies()).as("seed %d", seed).noneMatch(after.withdrawn()::contains);
        assertThat(after.serial()).isGreaterThanOrEqualTo(before.serial());
      }
      assertThat(returns).as("seed %d", seed).isPositive();
    }
  }

  @Test
  void oneFilmInBothCodecsIsOneVersionWhicheverComesFirst() throws IOException {
    publishFilm(SECOND, 1, "cut", VideoCodec.AV1);
    assertThat(sold()).isEqualTo(SECOND);
    assertThat(catalogue.twinOf(catalogue.listing(SECOND))).isEmpty();
    publishFilm(FIRST, 2, "cut", VideoCodec.H264);
    publishFilm(SECOND, 3, "cut", VideoCodec.AV1);
    restoreFromSnapshot();
    assertThat(sold()).isEqualTo(FIRST);
    assertThat(catalogue.twinOf(catalogue.listing(FIRST)).map(ShowEntry::id)).contains(SECOND);
    assertThat(catalogue.onSale(SECOND).map(ShowEntry::id)).contains(FIRST);

    String recut = "c".repeat(64);
    assertThatThrownBy(() -> publishFilm(recut, 4, "recut", VideoCodec.AV1))
        .hasMessageContaining("--av1-only");
    apply(
        new Sell(
            new Copy(
                recut,
                "encore",
                60,
                1,
                at(4),
                recut,
                new FilmCoding("recut", VideoCodec.AV1),
                Av1Rule.ALWAYS,
                List.of(),
                null),
            false));
    assertThat(sold()).as("nobody gets the earlier cut").isEqualTo(recut);
    unpublish(SECOND);
    assertThat(catalogue.twinOf(catalogue.listing(FIRST))).isEmpty();
  }

  @Test
  void aShowStaysTheTwinOfEveryFilmThatHasGivenIt() throws IOException {
    publishFilm(FIRST, 1, "cut", VideoCodec.H264);
    publishFilm(SECOND, 2, "cut", VideoCodec.AV1);
    unpublish("encore");

    publishFilm(FIRST, 3, "retagged", VideoCodec.H264);
    publish(FIRST, 4);
    String third = "c".repeat(64);
    publishFilm(third, 5, "retagged", VideoCodec.AV1);
    restoreFromSnapshot();

    ShowEntry first = catalogue.listing(FIRST);
    assertThat(ShowCatalogue.encodingsOf(first, VideoCodec.AV1, catalogue.named(first.title())))
        .map(ShowEntry::id)
        .containsExactly(third, SECOND);
    assertThat(sold()).isEqualTo(FIRST);
  }

  @Test
  void theLastReleasesChangesDoWhatTheyDidAndNewOnesWaitForTheGate() {
    catalogue = new ShowCatalogue(new MemoryLog().beginIn(Format.OF_0_6));
    FilmCoding av1 = new FilmCoding("recut", VideoCodec.AV1);
    apply(
        new CatalogueChange.Publish(
            new Copy(FIRST, "encore", 60, 1, at(1), FIRST, new FilmCoding("cut", VideoCodec.H264)),
            false));
    apply(
        new CatalogueChange.Found(
            List.of(new Offer(new Copy(SECOND, "encore", 60, 1, at(2), SECOND, av1), 0))));

    assertThatThrownBy(() -> publish(FIRST, 3)).hasMessageContaining("upgrade finish");
    assertThat(sold()).isEqualTo(SECOND);
    assertThat(Json.write(catalogue.all())).asString(UTF_8).doesNotContain("other_sources");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLostUnpublishingIsHandedBackUnlessTheShowWasPublishedSince(boolean isKnown) {
    MemoryLog log = new MemoryLog();
    CatalogueClient present = new CatalogueClient(log);
    publish(FIRST, 1);
    publish(SECOND, 2);
    if (isKnown) {
      present.commit(new Sell(copy(FIRST, 1, FIRST), false));
    }
    unpublish("encore");
    List<DenialHolder.Lost> early = catalogue.missingFrom(log, 0);
    present.commit(new Sell(copy(SECOND, 3, SECOND), false));

    for (int node = 0; node < 2; node++) {
      early.forEach(
          it ->
              log.propose(ShowCatalogue.KIND, ((DenialHolder.Repeat) it).change())
                  .join()
                  .orThrow());
    }

    assertThat(present.named(FIRST))
        .singleElement()
        .matches(it -> it.unpublished() && it.serial() == catalogue.listing(FIRST).serial());
    assertThat(present.named(SECOND)).allMatch(ShowEntry::sellable);
    assertThat(catalogue.missingFrom(log, 0))
        .singleElement()
        .asString()
        .contains("lumen unpublish FILE " + SECOND);

    present.commit(new Sell(copy(FIRST, 4, FIRST), false));
    early.forEach(
        it ->
            log.propose(ShowCatalogue.KIND, ((DenialHolder.Repeat) it).change()).join().orThrow());
    assertThat(present.named(FIRST)).allMatch(ShowEntry::sellable);
  }

  @Test
  void aLostReturnUnderAnotherPrefixIsNamed() {
    MemoryLog log = new MemoryLog();
    new CatalogueClient(log).commit(new Sell(copy(FIRST, 1, FIRST), false));
    publish(FIRST, 1);
    unpublish("encore");
    apply(new Sell(copy(FIRST, 2, FIRST + "." + catalogue.listing(FIRST).serial()), false));

    assertThat(catalogue.missingFrom(log, 0))
        .singleElement()
        .asString()
        .contains(FIRST + " --keep");
  }

  @Test
  void aLostPublishIsNamedUnlessItWasUnpublishedSince() {
    MemoryLog log = new MemoryLog();
    publish(FIRST, 1);
    assertThat(catalogue.missingFrom(log, 0))
        .singleElement()
        .asString()
        .contains(FIRST + " --keep");

    new CatalogueClient(log)
        .commit(new Unpublish(FIRST, List.of(new Remnant(FIRST, "encore", List.of(at(1))))));

    assertThat(catalogue.missingFrom(log, 0)).isEmpty();
  }

  private void publishFilm(String id, int dateS, String source, VideoCodec codec) {
    apply(
        new Sell(
            new Copy(id, "encore", 60, 1, at(dateS), id, new FilmCoding(source, codec)), false));
  }

  @Test
  void aFullBatchOfTheLongestTitlesFitsInAChange() {
    Copy copy =
        new Copy(
            FIRST,
            "\"".repeat(200),
            86_400,
            0.123456789,
            Instant.MAX,
            FIRST + "." + (1L << 51),
            null);
    Requested found =
        new Requested(Collections.nCopies(CatalogueChange.BATCH, new Offer(copy, 1L << 51)));
    assertThat(Json.write(found).length).isLessThan(Proposer.MAX_CHANGE_BYTES);
  }

  private void restoreFromSnapshot() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    catalogue.save(new DataOutputStream(bytes));
    ShowCatalogue restored = new ShowCatalogue(new MemoryLog());
    restored.load(new DataInputStream(new ByteArrayInputStream(bytes.toByteArray())));
    assertThat(restored.all()).isEqualTo(catalogue.all());
    catalogue = restored;
  }

  private String sold() {
    return catalogue.onSale("encore").map(ShowEntry::id).orElse("");
  }

  private void publish(String id, int dateS) {
    apply(new Sell(copy(id, dateS, id), false));
  }

  private void find(String id, int dateS, long follows) {
    apply(new Requested(List.of(new Offer(copy(id, dateS, id), follows))));
  }

  private List<ShowEntry> unpublish(String show) {
    return apply(new Unpublish(show, List.of()));
  }

  private List<ShowEntry> apply(CatalogueChange change) {
    return List.of(Json.read(catalogue.apply(0, Json.write(change)), ShowEntry[].class));
  }

  private static Copy copy(String id, int dateS, String folder) {
    return new Copy(id, "encore", 60, 1, at(dateS), folder, null);
  }

  private static Instant at(int dateS) {
    return Instant.ofEpochSecond(dateS, 123_456_789);
  }
}
