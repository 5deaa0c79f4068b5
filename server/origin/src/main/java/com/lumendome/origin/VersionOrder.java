package com.lumendome.origin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.node.Causes;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.AccessRules.Listing;
import com.lumendome.node.tickets.SharedNumber;
import com.lumendome.origin.FolderStorage.Show;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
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
  /** The publish fails after it, so it is long enough for a bucket that throttles. */
  private static final Duration DATE_WAIT = Duration.ofSeconds(60);

  private VersionOrder() {}

  /**
   * Now, unless a stored show that may have the same title, or a version that the nodes know, is as
   * late. Fails if the date of such a show cannot be read, since it might then be sold in place of
   * this one.
   */
  public static Instant nextDate(ShowStorage storage, Manifest show, AccessRules rules)
      throws IOException {
    try {
      Instant newest =
          FolderStorage.ids(storage).stream()
              .filter(id -> mayBeTitled(rules.listing(id.toString()).title(), show.title()))
              .gather(
                  Gatherers.mapConcurrent(
                      TimedRead.AT_ONCE, (Digest id) -> dateToFollow(storage, id, show)))
              .flatMap(Optional::stream)
              .reduce(newestDate(rules, show.title()), VersionOrder::later);
      return later(Instant.now(), newest.plusMillis(1));
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  public static void date(ShowStorage storage, String copy, Instant date) throws IOException {
    storage.write(copy + "/published", (date + "\n").getBytes(UTF_8));
  }

  /** The latest date of any version of the title that an origin has read. */
  private static Instant newestDate(AccessRules rules, String title) {
    return versions(rules, title)
        .map(id -> dateOf(rules, id))
        .reduce(Instant.EPOCH, VersionOrder::later);
  }

  /** The id of the newest version that comes after this one, and has not been unpublished. */
  public static Optional<String> successor(AccessRules rules, Show show) {
    return newestAfter(rules, show.title(), later(show.published(), dateOf(rules, show.id())));
  }

  /** The same, among all versions of a title. */
  static Optional<String> newest(AccessRules rules, String title) {
    return newestAfter(rules, title, Instant.EPOCH);
  }

  private static Optional<String> newestAfter(AccessRules rules, String title, Instant date) {
    return versions(rules, title)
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
            .merge(SharedNumber.SHOW_DATE_MS.raise(show.id(), date.toEpochMilli())));
  }

  /** {@code known} is empty for a show whose title nobody has read. */
  static boolean mayBeTitled(String known, String title) {
    return known.isEmpty() || known.equals(title);
  }

  private static Stream<String> versions(AccessRules rules, String title) {
    return rules.shows().keySet().stream().filter(id -> rules.listing(id).title().equals(title));
  }

  private static Instant dateOf(AccessRules rules, String id) {
    return Instant.ofEpochMilli(SharedNumber.SHOW_DATE_MS.of(rules, id));
  }

  private static Instant later(Instant one, Instant other) {
    return one.isAfter(other) ? one : other;
  }

  /** To come after a show of another title does no harm, so a date is enough. */
  private static Optional<Instant> dateToFollow(ShowStorage storage, Digest id, Manifest next) {
    try {
      return mayBeTitled(storedTitle(storage, id), next.title())
          ? Optional.of(TimedRead.within(DATE_WAIT, () -> FolderStorage.published(storage, id)))
          : Optional.empty();
    } catch (NoSuchFileException | BadInputException notOnSale) {
      return Optional.empty();
    } catch (IOException e) {
      if (id.equals(next.id())) {
        return Optional.empty(); // That date is about to be replaced.
      }
      throw new UncheckedIOException(
          new IOException(
              "show %s cannot be read, and may be a version of this title: %s"
                  .formatted(id, Causes.describe(e)),
              e));
    }
  }

  /** Empty if the storage fails or hangs. */
  private static String storedTitle(ShowStorage storage, Digest id) throws NoSuchFileException {
    try {
      return TimedRead.within(TimedRead.BRIEF, () -> FolderStorage.manifest(storage, id)).title();
    } catch (NoSuchFileException unfinished) {
      throw unfinished;
    } catch (IOException unreadable) {
      return "";
    }
  }
}
