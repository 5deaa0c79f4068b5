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
