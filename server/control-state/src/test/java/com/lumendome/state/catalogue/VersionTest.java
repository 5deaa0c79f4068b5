package com.lumendome.state.catalogue;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.host.Json;
import com.lumendome.media.VideoCodec;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class VersionTest {
  private static final String OLD = "a".repeat(64);
  private static final String NEW = "b".repeat(64);
  private static final String TWIN = "c".repeat(64);

  private MemoryLog log = new MemoryLog();

  @Test
  void aRefundOfOneVersionSparesAnotherThatSharesItsTwin() {
    sell(TWIN, "film", VideoCodec.AV1, 60);
    sell(OLD, "film", VideoCodec.H264, 60);
    assertThat(client().toRevoke(OLD)).containsExactly(OLD, TWIN);

    sell(NEW, "film", VideoCodec.H264, 60);

    assertThat(client().toRevoke(OLD)).containsExactly(OLD);
    assertThat(client().toRevoke(TWIN)).as("it sells both").containsExactly(NEW, TWIN);
    assertThat(client().toRevoke("encore")).containsExactly(NEW, OLD, TWIN);
  }

  @Test
  void alsoIfTheOtherIsOfARetaggedFile() {
    sell(OLD, "film", VideoCodec.H264, 60);
    sell(TWIN, "film", VideoCodec.AV1, 60);
    sell(NEW, "retagged", VideoCodec.H264, 60);
    sell(TWIN, "retagged", VideoCodec.AV1, 60);

    assertThat(client().toRevoke(OLD)).containsExactly(OLD);
    assertThat(soldUnder(OLD)).containsExactly(OLD);
  }

  @Test
  void theTwinOfAWithdrawnEncodingDoesNotPutItsOldFilmFirst() {
    String mistake = "d".repeat(64);
    sell(OLD, "film", VideoCodec.H264, 60);
    sell(NEW, "remaster", VideoCodec.H264, 60);
    sell(mistake, "film", VideoCodec.H264, 60);
    sell(TWIN, "film", VideoCodec.AV1, 60);

    client().commit(new CatalogueChange.Unpublish(mistake, List.of()));

    assertThat(catalogue().onSale("encore").map(ShowEntry::id)).contains(NEW);
    assertThat(catalogue().twinOf(catalogue().listing(OLD)).map(ShowEntry::id)).contains(TWIN);
  }

  @Test
  void aCutStemsFirstFromItsOwnSourceAndNotFromThatOfAWithdrawnTrial() {
    String otherRates = "d".repeat(64);
    String trial = "e".repeat(64);
    sell(OLD, "film", VideoCodec.H264, 60);
    correct(NEW, "encore", "cut", OLD);
    sell(otherRates, "film", VideoCodec.H264, 60);
    correct(trial, "encore", "cut", otherRates);
    client().commit(new CatalogueChange.Unpublish(trial, List.of()));

    assertThat(new Lineage(catalogue()).of(catalogue().listing(NEW)).getFirst().source().id())
        .isEqualTo(OLD);
  }

  @Test
  void aTitleIsNotChangedBackOverEditsButARetitlingCanBeRepeated() {
    About first = new About(List.of(new Song("Hit", 0, 9)), Map.of(), null, null, false);
    About edit = new About(List.of(new Song("Hit", 2, 9)), Map.of(), null, null, false);
    sell(OLD, "film", VideoCodec.H264, 60);
    ShowNotes.edit(log, OLD, true, first).join().orThrow();
    correct(NEW, "live", "film", OLD);
    ShowNotes.edit(log, NEW, true, edit).join().orThrow();

    assertThatThrownBy(() -> correct(OLD, "encore", "film", NEW))
        .hasMessageContaining("other notes");

    correct(NEW, "live", "film", OLD);
    assertThat(log.part(ShowNotes.KIND).of(NEW)).isEqualTo(edit);
  }

  private void correct(String id, String title, String film, String from) {
    Instant date = Instant.ofEpochSecond(log.index());
    Copy copy =
        new Copy(id, title, 60, 1, date, id, new FilmCoding(film, VideoCodec.H264))
            .madeBy(new CorrectionRecipe(from, "0-60", null));
    About notes = log.part(ShowNotes.KIND).of(from);
    Premise premise =
        Premise.of(from, Premise.sales(catalogue(), List.of(title)), notes, About.NONE);
    client().commit(new CatalogueChange.Correct(List.of(copy), false, notes, premise));
  }

  @Test
  void twoEncodingsInAv1AreNoTwins() {
    sell(OLD, "film", VideoCodec.AV1, 60);
    sell(NEW, "film", VideoCodec.AV1, 60);

    assertThat(catalogue().twinOf(catalogue().listing(NEW))).isEmpty();
    assertThat(client().toRevoke(OLD)).containsExactly(OLD);
  }

  @Test
  void anIdThatNobodyPublishedIsNoVersion() {
    sell(OLD, "film", VideoCodec.H264, 60);

    assertThat(catalogue().version(NEW)).isEmpty();
    assertThat(client().version(NEW)).isEmpty();
    assertThatThrownBy(() -> client().toRevoke(NEW)).hasMessageContaining("no show");
  }

  @Test
  void whatATwinSoldAloneCountsForOneVersion() {
    sell(TWIN, "film", VideoCodec.AV1, 60);
    assertThat(soldUnder(TWIN)).containsExactly(TWIN);
    sell(OLD, "film", VideoCodec.H264, 60);
    assertThat(soldUnder(TWIN)).isEqualTo(soldUnder("encore")).containsExactly(OLD, TWIN);

    sell(NEW, "film", VideoCodec.H264, 60);

    assertThat(soldUnder(OLD)).containsExactly(OLD);
    assertThat(soldUnder(NEW)).containsExactly(NEW, TWIN);
  }

  @Test
  void anUnpublishedTitleStandsForTheVersionThatItSoldLast() {
    sell(OLD, "film", VideoCodec.H264, 60);
    sell(TWIN, "film", VideoCodec.AV1, 60);
    sell(NEW, "mistake", VideoCodec.H264, 60);
    client().commit(new CatalogueChange.Unpublish(NEW, List.of()));

    client().commit(new CatalogueChange.Unpublish("encore", List.of()));

    assertThat(soldUnder("encore")).containsExactly(OLD, TWIN);
    assertThat(catalogue().onSale("encore")).isEmpty();
  }

  @Test
  void aCutOfTheLastReleaseStaysOnSaleWithItsNotes() {
    log = new MemoryLog().beginIn(Format.OF_0_7);
    sell(OLD, "film", VideoCodec.H264, 60);
    sell(NEW, "cut", VideoCodec.H264, 50);
    About edit = new About(List.of(new Song("Hit", 0, 9)), Map.of(), null, null, false);
    ShowNotes.edit(log, NEW, true, edit).join().orThrow();
    assertThat(Json.write(catalogue().all())).asString().doesNotContain("recipes");
    FormatGate.pass(log).join().orThrow();

    sell(OLD, "film", VideoCodec.H264, 60);
    sell(TWIN, "film", VideoCodec.AV1, 60);

    assertThat(catalogue().onSale("encore").map(ShowEntry::id)).contains(NEW);
    assertThat(log.part(ShowNotes.KIND).of(NEW)).isEqualTo(edit);
    assertThat(Json.read(Json.write(catalogue().all()), ShowEntry[].class))
        .containsExactlyElementsOf(catalogue().all());
  }

  @Test
  void beforeTheGateChangesDoWhatTheyDidInTheLastRelease() {
    log = new MemoryLog().beginIn(Format.OF_0_7);
    sell(OLD, "film", VideoCodec.H264, 60);
    ShowNotes.edit(log, OLD, true, new About(List.of(), Map.of(), null, null, false)).join();
    sell(NEW, "cut", VideoCodec.H264, 50);

    sell(TWIN, "film", VideoCodec.AV1, 60);

    assertThat(catalogue().onSale("encore").map(ShowEntry::id)).contains(OLD);
    sell("d".repeat(64), "film", VideoCodec.H264, 60);
    assertThat(log.part(ShowNotes.KIND).of("d".repeat(64))).isEqualTo(About.NONE);
  }

  private List<String> soldUnder(String idOrTitle) {
    assertThat(client().version(idOrTitle)).isEqualTo(catalogue().version(idOrTitle));
    return catalogue().version(idOrTitle).orElseThrow().soldUnder();
  }

  private void sell(String id, String film, VideoCodec codec, int seconds) {
    Instant date = Instant.ofEpochSecond(log.index());
    Copy copy = new Copy(id, "encore", seconds, 1, date, id, new FilmCoding(film, codec));
    client().commit(new CatalogueChange.Sell(copy, false));
  }

  private CatalogueClient client() {
    return new CatalogueClient(log);
  }

  private ShowCatalogue catalogue() {
    return log.part(ShowCatalogue.KIND);
  }
}
