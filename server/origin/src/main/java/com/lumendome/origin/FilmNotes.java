package com.lumendome.origin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.node.catalogue.FilmCoding;
import java.io.IOException;
import java.util.List;

/**
 * What a stored copy says of its film, in small files beside its manifest.
 *
 * @param film pairs it with its twin
 * @param madeFrom differs from that once a retagged file, or other options, gave the same show
 * @param av1Only whether the operator lets it take its title's H.264 version off sale
 */
public record FilmNotes(FilmCoding film, FilmCoding madeFrom, boolean av1Only) {
  static final String FILM_FILE = "film";
  static final String MADE_FROM_FILE = "made-from";
  static final String AV1_ONLY_FILE = "av1-only";
  static final List<String> FILES = List.of(FILM_FILE, MADE_FROM_FILE, AV1_ONLY_FILE);

  public void writeTo(StoredCopy copy) throws IOException {
    copy.write(FILM_FILE, film.text().getBytes(UTF_8));
    if (!madeFrom.equals(film)) {
      copy.write(MADE_FROM_FILE, madeFrom.text().getBytes(UTF_8));
    }
    if (av1Only) {
      copy.write(AV1_ONLY_FILE, "\n".getBytes(UTF_8));
    }
  }
}
