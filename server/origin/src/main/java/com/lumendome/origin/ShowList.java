package com.lumendome.origin;

import com.lumendome.node.Causes;
import com.lumendome.node.catalogue.ShowEntry;
import com.lumendome.node.http.HttpError;
import com.lumendome.origin.FolderStorage.Show;
import com.lumendome.origin.StoredShows.Reading;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The shows that an origin offers: those that the catalogue has published, and that it stores. A
 * folder is listed and read again for each question. A bucket is listed for no sale.
 */
final class ShowList {
  private final ShowStorage storage;
  private final StorageThreads threads;
  private final StoredShows stored;
  private final Runnable firstScan;

  /** {@code firstScan} waits until the storage has been listed once, or throws status 503. */
  ShowList(ShowStorage storage, StorageThreads threads, StoredShows stored, Runnable firstScan) {
    this.storage = storage;
    this.threads = threads;
    this.stored = stored;
    this.firstScan = firstScan;
  }

  /** The newest first. What it finds is published first, unless the log is known to be silent. */
  List<Show> list(boolean logAnswers) {
    Predicate<ShowEntry> held = this::holds;
    if (storage.isBucket()) {
      firstScan.run();
      Set<String> lacking = lackingInBucket();
      held = show -> !lacking.contains(show.id());
    } else {
      scanAndReadAll();
    }
    if (logAnswers) {
      offerIfPossible();
    }
    return published().filter(held).map(Show::of).toList();
  }

  /**
   * The ids of published shows that it surely lacks. A read that fails proves nothing, and the kept
   * readings may be forgotten at any moment.
   */
  private Set<String> lackingInBucket() {
    return stored
        .read(published().filter(show -> !holds(show)).map(stored::folderOf).toList())
        .entrySet()
        .stream()
        .filter(read -> read.getValue().whole() == null && !read.getValue().failed())
        .map(read -> StoredCopy.idOf(read.getKey()))
        .collect(Collectors.toSet());
  }

  /**
   * The show with this id, or else the newest with this title. Throws status 503 if it cannot be
   * told, or this origin lacks the show. Sites may hold a show while the storage is down, so one
   * that was seen stays on sale.
   */
  Optional<ShowEntry> find(String idOrTitle) {
    boolean byId = isIdOnSale(idOrTitle);
    if (!byId && storage.isBucket()) {
      firstScan.run();
    } else if (!byId) {
      scan();
    }
    stored.read(
        foldersOf(idOrTitle).filter(at -> !storage.isBucket() || !stored.isWhole(at)).toList());
    stored.offer();
    Optional<ShowEntry> found = stored.catalogue().onSale(idOrTitle);
    if (!isIdOnSale(idOrTitle)) {
      checkUnread(idOrTitle, found.map(ShowEntry::published).orElse(Instant.MIN));
    }
    found.ifPresent(show -> checkHeld(show, isId(show, idOrTitle)));
    return found;
  }

  /** The AV1 show that a ticket for this one may name, since this origin holds it. */
  Optional<ShowEntry> twinOf(ShowEntry show) {
    return stored
        .catalogue()
        .twinOf(show)
        .filter(
            twin -> {
              String folder = stored.folderOf(twin);
              Reading reading =
                  stored
                      .reading(folder)
                      .filter(last -> storage.isBucket() && last.whole() != null && !last.failed())
                      .orElseGet(() -> stored.read(folder));
              return reading.whole() != null && !reading.failed();
            });
  }

  private boolean isIdOnSale(String idOrTitle) {
    return stored.catalogue().named(idOrTitle).stream()
        .anyMatch(show -> show.sellable() && isId(show, idOrTitle));
  }

  /** Lists the storage, reads this show's versions again, and has the catalogue take any news. */
  OriginServer.Sighting lookFor(String idOrTitle) {
    return stored.withoutForgetting(() -> sighting(idOrTitle));
  }

  private OriginServer.Sighting sighting(String idOrTitle) {
    scan();
    stored.read(foldersOf(idOrTitle).toList());
    stored.offer();
    List<String> folders = stored.listed().getOrDefault(idOrTitle, List.of());
    return new OriginServer.Sighting(folders.stream().anyMatch(stored::isWhole), notOnSale());
  }

  List<UnfinishedShow> unfinished() {
    return stored.withoutForgetting(
        () -> {
          scanAndReadAll();
          offerIfPossible();
          return notOnSale();
        });
  }

  /** Those that are stored, and neither on sale nor about to be deleted. */
  private List<UnfinishedShow> notOnSale() {
    List<UnfinishedShow> unfinished = new ArrayList<>();
    for (String folder : stored.listed().values().stream().flatMap(List::stream).toList()) {
      ShowEntry show = stored.catalogue().listing(StoredCopy.idOf(folder));
      Reading reading = stored.reading(folder).orElse(null);
      boolean heldBack = show.unpublished() && stored.holdsOneOf(folder, show.copies());
      if (reading == null) {
        continue;
      }
      boolean waits = stored.waitsForH264(reading);
      String damage = waits ? UnfinishedShow.WAITS_FOR_H264 : reading.damage();
      if (reading.whole() != null
          && show.sellable()
          && !UnfinishedShow.BEING_CHECKED.equals(damage)) {
        continue;
      }
      StoredCopy copy = new StoredCopy(storage, folder);
      if (reading.failed() || !ask(folder, () -> copy.isWithdrawn(show)).orElse(false)) {
        String title = reading.title().isEmpty() ? show.title() : reading.title();
        Instant date = reading.failed() ? null : dateOf(folder).orElse(null);
        boolean whole = reading.whole() != null;
        unfinished.add(new UnfinishedShow(show.id(), title, folder, date, damage, whole, heldBack));
      }
    }
    return unfinished;
  }

  /** Lists the storage. In a folder, it also finds damage to the shows' small files. */
  private void scanAndReadAll() {
    scan();
    if (!storage.isBucket()) {
      stored.read(stored.listed().values().stream().flatMap(List::stream).toList());
    }
  }

  private void offerIfPossible() {
    try {
      stored.offer();
    } catch (HttpError logIsDown) {
      // What it could not take is not published yet.
    }
  }

  private Stream<ShowEntry> published() {
    return stored.catalogue().all().stream().filter(ShowEntry::sellable);
  }

  private boolean holds(ShowEntry show) {
    String folder = stored.folderOf(show);
    return stored
        .reading(folder)
        .map(reading -> reading.whole() != null)
        .orElseGet(() -> stored.listed().getOrDefault(show.id(), List.of()).contains(folder));
  }

  private Stream<String> foldersOf(String idOrTitle) {
    return stored.catalogue().named(idOrTitle).stream()
        .filter(ShowEntry::sellable)
        .map(stored::folderOf);
  }

  private static boolean isId(ShowEntry show, String idOrTitle) {
    return show.id().equalsIgnoreCase(idOrTitle);
  }

  private void checkHeld(ShowEntry show, boolean byId) {
    String folder = stored.folderOf(show);
    if (stored.isWhole(folder)) {
      return;
    }
    Reading reading = stored.read(folder);
    if (reading.whole() != null) {
      return;
    }
    throw new HttpError(
        503,
        reading.damage() != null
            ? "show %s cannot be read: %s".formatted(show.id(), reading.damage())
            : "this origin lacks the %s; publish it here, or unpublish it"
                .formatted(byId ? "show" : "title's newest version, " + show.id()));
  }

  /** A copy that was stored while no log ran may be the one that is meant. */
  private void checkUnread(String idOrTitle, Instant newest) {
    for (String folder : stored.unread()) {
      ShowEntry show = stored.catalogue().listing(StoredCopy.idOf(folder));
      Reading reading = stored.reading(folder).orElse(null);
      if (reading == null || !show.title().isEmpty() || show.unpublished()) {
        continue;
      }
      // A copy is not published until its check ends, and the last version is sold meanwhile.
      boolean waits =
          UnfinishedShow.BEING_CHECKED.equals(reading.damage()) && newest.isAfter(Instant.MIN);
      boolean mayBeMeant =
          !waits && (reading.title().isEmpty() || reading.title().equals(idOrTitle));
      if (isId(show, idOrTitle)
          || (mayBeMeant && dateOf(folder).filter(newest::isAfter).isEmpty())) {
        throw new HttpError(
            503,
            "show %s cannot be read, and may be the title's newest version: %s"
                .formatted(show.id(), reading.damage()));
      }
    }
  }

  private Optional<Instant> dateOf(String folder) {
    return ask(folder, new StoredCopy(storage, folder)::date).flatMap(date -> date);
  }

  private <T> Optional<T> ask(String folder, StorageThreads.Work<T> question) {
    try {
      return Optional.of(threads.call(StoredCopy.idOf(folder), question));
    } catch (IOException | HttpError unreadable) {
      return Optional.empty();
    }
  }

  private void scan() {
    try {
      stored.scan();
    } catch (IOException | HttpError e) {
      throw new HttpError(503, "the shows cannot be listed: " + Causes.describe(e));
    }
  }
}
