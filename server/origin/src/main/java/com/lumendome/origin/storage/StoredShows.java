package com.lumendome.origin.storage;

import com.lumendome.control.ControlLog;
import com.lumendome.control.Format;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.host.Causes;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Manifest;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import com.lumendome.state.catalogue.CatalogueChange.Offer;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.transport.FailingParts;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * What one origin last saw in its storage. That can withhold a sale, and puts nothing on sale: the
 * requests that it finds go to the log. Any thread may use it, and only {@link #look} touches the
 * storage.
 */
public final class StoredShows {
  /** At 25 ms each, 5,000 new shows are read in 2 s. */
  private static final int AT_ONCE = 128;

  /** Storage that is merely slow has answered by then. */
  static final int LISTING_WAIT_MS = 8_000;

  /**
   * The last look at a folder.
   *
   * @param whole absent if the copy is unfinished, unread, or too damaged to be sold
   * @param damage why it is damaged or unread
   * @param failed whether that is the storage's fault, and may pass
   */
  record Reading(
      String title,
      @Nullable Instant date,
      @Nullable Copy whole,
      @Nullable String damage,
      boolean failed) {
    /** Of a copy that is about to be deleted. */
    static final Reading WITHDRAWN = notWhole("", Instant.EPOCH, null);

    static Reading notWhole(String title, @Nullable Instant date, @Nullable String damage) {
      return new Reading(title, date, null, damage, false);
    }
  }

  private final ShowStorage storage;
  private final StorageThreads threads;
  private final ControlLog log;
  private final BooleanSupplier informed;
  private final FailingParts parts;
  private final Map<String, Reading> readings = new ConcurrentHashMap<>();

  /** By folder, those of whole copies that the catalogue does not know yet. */
  private final Map<String, Offer> requests = new ConcurrentHashMap<>();

  /** The reads that have not ended, with what is known so far. None is begun twice. */
  private final Map<String, Reading> underWay = new ConcurrentHashMap<>();

  private final CheckedFolders checked;
  private final FolderChecks checks;

  /** The folders of the last listing, by their show's id. */
  private volatile Map<String, List<String>> listed = Map.of();

  /** {@code informed} says whether the log holds what was unpublished before this origin began. */
  public StoredShows(
      ShowStorage storage,
      Path ownFolder,
      StorageThreads threads,
      ControlLog log,
      BooleanSupplier informed,
      FailingParts parts) {
    this.storage = storage;
    checked = new CheckedFolders(ownFolder);
    checks = new FolderChecks(storage, checked);
    this.threads = threads;
    this.log = log;
    this.informed = informed;
    this.parts = parts;
  }

  public ShowCatalogue catalogue() {
    return log.part(ShowCatalogue.KIND);
  }

  public FolderChecks checks() {
    return checks;
  }

  /** Whether the last look at a folder has ended, and found a copy that may be sold. */
  boolean isPlayable(String folder) {
    return reading(folder).filter(last -> last.whole != null && !last.failed).isPresent();
  }

  /** Whether the catalogue may be acted on. */
  boolean isInformed() {
    return informed.getAsBoolean();
  }

  public Map<String, List<String>> listed() {
    return listed;
  }

  List<String> foldersOf(String id) {
    return listed().getOrDefault(id, List.of());
  }

  Map<String, Reading> readings() {
    return Collections.unmodifiableMap(readings);
  }

  Optional<Reading> reading(String folder) {
    return Optional.ofNullable(readings.get(folder));
  }

  /**
   * Sites may hold a show while the storage fails, so a read that fails withholds nothing. Nor does
   * a long check that has found nothing wrong yet, since a disk that is mounted late brings a whole
   * catalogue at once.
   */
  boolean holds(ShowEntry show) {
    String folder = folderOf(show);
    Reading last = readings.get(folder);
    boolean trusted =
        storage.isBucket()
            || checked.contains(folder)
            || (last != null
                && UnfinishedShow.BEING_CHECKED.equals(last.damage)
                && !checks.hasGap(folder));
    return foldersOf(show.id()).contains(folder)
        && (last == null ? trusted : last.whole != null || (last.failed && trusted));
  }

  /** Where the catalogue says, unless the show was copied from another storage under its name. */
  public String folderOf(ShowEntry show) {
    List<String> folders = foldersOf(show.id());
    return folders.contains(show.folder())
        ? show.folder()
        : folders.stream()
            .filter(
                folder ->
                    !storage.isBucket()
                        || reading(folder)
                            .map(Reading::whole)
                            .filter(it -> show.copies().contains(it.date()))
                            .isPresent())
            .findFirst()
            .orElse(show.folder());
  }

  /** Lists the storage, and returns all its names. */
  synchronized List<String> list() throws IOException {
    List<String> names = threads.call("", LISTING_WAIT_MS, () -> storage.names(""));
    Set<String> folders = Set.copyOf(StoredCopy.among(names));
    checked.keepOnly(folders);
    if (storage.isBucket()) {
      // Its shows count as whole, also once they are moved to a folder.
      folders.forEach(checked::adopt);
    }
    listed = StoredCopy.among(names).stream().collect(Collectors.groupingBy(StoredCopy::idOf));
    readings.keySet().stream().filter(folder -> !folders.contains(folder)).forEach(this::forget);
    return names;
  }

  /**
   * Lists the storage, and reads each copy that is not known to be whole and on sale, or may have
   * changed, and those of the shows that {@code again} accepts.
   */
  synchronized List<String> look(Predicate<ShowEntry> again) throws IOException {
    List<String> names = list();
    Predicate<String> isWanted = folder -> !isSettled(folder) || again.test(entryOf(folder));
    StoredCopy.among(names).stream()
        .filter(folder -> !underWay.containsKey(folder))
        .filter(folder -> !storage.isBucket() || isWanted.test(folder))
        .gather(Gatherers.mapConcurrent(AT_ONCE, folder -> read(folder, isWanted.test(folder))))
        .forEach(_ -> {});
    return names;
  }

  public void forget(String folder) {
    readings.remove(folder);
    requests.remove(folder);
    checks.forget(folder);
    parts.works(part(folder));
  }

  /** Why the catalogue would skip this folder's request. */
  Optional<String> obstacle(String folder) {
    return Optional.ofNullable(requests.get(folder)).flatMap(this::obstacle);
  }

  private Optional<String> obstacle(Offer request) {
    return catalogue().isOutdated(request)
        ? Optional.of(UnfinishedShow.OUTDATED)
        : Optional.of(UnfinishedShow.WAITS_FOR_H264).filter(_ -> catalogue().waitsForH264(request));
  }

  boolean isRequested(String folder) {
    return requests.containsKey(folder);
  }

  /**
   * Returns once the catalogue has every request that was read, but for those that have an {@link
   * #obstacle}, as all have during an upgrade. Throws status 503 if not.
   */
  void commitRequests() {
    // The second round is for twins that have waited for the first.
    for (int round = 0; round < 2 && !requests.isEmpty() && log.has(Format.NEWEST); round++) {
      requests.values().removeIf(it -> catalogue().listing(it.copy().id()).knows(it.copy().date()));
      List<Offer> due =
          requests.values().stream()
              .filter(it -> obstacle(it).isEmpty())
              .sorted(Comparator.comparing(it -> it.copy().date()))
              .toList();
      if (!due.isEmpty()) {
        propose(due);
      }
    }
  }

  private void propose(List<Offer> offers) {
    if (!isInformed()) {
      throw new HttpError(503, "this origin has not caught up with the control log");
    }
    try {
      offers.stream()
          .gather(Gatherers.windowFixed(CatalogueChange.BATCH))
          .map(
              batch -> new CatalogueChange.Requested(batch).proposeTo(log).join().orThrow().index())
          .max(Long::compare)
          .ifPresent(index -> log.await(index).join());
    } catch (LogUnavailableException | CompletionException e) {
      throw new HttpError(503, "a new show cannot be published: " + Causes.describe(e));
    }
  }

  private ShowEntry entryOf(String folder) {
    return catalogue().listing(StoredCopy.idOf(folder));
  }

  /** A bucket has one copy of a show, which the catalogue describes, so that is not even read. */
  private boolean isSettled(String folder) {
    ShowEntry show = entryOf(folder);
    return show.sellable()
        && reading(folder)
            .map(last -> last.whole != null && !last.failed)
            .orElse(storage.isBucket() && !show.copies().isEmpty() && folder.equals(show.folder()));
  }

  /** A read that outlasts the wait still counts when it ends. */
  private String read(String folder, boolean evenIfUnchanged) {
    Reading last = readings.getOrDefault(folder, Reading.notWhole("", null, null));
    try {
      threads.call(
          StoredCopy.idOf(folder),
          () -> {
            underWay.put(folder, Reading.notWhole(last.title, last.date, null));
            try {
              return evenIfUnchanged || checks.isDue(folder) ? keep(folder, readNow(folder)) : last;
            } finally {
              underWay.remove(folder);
            }
          });
    } catch (IOException | HttpError e) {
      Reading soFar = underWay.getOrDefault(folder, Reading.notWhole(last.title, last.date, null));
      String why = Objects.requireNonNullElse(soFar.damage, Causes.describe(e));
      readings.compute(
          folder,
          (_, now) ->
              now != null && !now.equals(last)
                  ? now
                  : warned(folder, new Reading(soFar.title, soFar.date, last.whole, why, true)));
    }
    return folder;
  }

  private Reading keep(String folder, Reading reading) {
    if (reading.whole == null) {
      checked.remove(folder);
      requests.remove(folder);
    }
    readings.compute(folder, (_, _) -> warned(folder, reading));

    return reading;
  }

  private Reading warned(String folder, Reading reading) {
    if (reading.damage == null) {
      parts.works(part(folder));
    } else {
      parts.fails(
          part(folder),
          (reading.failed || reading.whole != null ? "" : "it is damaged, and is not listed: ")
              + reading.damage);
    }
    return reading;
  }

  private Reading readNow(String folder) throws IOException {
    StoredCopy copy = new StoredCopy(storage, folder);
    ShowEntry show = entryOf(folder);
    Optional<CopyLabel> label = copy.label();
    Instant date = label.map(CopyLabel::date).orElse(null);
    if (show.unpublished() && copy.isWithdrawn(show)) {
      return Reading.WITHDRAWN;
    }
    // While a show is not on sale, its publisher may still be at work.
    String lack = show.sellable() ? "it lacks files, or parts of them" : null;
    try {
      Manifest manifest = copy.manifest();
      if (date == null) {
        return Reading.notWhole(manifest.title(), null, "its time of publishing cannot be read");
      }
      underWay.put(folder, Reading.notWhole(manifest.title(), date, UnfinishedShow.BEING_CHECKED));
      // The wait for this read may have ended already, with another cause.
      readings.computeIfPresent(
          folder,
          (_, now) ->
              now.failed && !checked.contains(folder)
                  ? new Reading(
                      manifest.title(), date, now.whole, UnfinishedShow.BEING_CHECKED, true)
                  : now);
      FolderChecks.Verdict verdict = checks.check(folder);
      if (verdict == FolderChecks.Verdict.UNFIT) {
        return Reading.notWhole(manifest.title(), date, lack);
      }
      Copy whole = copy.describe(manifest, date);
      if (label.orElseThrow().requested() && !show.knows(date)) {
        requests.put(
            folder,
            new Offer(
                whole,
                Math.max(label.orElseThrow().follows(), ShowEntry.serialIn(folder)),
                whole.recipe() == null ? null : copy.premise(date).orElse(null)));
      } else {
        requests.remove(folder);
      }
      String flaw = verdict == FolderChecks.Verdict.WHOLE ? null : UnfinishedShow.LACKS_SHARP_TILES;
      return new Reading(manifest.title(), date, whole, flaw, false);
    } catch (NoSuchFileException unfinished) {
      return Reading.notWhole(copy.title(), date, lack);
    } catch (BadInputException e) {
      return Reading.notWhole(copy.title(), date, Causes.describe(e));
    }
  }

  private static String part(String folder) {
    return "show " + folder;
  }
}
