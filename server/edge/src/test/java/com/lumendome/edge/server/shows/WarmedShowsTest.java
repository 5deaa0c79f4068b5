package com.lumendome.edge.server.shows;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WarmedShowsTest {
  private static final WarmedShows.Warmed GALA =
      new WarmedShows.Warmed(Digest.ZERO.toString(), "gala", 9, Instant.EPOCH, true, 0L, true);

  @TempDir Path folder;

  @Test
  void theListOutlastsARestartAndNoDamageToItStopsAWarming() throws IOException {
    Path file = folder.resolve("warmed.json");
    new WarmedShows(file).add(GALA);
    assertThat(new WarmedShows(file).all()).containsExactly(GALA);

    byte[] whole = Files.readAllBytes(file);
    for (int at = 0; at < whole.length; at++) {
      byte[] changed = whole.clone();
      changed[at] ^= 1;
      for (byte[] damaged : List.of(changed, Arrays.copyOf(whole, at))) {
        Files.write(file, damaged);
        assertThat(new WarmedShows(file).all())
            .hasSizeLessThan(2)
            .allMatch(show -> show.id().length() == 64 && show.at() != null);
      }
    }
  }
}
