package com.lumendome.origin;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.node.Causes;
import com.lumendome.node.FailingParts;
import com.lumendome.node.MachineLoop;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.tickets.AccessRules;
import com.lumendome.node.tickets.AccessRules.Listing;
import com.lumendome.node.tickets.SharedAccess;
import com.lumendome.origin.FolderStorage.Show;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The shows that an origin offers. One whose files hang is listed as it last was. */
final class ShowList {
  private static final Logger LOG = LoggerFactory.getLogger(ShowList.class);
  private static final int AT_ONCE = 32;
  private static final long OVERDUE_US = 1_000_000;

  /** Storage that is merely slow has answered by then. */
  static final int LISTING_WAIT_MS = 8_000;

  private final ShowStorage storage;
  private final StorageThreads threads;
  private final SharedAccess access;
  private final Unpublisher unpublisher;
  private final ArrivingCopies arriving;
  private final FailingParts parts;
  private final Map<Digest, Show> known = new ConcurrentHashMap<>();

  /** Also of the shows of which only the manifest could be read. */
  private final Map<Digest, String> titles = new ConcurrentHashMap<>();

  /** What is wrong with each of these, whose publish did finish. */
  private final Map<Digest, String> damaged = new ConcurrentHashMap<>();

  /** A show with a read that is overdue is not waited for again until that read ends. */
  private final Map<Digest, Long> readingSinceUs = new ConcurrentHashMap<>();

  /** Those that were stored at the last listing. */
  private volatile List<Digest> stored = List.of();

  ShowList(
      ShowStorage storage,
      StorageThreads threads,
      SharedAccess access,
      Unpublisher unpublisher,
      FailingParts parts) {
    this.parts = parts;
    this.storage = storage;
    this.threads = threads;
    this.access = access;
    this.unpublisher = unpublisher;
    arriving = new ArrivingCopies(storage);
  }

  /** The newest first. */
  List<Show> list() {
    List<Digest> ids = ids();
    look(ids, _ -> true);
    return newestFirst(ids);
  }

  /**
   * The show with this id, or else the newest with this title. Throws status 503 if it cannot be
   * told. It reads only the shows that could be meant, since a sale should not cost a read of each.
   */
  Optional<Show> find(String idOrTitle) {
    // Before the rules are read, which are then at least as new as this says.
    boolean outOfTouch = access.isOutOfTouch();
    String id = idOrTitle.toLowerCase(Locale.ROOT);
    Optional<Show> byId = id.matches("[0-9a-f]{64}") ? withId(Digest.parse(id)) : Optional.empty();
    Optional<Show> found = byId.or(() -> newest(idOrTitle));
    Listing listing = access.rules().listing(id);
    if (found.isPresent() || listing.unpublished()) {
      return found;
    }
    if (!listing.title().isEmpty()) {
      throw new HttpError(503, "this origin lacks the show; publish it here, or unpublish it");
    }
    if (outOfTouch) {
      throw new HttpError(
          503,
          "no show has this id or title here, and until it hears most registrars this origin cannot tell whether another sells it");
    }
    return found;
  }

  /** Sites may hold a show while the storage is down, so one that was seen stays on sale. */
  private Optional<Show> withId(Digest id) {
    Optional<String> failure = Optional.ofNullable(unpublisher.review(List.of(id)).get(id));
    if (isUnpublished(id)) {
      known.remove(id);
    } else {
      failure = describe(id);
    }
    Optional<Show> show = Optional.ofNullable(known.get(id));
    if (show.isEmpty() && failure.isPresent()) {
      throw new HttpError(503, "the show cannot be read: " + failure.get());
    }
    return show;
  }

  private Optional<Show> newest(String title) {
    List<Digest> ids = ids();
    Map<Digest, String> unread = look(ids, show -> show.title().equals(title));
    AccessRules rules = access.rules();
    List<Show> versions =
        newestFirst(ids).stream().filter(show -> show.title().equals(title)).toList();
    Optional<Show> newest = versions.stream().findFirst();
    unread.forEach(
        (id, why) -> {
          String its = titles.getOrDefault(id, rules.listing(id.toString()).title());
          boolean isTheOnlyOne = versions.size() == 1 && known.containsKey(id);
          if (VersionOrder.mayBeTitled(its, title)
              && !isTheOnlyOne
              && newest.filter(show -> isOlder(id, show)).isEmpty()) {
            throw new HttpError(
                503,
                "show %s cannot be read, and may be the title's newest version: %s"
                    .formatted(id, why));
          }
        });
    Optional<String> newer =
        newest
            .map(show -> VersionOrder.successor(rules, show))
            .orElseGet(() -> VersionOrder.newest(rules, title));
    if (newer.isPresent()) {
      throw new HttpError(
          503,
          "this origin lacks the title's newest version, %s; publish it here, or unpublish it"
              .formatted(newer.get()));
    }
    return newest;
  }

  /** False if its date cannot be read either. */
  private boolean isOlder(Digest unread, Show than) {
    try {
      return threads
          .call(unread.toString(), () -> FolderStorage.published(storage, unread))
          .isBefore(than.published());
    } catch (IOException | BadInputException | HttpError e) {
      return false;
    }
  }

  /** Those that are stored and not listed. */
  List<UnfinishedShow> unfinished() throws IOException {
    List<Digest> ids = ids();
    Map<Digest, String> unread = look(ids, _ -> true);
    List<UnfinishedShow> unfinished = new ArrayList<>();
    for (Digest show : ids) {
      String id = show.toString();
      if (!known.containsKey(show)) {
        UnfinishedShow found = threads.call(id, () -> UnfinishedShow.read(storage, id, id));
        Listing listing = access.rules().listing(id);
        if (!listing.unpublished()
            || found.stamp() >= listing.serial()
            || unpublisher.spares(show)) {
          String title = found.title().isEmpty() ? listing.title() : found.title();
          String damage = unread.containsKey(show) ? unread.get(show) : damaged.get(show);
          // One that has no stamp yet is still arriving.
          boolean heldBack = listing.unpublished() && unpublisher.spares(show) && found.stamp() > 0;
          unfinished.add(new UnfinishedShow(id, title, found.stamp(), damage, heldBack));
        }
      }
    }
    return unfinished;
  }

  /** As of the last listing. */
  int count() {
    return stored.size();
  }

  Optional<Digest> any() {
    return known.keySet().stream().findAny();
  }

  /** Lists the storage, and reads only the shows that are new. */
  void refresh(int waitMs) throws IOException {
    look(threads.call("", waitMs, () -> FolderStorage.ids(storage)), _ -> false);
  }

  /** Reads the shows that are new or wanted, and says why of each that it could not. */
  private Map<Digest, String> look(List<Digest> ids, Predicate<Show> wanted) {
    Map<Digest, String> unread = new HashMap<>(unpublisher.review(ids));
    stored.stream()
        .filter(Predicate.not(Set.copyOf(ids)::contains))
        .map(ShowList::part)
        .forEach(parts::works);
    stored = ids;
    known.keySet().retainAll(Set.copyOf(ids));
    titles.keySet().retainAll(Set.copyOf(ids));
    damaged.keySet().retainAll(Set.copyOf(ids));
    known.keySet().removeIf(this::isUnpublished);
    ids.stream()
        .filter(id -> !isUnpublished(id))
        .filter(id -> Optional.ofNullable(known.get(id)).map(wanted::test).orElse(true))
        .gather(Gatherers.mapConcurrent(AT_ONCE, (Digest id) -> Map.entry(id, describe(id))))
        .forEach(read -> read.getValue().ifPresent(why -> unread.put(read.getKey(), why)));
    return unread;
  }

  private List<Show> newestFirst(List<Digest> ids) {
    AccessRules rules = access.rules();
    return ids.stream()
        .filter(id -> !isUnpublished(id))
        .flatMap(id -> Stream.ofNullable(known.get(id)))
        .map(show -> VersionOrder.asKnown(rules, show))
        .sorted(FolderStorage.NEWEST_FIRST)
        .toList();
  }

  private boolean isUnpublished(Digest id) {
    return access.caughtUpRules().listing(id.toString()).unpublished();
  }

  /** An earlier listing will not do, since it may lack a title's newest version. */
  private List<Digest> ids() {
    try {
      return threads.call("", LISTING_WAIT_MS, () -> FolderStorage.ids(storage));
    } catch (IOException | HttpError e) {
      throw new HttpError(503, "the shows cannot be listed: " + Causes.describe(e));
    }
  }

  /** Brings what is known of the show up to date, or says why the storage did not let it. */
  private Optional<String> describe(Digest id) {
    Long sinceUs = readingSinceUs.get(id);
    if (sinceUs != null && MachineLoop.nowUs() - sinceUs >= OVERDUE_US) {
      return Optional.of("an earlier read of it has not ended");
    }
    try {
      threads.call(id.toString(), () -> read(id));
    } catch (NoSuchFileException e) {
      known.remove(id);
      parts.works(part(id));
      damaged.remove(id);
      LOG.debug("show {} is unfinished, and is not listed", id, e);
    } catch (BadInputException e) {
      known.remove(id);
      damaged.put(id, Causes.describe(e));
      parts.fails(part(id), "it is damaged, and is not listed: " + e.getMessage());
    } catch (IOException | HttpError e) {
      // Anybody who sells tickets may ask for an id, and only a listing clears these again.
      if (stored.contains(id)) {
        parts.fails(part(id), Causes.describe(e));
      }
      return Optional.of(Causes.describe(e));
    }
    return Optional.empty();
  }

  private Show read(Digest id) throws IOException {
    readingSinceUs.putIfAbsent(id, MachineLoop.nowUs());
    try {
      Manifest manifest = FolderStorage.manifest(storage, id);
      titles.put(id, manifest.title());
      if (isArriving(id)) {
        throw new NoSuchFileException(id.toString());
      }
      Show show = FolderStorage.describe(storage, manifest);
      // On slow storage, a new show is on sale one read sooner.
      known.merge(id, show, (before, _) -> before.dated(show.published()));
      long stamp = new UnpublishMarks(storage).stampOf(show.id());
      known.put(id, show.stamped(stamp));
      unpublisher.saw(show.id(), stamp);
      parts.works(part(id));
      VersionOrder.newsOf(access.rules(), show).ifPresent(access::merge);
      return show;
    } finally {
      readingSinceUs.remove(id);
    }
  }

  /**
   * A tool may copy the manifest into a folder first. Once an origin has listed the show, sites can
   * fetch all of it. A bucket is slow to list, and {@code publish} sends its manifest last.
   */
  private boolean isArriving(Digest id) throws IOException {
    return storage.listingPeriod().isZero()
        && access.rules().listing(id.toString()).title().isEmpty()
        && !arriving.isWhole(id);
  }

  private static String part(Digest show) {
    return "show " + show;
  }
}
