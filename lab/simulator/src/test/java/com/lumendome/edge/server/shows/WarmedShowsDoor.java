package com.lumendome.edge.server.shows;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import java.nio.file.Path;
import java.time.Instant;

/** Lets the fuzzer reach a parser that is private to this package. */
public final class WarmedShowsDoor {
  private WarmedShowsDoor() {}

  /** Whatever the file holds, the next warming outlasts a restart. */
  public static void warm(Path file) {
    var latest =
        new WarmedShows.Warmed(Digest.ZERO.toString(), "encore", 1, Instant.EPOCH, true, 0L, true);
    new WarmedShows(file).add(latest);
    assertThat(new WarmedShows(file).all()).endsWith(latest);
  }
}
