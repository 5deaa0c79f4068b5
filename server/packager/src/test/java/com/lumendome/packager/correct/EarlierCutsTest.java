package com.lumendome.packager.correct;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.media.VideoCodec;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.state.catalogue.FilmCoding;
import com.lumendome.state.catalogue.ShowCatalogue;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class EarlierCutsTest {
  private static final String WHOLE = "a".repeat(64);
  private static final String CUT = "b".repeat(64);
  private static final String CUT_TWICE = "c".repeat(64);

  private final MemoryLog log = new MemoryLog().beginIn(Format.OF_0_7);

  @Test
  void aCutOfTheLastReleaseIsRecognizedWithoutItsRecipe() {
    String once = Correction.filmAfter("film", Cut.parse("0-4,8-", 20), Optional.empty());
    sell(WHOLE, "film", 20);
    sell(CUT, once, 16);
    sell(CUT_TWICE, Correction.filmAfter(once, Cut.parse("4-", 16), Optional.empty()), 12);
    FormatGate.pass(log).join().orThrow();

    assertThat(sourceOf("encore", "0-0:04,8-20")).isEqualTo(WHOLE);
    assertThat(sourceOf("encore", "4-")).isEqualTo(CUT);
    assertThat(sourceOf("encore", "8-")).isEqualTo(CUT_TWICE);
    assertThat(sourceOf(CUT_TWICE, "4-")).isEqualTo(CUT_TWICE);
  }

  private String sourceOf(String from, String kept) {
    ShowCatalogue catalogue = log.part(ShowCatalogue.KIND);
    return CorrectionSource.find(catalogue, from, "encore", kept, Optional.empty()).show().id();
  }

  private void sell(String id, String film, int seconds) {
    FilmCoding coding = new FilmCoding(film, VideoCodec.H264);
    new CatalogueClient(log)
        .commit(
            new CatalogueChange.Sell(
                new CatalogueChange.Copy(id, "encore", seconds, 1, Instant.EPOCH, id, coding),
                false));
  }
}
