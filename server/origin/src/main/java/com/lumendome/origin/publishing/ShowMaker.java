package com.lumendome.origin.publishing;

import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.state.catalogue.FilmCoding;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Makes the segments of one show, which a {@link Publisher} puts in place. */
public interface ShowMaker {
  String title();

  /** About how long the show will be. */
  int seconds();

  /** A digest of all that decides the show's bytes, by which publishing again finds the show. */
  Digest recipe() throws IOException;

  /** Empty unless it is made of a film. */
  default Optional<FilmCoding> film() throws IOException {
    return Optional.empty();
  }

  /** The makers of the bytes that earlier releases gave for the same arguments, newest first. */
  default List<ShowMaker> earlierReleases() throws IOException {
    return List.of(this);
  }

  /** Whether segments cost so much to make that a publish which fails should leave them. */
  boolean isWorthResuming();

  /** Writes and syncs the segments that the draft needs, and returns how many the show has. */
  int write(ShowDraft draft) throws IOException;

  /** Describes a folder that has every segment. */
  Catalog catalog(ShowFolder folder, int segments) throws IOException;
}
