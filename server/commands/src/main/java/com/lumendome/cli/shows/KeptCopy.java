package com.lumendome.cli.shows;

import com.lumendome.media.BadInputException;
import com.lumendome.origin.OriginClient;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.ShowStorage;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import com.lumendome.state.catalogue.ShowEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The copy that {@code publish --keep} names: one that another tool has put in {@link
 * Publisher#INCOMING}, or else one among the shows.
 *
 * @param here absent if only an origin on another machine holds it
 * @param reported what an origin says of it, if that was asked
 */
record KeptCopy(Optional<StoredCopy> here, Optional<Copy> reported) {
  private static final Pattern ID = Pattern.compile("[0-9a-fA-F]{64}");

  static KeptCopy find(String idOrTitle, Path shows, ShowStorage storage, Publication publication)
      throws IOException {
    FolderStorage incoming = new FolderStorage(shows.resolve(Publisher.INCOMING));
    List<StoredCopy> arrived = new ArrayList<>();
    for (String folder : StoredCopy.among(incoming.names(""))) {
      StoredCopy copy = new StoredCopy(incoming, folder);
      if (StoredCopy.idOf(folder).equalsIgnoreCase(idOrTitle) || copy.title().equals(idOrTitle)) {
        arrived.add(copy);
      }
    }
    if (!arrived.isEmpty()) {
      requireOne(arrived.stream().map(StoredCopy::folder));
      return new KeptCopy(Optional.of(arrived.getFirst()), Optional.empty());
    }
    OriginClient.Sightings look = publication.look(idOrTitle);
    List<Copy> offSale =
        look.whole().stream()
            .filter(it -> look.unfinished().stream().anyMatch(other -> other.id().equals(it.id())))
            .toList();
    String id =
        ID.matcher(idOrTitle).matches()
            ? idOrTitle.toLowerCase(Locale.ROOT)
            : requireOne(offSale.stream().map(Copy::id));
    Optional<StoredCopy> here =
        StoredCopy.among(storage.names("")).stream()
            .filter(it -> it.startsWith(id))
            .max(Comparator.comparingLong(ShowEntry::serialIn))
            .map(folder -> new StoredCopy(storage, folder));
    if (here.isEmpty() && offSale.isEmpty() && !look.silent().isEmpty()) {
      throw new IOException(
          "no such copy was found, but " + String.join("; ", look.silent().values()));
    }
    if (here.isEmpty()) {
      requireOne(offSale.stream().map(Copy::id));
    }
    return new KeptCopy(here, offSale.stream().findFirst());
  }

  private static String requireOne(Stream<String> names) {
    List<String> all = names.distinct().toList();
    if (all.size() != 1) {
      throw new BadInputException(
          "--keep needs the id of one show that lies in '%s' under that id, or is kept off sale; see 'lumen shows'"
              .formatted(Publisher.INCOMING));
    }
    return all.getFirst();
  }
}
