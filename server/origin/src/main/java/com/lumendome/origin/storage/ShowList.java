package com.lumendome.origin.storage;

import com.lumendome.host.Causes;
import com.lumendome.origin.OriginServer;
import com.lumendome.origin.storage.FolderStorage.Show;
import com.lumendome.origin.storage.StoredShows.Reading;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The shows that an origin offers: those that the catalogue has on sale, and that it stores. */
public final class ShowList {
  private final ShowStorage storage;
  private final StoredShows stored;
  private final Runnable firstLook;

  /** {@code firstLook} waits until the storage has been looked at once, or throws status 503. */
  public ShowList(ShowStorage storage, StoredShows stored, Runnable firstLook) {
    this.storage = storage;
    this.stored = stored;
    this.firstLook = firstLook;
  }

  /**
   * The show with this id, or else the newest with this title. It reads no storage, and throws
   * status 503 if this origin lacks the show.
   */
  public Optional<ShowEntry> find(String idOrTitle) {
    firstLook.run();
    stored.commitRequests();
    Optional<ShowEntry> found = stored.catalogue().onSale(idOrTitle);
    if (found.isEmpty()) {
      checkUnread(idOrTitle);
    } else if (!stored.holds(found.get())) {
      throw lack(found.get(), idOrTitle);
    } else {
      stored.checks().noteSale(found.get().id());
    }
    return found;
  }

  /** This origin's copy of a show that is on sale. */
  public Optional<StoredCopy> copyOf(String id) {
    return Optional.of(stored.catalogue().listing(id))
        .filter(show -> show.sellable() && stored.holds(show))
        .map(show -> new StoredCopy(storage, stored.folderOf(show)));
  }

  /** This origin's copies of the other encodings of a show's film. */
  public List<StoredCopy> copiesBeside(String id) {
    return stored.catalogue().version(id).stream()
        .flatMap(version -> version.encodings().stream())
        .filter(it -> !it.id().equals(id))
        .flatMap(it -> copyOf(it.id()).stream())
        .toList();
  }

  /** The AV1 show that a ticket for this one may name, since this origin holds it. */
  public Optional<ShowEntry> twinOf(ShowEntry show) {
    return stored.catalogue().twinOf(show).filter(stored::holds);
  }

  /** The newest first. Requests are committed first, unless the log is known to be silent. */
  public List<Show> list(boolean logAnswers) {
    if (storage.isBucket() && stored.isInformed()) {
      firstLook.run();
    } else {
      look(_ -> !storage.isBucket());
    }
    if (logAnswers) {
      commitIfPossible();
    }
    return stored.catalogue().all().stream()
        .filter(it -> it.sellable() && stored.holds(it))
        .map(Show::of)
        .toList();
  }

  /** Lists the storage, reads this show's versions again, and commits any requests. */
  public OriginServer.Sighting lookFor(String idOrTitle) {
    look(show -> isNamed(show.id(), show.title(), idOrTitle));
    stored.commitRequests();
    List<Copy> whole =
        stored.readings().values().stream()
            .flatMap(it -> Stream.ofNullable(it.whole()))
            .filter(it -> isNamed(it.id(), it.title(), idOrTitle))
            .toList();
    return new OriginServer.Sighting(whole, notOnSale());
  }

  public List<UnfinishedShow> unfinished() {
    look(_ -> !storage.isBucket());
    commitIfPossible();
    return notOnSale();
  }

  /** Those that are stored, and neither sound and on sale nor about to be deleted. */
  private List<UnfinishedShow> notOnSale() {
    List<UnfinishedShow> unfinished = new ArrayList<>();
    stored
        .readings()
        .forEach(
            (folder, reading) -> {
              ShowEntry show = stored.catalogue().listing(StoredCopy.idOf(folder));
              boolean whole = reading.whole() != null;
              boolean flawed = UnfinishedShow.LACKS_SHARP_TILES.equals(reading.damage());
              if ((whole && show.sellable() && !flawed) || reading.equals(Reading.WITHDRAWN)) {
                return;
              }
              unfinished.add(
                  new UnfinishedShow(
                      show.id(),
                      reading.title().isEmpty() ? show.title() : reading.title(),
                      folder,
                      reading.date(),
                      stored.obstacle(folder).orElse(damageOf(folder, reading, show)),
                      whole,
                      whole
                          && !show.sellable()
                          && (show.unpublished() || !stored.isRequested(folder))));
            });
    return unfinished;
  }

  /** To keep a correction that was refused or broke off would lose its twin, or later changes. */
  private @Nullable String damageOf(String folder, Reading reading, ShowEntry show) {
    Copy whole = reading.whole();
    return whole != null && whole.recipe() != null && !show.isKnown() && !stored.isRequested(folder)
        ? UnfinishedShow.UNCOMMITTED
        : reading.damage();
  }

  private HttpError lack(ShowEntry show, String idOrTitle) {
    return new HttpError(
        503,
        stored
            .reading(stored.folderOf(show))
            .map(Reading::damage)
            .map(damage -> "show %s cannot be read: %s".formatted(show.id(), damage))
            .orElse(
                "this origin lacks the %s; publish it here, or unpublish it"
                    .formatted(
                        show.id().equalsIgnoreCase(idOrTitle)
                            ? "show"
                            : "title's newest version, " + show.id())));
  }

  /** Status 404 is final, and a copy that is still unread may hold a request for this show. */
  private void checkUnread(String idOrTitle) {
    stored
        .readings()
        .forEach(
            (folder, reading) -> {
              String id = StoredCopy.idOf(folder);
              if (reading.failed()
                  && !stored.catalogue().listing(id).isKnown()
                  && (reading.title().isEmpty() || isNamed(id, reading.title(), idOrTitle))) {
                throw new HttpError(
                    503,
                    "show %s cannot be read, and may be the one: %s"
                        .formatted(id, reading.damage()));
              }
            });
  }

  private static boolean isNamed(String id, String title, String idOrTitle) {
    return id.equalsIgnoreCase(idOrTitle) || title.equals(idOrTitle);
  }

  private void commitIfPossible() {
    try {
      stored.commitRequests();
    } catch (HttpError logIsDown) {
      // What it could not take is not on sale yet.
    }
  }

  private void look(Predicate<ShowEntry> again) {
    try {
      stored.look(again);
    } catch (IOException | HttpError e) {
      throw new HttpError(503, "the shows cannot be listed: " + Causes.describe(e));
    }
  }
}
