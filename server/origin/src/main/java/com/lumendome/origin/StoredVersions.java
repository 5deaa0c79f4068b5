package com.lumendome.origin;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Manifest;
import com.lumendome.node.catalogue.CatalogueChange;
import com.lumendome.node.catalogue.ShowCatalogue;
import com.lumendome.node.catalogue.ShowEntry;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** A title's versions, for a publisher whose storage may have copies that the catalogue lacks. */
public final class StoredVersions {
  private StoredVersions() {}

  /** The known versions, and the others as an origin will publish them. The newest come first. */
  public static List<ShowEntry> beside(List<ShowEntry> known, ShowStorage storage, String title)
      throws IOException {
    Set<String> ids = known.stream().map(ShowEntry::id).collect(Collectors.toSet());
    List<FoundCopy> others =
        StoredCopy.among(storage.names("")).stream()
            .filter(folder -> !ids.contains(StoredCopy.idOf(folder)))
            .gather(
                Gatherers.mapConcurrent(
                    TimedRead.AT_ONCE,
                    (String folder) -> read(new StoredCopy(storage, folder), title)))
            .flatMap(Optional::stream)
            .toList();
    ShowCatalogue catalogue = ShowCatalogue.of(known);
    FoundCopy.offerNews(
        others::stream, () -> catalogue, news -> catalogue.apply(new CatalogueChange.Found(news)));
    return catalogue.all();
  }

  private static Optional<FoundCopy> read(StoredCopy copy, String title) {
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
            return Optional.of(
                FoundCopy.of(
                    copy, new CatalogueChange.Offer(found, 0), ShowEntry.unknown(found.id())));
          });
    } catch (IOException | BadInputException notOnSale) {
      return Optional.empty();
    }
  }
}
