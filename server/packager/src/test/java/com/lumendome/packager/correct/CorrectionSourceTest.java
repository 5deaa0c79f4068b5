package com.lumendome.packager.correct;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.media.VideoCodec;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.catalogue.About;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import com.lumendome.state.catalogue.FilmCoding;
import com.lumendome.state.catalogue.Premise;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.testing.KnownBug;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CorrectionSourceTest {
  private static final String FILM = "a".repeat(64);
  private static final Optional<Digest> FIRST_MIX = Optional.of(Digest.of(new byte[] {1}));
  private static final Optional<Digest> SECOND_MIX = Optional.of(Digest.of(new byte[] {2}));

  private final MemoryLog log = new MemoryLog();

  @Test
  @KnownBug(journal = "repeated-sounds-sell-old-sound", failsWith = "a repeat")
  void theFirstOfTwoNewSoundsIsRepeatedToGiveItTheFilmsTwin() {
    commit(new CatalogueChange.Sell(copy(FILM, "film", VideoCodec.H264), false));
    newSound("b".repeat(64), FILM, FIRST_MIX);
    newSound("c".repeat(64), "b".repeat(64), SECOND_MIX);
    commit(new CatalogueChange.Sell(copy("d".repeat(64), "film", VideoCodec.AV1), false));

    assertThat(CorrectionSource.find(catalogue(), "encore", "encore", null, FIRST_MIX).isRepeat())
        .as("a repeat")
        .isTrue();
  }

  private void newSound(String id, String from, Optional<Digest> sound) {
    Copy copy =
        copy(id, id, VideoCodec.H264).madeBy(Correction.recipeOf(from, Cut.none(60), sound));
    Premise premise =
        Premise.of(from, Premise.sales(catalogue(), List.of("encore")), About.NONE, About.NONE);
    commit(new CatalogueChange.Correct(List.of(copy), false, About.NONE, premise));
  }

  private Copy copy(String id, String film, VideoCodec codec) {
    Instant date = Instant.ofEpochSecond(log.index());
    return new Copy(id, "encore", 60, 1, date, id, new FilmCoding(film, codec));
  }

  private void commit(CatalogueChange change) {
    change.proposeTo(log).join().orThrow();
  }

  private ShowCatalogue catalogue() {
    return log.part(ShowCatalogue.KIND);
  }
}
