package com.lumendome.origin;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Manifest;
import com.lumendome.node.catalogue.CatalogueChange;
import com.lumendome.node.catalogue.FilmCoding;
import com.lumendome.node.catalogue.ShowCatalogue;
import com.lumendome.node.catalogue.ShowEntry;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** A title's versions, for a publisher whose storage may have copies that the catalogue lacks. */
public final class StoredVersions {
  private StoredVersions() {}

  /** The known versions, and the others as an origin will publish them. The newest come first. */
  public static List<ShowEntry> beside(List<ShowEntry> known, ShowStorage storage, String title)
      throws IOException {
    Set<String> ids = known.stream().map(ShowEntry::id).collect(Collectors.toSet());
    List<CatalogueChange.Offer> offers =
        StoredCopy.among(storage.names("")).stream()
            .filter(folder -> !ids.contains(StoredCopy.idOf(folder)))
            .gather(
                Gatherers.mapConcurrent(
                    TimedRead.AT_ONCE,
                    (String folder) -> offer(new StoredCopy(storage, folder), title, known)))
            .flatMap(Optional::stream)
            .toList();
    ShowCatalogue others = new ShowCatalogue();
    offers.forEach(offer -> others.apply(new CatalogueChange.Found(List.of(offer))));
    return Stream.concat(known.stream(), others.all().stream())
        .sorted(ShowEntry.NEWEST_FIRST)
        .toList();
  }

  private static Optional<CatalogueChange.Offer> offer(
      StoredCopy copy, String title, List<ShowEntry> known) {
    try {
      return TimedRead.within(
          TimedRead.BRIEF,
          () -> {
            Manifest show = copy.manifest();
            Optional<Instant> date = show.title().equals(title) ? copy.date() : Optional.empty();
            if (date.isEmpty()) {
              return Optional.empty();
            }
            CatalogueChange.Copy found = copy.describe(show, date.get());
            FilmCoding film = found.film();
            boolean waitsForH264 =
                film != null && ShowCatalogue.wouldDisplaceH264(film, known) && !copy.isAv1Only();
            return waitsForH264
                ? Optional.empty()
                : Optional.of(new CatalogueChange.Offer(found, 0));
          });
    } catch (IOException | BadInputException notOnSale) {
      return Optional.empty();
    }
  }
}
