package com.lumendome.cli.shows;

import com.lumendome.media.BadInputException;
import com.lumendome.media.VideoCodec;
import com.lumendome.node.catalogue.CatalogueChange.Copy;
import com.lumendome.node.catalogue.FilmCoding;
import com.lumendome.node.catalogue.ShowCatalogue;
import com.lumendome.node.catalogue.ShowEntry;
import com.lumendome.origin.EarlierEncoding;
import com.lumendome.origin.ShowMaker;
import com.lumendome.origin.ShowStorage;
import com.lumendome.origin.StoredCopy;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A title's versions, as they bear on a film that is being published into this storage. */
record FilmVersions(ShowStorage storage, List<ShowEntry> newestFirst, boolean catalogueAnswered) {
  /** The film under which a show pairs with its twin. */
  FilmCoding filmToState(String id, FilmCoding made) throws IOException {
    return Objects.requireNonNull(ShowCatalogue.filmToKeep(id, asItsH264States(made), newestFirst));
  }

  /** Refuses a show that would lock out the devices that have only H.264. */
  void requireH264Stays(FilmCoding film) throws IOException {
    if (ShowCatalogue.wouldDisplaceH264(asItsH264States(film), newestFirst)) {
      throw new BadInputException(
          "this AV1 show would take the title's H.264 version off sale, which is not known to be of the same file and options."
              + " Publish the film without --codec first, or give --av1-only");
    }
  }

  /** Marks each AV1 copy here that has a twin on sale, whichever of the two came first. */
  void markPairs() throws IOException {
    for (ShowEntry show : newestFirst) {
      if (show.sellable()
          && show.isIn(VideoCodec.AV1)
          && !ShowCatalogue.inOtherCodecs(show, newestFirst).isEmpty()) {
        for (StoredCopy copy : copiesOf(show)) {
          copy.markAsPaired();
        }
      }
    }
  }

  /**
   * The stored copies of the shows on sale that the same film gave under other ids.
   *
   * @param mayBeLost whether a show that is not here is to be put here
   */
  List<EarlierEncoding> earlierEncodings(
      Copy published, ShowMaker maker, Predicate<String> mayBeLost) throws IOException {
    List<EarlierEncoding> found = new ArrayList<>();
    for (ShowEntry show : newestFirst) {
      if (show.sellable()
          && Objects.equals(show.film(), published.film())
          && !show.id().equals(published.id())) {
        List<StoredCopy> copies = copiesOf(show);
        copies.forEach(copy -> found.add(new EarlierEncoding(show, copy)));
        if (copies.isEmpty() && mayBeLost.test(show.id())) {
          found.add(new EarlierEncoding(show, new StoredCopy(storage, show.folder())));
        }
      }
    }
    if (!catalogueAnswered) {
      Set<String> ids = newestFirst.stream().map(ShowEntry::id).collect(Collectors.toSet());
      found.addAll(EarlierEncoding.besides(ids, storage, published, maker));
    }
    return found;
  }

  /** A paired H.264 show goes on stating its first file, also once a retagged one has given it. */
  private FilmCoding asItsH264States(FilmCoding made) throws IOException {
    for (ShowEntry show : newestFirst) {
      if (made.codec() == VideoCodec.AV1 && show.sellable() && show.isIn(VideoCodec.H264)) {
        String source = Objects.requireNonNull(show.film()).source();
        if (source.equals(made.source())) {
          return made;
        }
        for (StoredCopy copy : copiesOf(show)) {
          if (copy.wasAlsoMadeFrom(new FilmCoding(made.source(), VideoCodec.H264))) {
            return new FilmCoding(source, VideoCodec.AV1);
          }
        }
      }
    }
    return made;
  }

  private List<StoredCopy> copiesOf(ShowEntry show) throws IOException {
    List<StoredCopy> copies = new ArrayList<>();
    for (String folder :
        storage.isBucket() ? List.of(show.folder()) : storage.foldersOf(show.id())) {
      if (storage.isBucket() || !storage.names(folder).isEmpty()) {
        copies.add(new StoredCopy(storage, folder));
      }
    }
    return copies;
  }
}
