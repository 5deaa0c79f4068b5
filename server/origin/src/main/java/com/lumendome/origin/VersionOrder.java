package com.lumendome.origin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.Causes;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.AccessRules.KeyUse;
import com.lumendome.node.tickets.AccessRules.Listing;
import com.lumendome.origin.FolderStorage.Show;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Orders the versions of a title. A version's date is its serial: a publisher picks one after every
 * other that it can find, whatever its clock says. Origins share the dates that they have read
 * through the {@link AccessRules}, so one that lacks the newest version knows that it does.
 */
public final class VersionOrder {
  /**
   * Before a show's id, names the entry of {@link AccessRules#keys} whose number is the date, in
   * milliseconds since 1970. Nodes of every version keep the highest, and pass it on.
   */
  private static final String KEY = "published/";

  private static final int READS_AT_ONCE = 32;

  private VersionOrder() {}

  /** Now, unless a stored version of the title, or the newest that the nodes know, is as late. */
  public static Instant nextDate(ShowStorage storage, String title, Instant newestElsewhere)
      throws IOException {
    try {
      Instant newest =
          FolderStorage.ids(storage).stream()
              .gather(Gatherers.mapConcurrent(READS_AT_ONCE, (Digest id) -> whole(storage, id)))
              .flatMap(Optional::stream)
              .filter(show -> show.title().equals(title))
              .map(Show::published)
              .reduce(newestElsewhere, VersionOrder::later);
      return later(Instant.now(), newest.plusMillis(1));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  public static void date(ShowStorage storage, String copy, Instant date) throws IOException {
    storage.write(copy + "/published", (date + "\n").getBytes(UTF_8));
  }

  /** The latest date of any version of the title that an origin has read. */
  public static Instant newestDate(AccessRules rules, String title) {
    return versions(rules, title)
        .map(id -> dateOf(rules, id))
        .reduce(Instant.EPOCH, VersionOrder::later);
  }

  /** The id of the newest version that comes after this one, and has not been unpublished. */
  public static Optional<String> successor(AccessRules rules, Show show) {
    Instant date = later(show.published(), dateOf(rules, show.id()));
    return versions(rules, show.title())
        .filter(id -> !rules.listing(id).unpublished() && dateOf(rules, id).isAfter(date))
        .max(Comparator.comparing(id -> dateOf(rules, id)));
  }

  /** With the date that any origin has read for it, if that is later. */
  static Show asKnown(AccessRules rules, Show show) {
    return show.dated(later(show.published(), dateOf(rules, show.id())));
  }

  /** What the rules lack about the show. Traces outlast it, and are deleted by its title. */
  static Optional<AccessRules> newsOf(AccessRules rules, Show show) {
    Instant date = show.published().truncatedTo(ChronoUnit.MILLIS);
    if (!rules.listing(show.id()).title().isEmpty() && !date.isAfter(dateOf(rules, show.id()))) {
      return Optional.empty();
    }
    return Optional.of(
        AccessRules.ofShows(Map.of(show.id(), new Listing(0, false, show.title())))
            .merge(
                AccessRules.ofKeys(Map.of(KEY + show.id(), new KeyUse("", date.toEpochMilli())))));
  }

  private static Stream<String> versions(AccessRules rules, String title) {
    return rules.shows().keySet().stream().filter(id -> rules.listing(id).title().equals(title));
  }

  private static Instant dateOf(AccessRules rules, String id) {
    return Instant.ofEpochMilli(rules.keyUse(KEY + id).lastExpiryS());
  }

  private static Instant later(Instant one, Instant other) {
    return one.isAfter(other) ? one : other;
  }

  private static Optional<Show> whole(ShowStorage storage, Digest id) {
    try {
      return Optional.of(FolderStorage.describe(storage, id));
    } catch (NoSuchFileException | BadInputException notOnSale) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(
          new IOException(
              "show %s cannot be read, and may be a version of this title: %s"
                  .formatted(id, Causes.describe(e)),
              e));
    }
  }
}
