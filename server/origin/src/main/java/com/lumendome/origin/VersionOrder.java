package com.lumendome.origin;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Manifest;
import com.lumendome.node.Causes;
import com.lumendome.node.catalogue.FilmCoding;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Dates a new copy after every version of its title, whatever the clock says. The date orders the
 * versions that an origin finds by itself, and names the copy in the catalogue.
 */
public interface VersionOrder {
  /** For a publisher that cannot ask the catalogue. */
  VersionOrder BY_STORAGE = (storage, show) -> after(Stream.of(newestStored(storage, show)));

  /** The publish fails after it, so it is long enough for a bucket that throttles. */
  Duration DATE_WAIT = Duration.ofSeconds(60);

  Instant nextDate(ShowStorage storage, Manifest show) throws IOException;

  /** What a new copy that was made of this film is to state. */
  default FilmNotes filmOf(ShowStorage storage, Manifest show, FilmCoding made) throws IOException {
    return new FilmNotes(made, made, false);
  }

  /** Now, unless one of these is as late. Its random end keeps it from being used twice. */
  static Instant after(Stream<Instant> dates) {
    return dates
        .reduce(Instant.now(), (one, other) -> one.isAfter(other) ? one : other)
        .plusNanos(1 + ThreadLocalRandom.current().nextInt(1_000_000));
  }

  /**
   * The latest date of any stored show that may have the same title. It fails if one of those
   * cannot be read, since that might then be sold in place of this one.
   */
  static Instant newestStored(ShowStorage storage, Manifest show) throws IOException {
    try {
      return StoredCopy.among(storage.names("")).stream()
          .map(folder -> new StoredCopy(storage, folder))
          .gather(
              Gatherers.mapConcurrent(
                  TimedRead.AT_ONCE, (StoredCopy copy) -> dateToFollow(copy, show)))
          .flatMap(Optional::stream)
          .max(Instant::compareTo)
          .orElse(Instant.EPOCH);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private static Optional<Instant> dateToFollow(StoredCopy copy, Manifest next) {
    try {
      return mayBeTitled(copy, next.title())
          ? TimedRead.within(DATE_WAIT, copy::date)
          : Optional.empty();
    } catch (IOException e) {
      String id = StoredCopy.idOf(copy.folder());
      if (id.equals(next.id().toString())) {
        return Optional.empty(); // That date is about to be replaced.
      }
      throw new UncheckedIOException(
          new IOException(
              "show %s cannot be read, and may be a version of this title: %s"
                  .formatted(id, Causes.describe(e)),
              e));
    }
  }

  /** To come after a show of another title does no harm, so one that hangs is taken for this. */
  private static boolean mayBeTitled(StoredCopy copy, String title) {
    try {
      return TimedRead.within(TimedRead.BRIEF, copy::manifest).title().equals(title);
    } catch (NoSuchFileException | BadInputException notOnSale) {
      return false;
    } catch (IOException unreadable) {
      return true;
    }
  }
}
