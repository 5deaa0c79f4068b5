package com.lumendome.origin;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Manifest;
import com.lumendome.node.Causes;
import com.lumendome.node.FailingParts;
import com.lumendome.node.MachineLoop;
import com.lumendome.node.catalogue.CatalogueChange;
import com.lumendome.node.catalogue.CatalogueChange.Copy;
import com.lumendome.node.catalogue.CatalogueChange.Offer;
import com.lumendome.node.catalogue.ShowCatalogue;
import com.lumendome.node.catalogue.ShowEntry;
import com.lumendome.node.control.ControlLog;
import com.lumendome.node.control.LogUnavailableException;
import com.lumendome.node.http.HttpError;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one origin has found in its storage. It offers the catalogue each whole copy that is new to
 * it, and remembers a copy whose files hang as it last was. Any thread may use it.
 */
final class StoredShows {
  /** At 25 ms each, 5,000 new shows are read in 2 s. */
  private static final int AT_ONCE = 128;

  private static final long OVERDUE_US = 1_000_000;

  /** Storage that is merely slow has answered by then. */
  static final int LISTING_WAIT_MS = 8_000;

  /**
   * The last look at a folder.
   *
   * @param whole absent if the copy is missing, unfinished, damaged or unreadable
   * @param damage why it is damaged or unreadable
   * @param failed whether that is the storage's fault, and may pass
   */
  record Reading(@Nullable FoundCopy whole, String title, @Nullable String damage, boolean failed) {
    static Reading notWhole(String title, @Nullable String damage) {
      return new Reading(null, title, damage, false);
    }

    boolean isUnread() {
      return failed && whole == null;
    }
  }

  private final ShowStorage storage;
  private final WholeCopies wholeCopies;
  private final StorageThreads threads;
  private final ControlLog log;
  private final BooleanSupplier informed;
  private final FailingParts parts;
  private final Map<String, Reading> readings = new ConcurrentHashMap<>();

  /** Known before the rest of a reading, which may fail. Half a reading would pass for no copy. */
  private final Map<String, String> titles = new ConcurrentHashMap<>();

  /** A copy with a read that is overdue is not waited for again until that read ends. */
  private final Map<String, Long> readingSinceUs = new ConcurrentHashMap<>();

  /** The folders of the last listing, by their show's id. */
  private volatile Map<String, List<String>> listed = Map.of();

  // Guarded by this. Listings and reads overlap, and the one that began last has the last word.
  private long looks;
  private long listedByLook;
  private final Map<String, Long> readByLook = new HashMap<>();

  private final AtomicLong forgettings = new AtomicLong();

  /** {@code informed} says whether the log holds what was unpublished before this origin began. */
  StoredShows(
      ShowStorage storage,
      Path ownFolder,
      StorageThreads threads,
      ControlLog log,
      BooleanSupplier informed,
      FailingParts parts) {
    this.storage = storage;
    wholeCopies = new WholeCopies(storage, ownFolder);
    this.threads = threads;
    this.log = log;
    this.informed = informed;
    this.parts = parts;
  }

  ShowCatalogue catalogue() {
    return log.part(ShowCatalogue.KIND);
  }

  /** Whether the catalogue may be acted on. */
  boolean isInformed() {
    return informed.getAsBoolean();
  }

  Map<String, List<String>> listed() {
    return listed;
  }

  Optional<Reading> reading(String folder) {
    return Optional.ofNullable(readings.get(folder));
  }

  /** The folders of which the storage has not let it see a whole copy. */
  List<String> unread() {
    return readings.entrySet().stream()
        .filter(read -> read.getValue().isUnread())
        .map(Map.Entry::getKey)
        .toList();
  }

  boolean isWhole(String folder) {
    return reading(folder).map(Reading::whole).isPresent();
  }

  /** Where the catalogue says, unless the show was copied from another storage under its name. */
  String folderOf(ShowEntry show) {
    List<String> folders = listed.getOrDefault(show.id(), List.of());
    return folders.contains(show.folder())
        ? show.folder()
        : folders.stream()
            .filter(folder -> !storage.isBucket() || holdsOneOf(folder, show.copies()))
            .findFirst()
            .orElse(show.folder());
  }

  boolean holdsOneOf(String folder, List<Instant> dates) {
    return reading(folder)
        .map(Reading::whole)
        .filter(whole -> dates.contains(whole.copy().date()))
        .isPresent();
  }

  /** Has each copy read again before it is next sold. One that is {@link #unread} stays so. */
  void forgetReadings() {
    forgettings.incrementAndGet();
    readings.values().removeIf(reading -> !reading.isUnread());
    titles.clear();
  }

  /** For an answer that reads copies and then goes by them, which must not be forgotten between. */
  <T> T withoutForgetting(Supplier<T> answer) {
    long before = forgettings.get();
    T given = answer.get();
    return forgettings.get() == before ? given : answer.get();
  }

  /** Lists the storage and reads what is new, which in a bucket the catalogue tells. */
  List<String> scan() throws IOException {
    return scan(() -> {});
  }

  /** {@code titlesKnown} runs once a sale can tell what a title means, before the other reads. */
  List<String> scan(Runnable titlesKnown) throws IOException {
    long look = nextLook();
    List<String> names = threads.call("", LISTING_WAIT_MS, () -> storage.names(""));
    List<String> folders = StoredCopy.among(names);
    keepListing(folders, look);
    Map<Boolean, List<String>> onSale =
        folders.stream()
            .filter(this::mayBeNews)
            .collect(
                Collectors.partitioningBy(
                    folder -> catalogue().listing(StoredCopy.idOf(folder)).sellable()));
    read(onSale.getOrDefault(false, List.of()));
    titlesKnown.run();
    read(onSale.getOrDefault(true, List.of()));
    return names;
  }

  private synchronized long nextLook() {
    return ++looks;
  }

  private synchronized void keepListing(List<String> folders, long look) {
    if (look > listedByLook) {
      listedByLook = look;
      listed = folders.stream().collect(Collectors.groupingBy(StoredCopy::idOf));
      List.copyOf(readByLook.keySet()).stream()
          .filter(folder -> isGoneSince(folder, readByLook.getOrDefault(folder, 0L)))
          .forEach(this::forget);
    }
  }

  private synchronized Reading keepReading(String folder, Reading reading, long look) {
    if (look >= readByLook.getOrDefault(folder, 0L) && !isGoneSince(folder, look)) {
      readByLook.put(folder, look);
      readings.put(folder, reading);
      if (reading.damage == null) {
        parts.works(part(folder));
      } else {
        parts.fails(
            part(folder),
            (reading.failed ? "" : "it is damaged, and is not listed: ") + reading.damage);
      }
    }
    return reading;
  }

  private boolean isGoneSince(String folder, long look) {
    return listedByLook > look
        && !listed.getOrDefault(StoredCopy.idOf(folder), List.of()).contains(folder);
  }

  synchronized void forget(String folder) {
    readByLook.remove(folder);
    readings.remove(folder);
    titles.remove(folder);
    parts.works(part(folder));
  }

  Map<String, Reading> read(Collection<String> folders) {
    return folders.stream()
        .distinct()
        .gather(Gatherers.mapConcurrent(AT_ONCE, (String at) -> Map.entry(at, read(at))))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
  }

  Reading read(String folder) {
    long look = nextLook();
    return keepReading(folder, look(folder, look), look);
  }

  /** Whether a whole copy is kept from the catalogue, since it would lock devices out. */
  boolean waitsForH264(Reading reading) {
    return reading.whole != null && reading.whole.waitsForH264(catalogue());
  }

  /**
   * Returns once the catalogue knows every whole copy that was read, but for those that {@link
   * #waitsForH264 wait}. Throws status 503 if not.
   */
  void offer() {
    FoundCopy.offerNews(
        () -> readings.values().stream().flatMap(reading -> Stream.ofNullable(reading.whole)),
        this::catalogue,
        this::propose);
  }

  private void propose(List<Offer> offers) {
    if (!isInformed()) {
      throw new HttpError(503, "this origin has not caught up with the control log");
    }
    try {
      offers.stream()
          .gather(Gatherers.windowFixed(CatalogueChange.BATCH))
          .map(batch -> new CatalogueChange.Found(batch).proposeTo(log).join().orThrow().index())
          .max(Long::compare)
          .ifPresent(index -> log.await(index).join());
    } catch (LogUnavailableException | CompletionException e) {
      throw new HttpError(503, "a new show cannot be published: " + Causes.describe(e));
    }
  }

  private boolean mayBeNews(String folder) {
    ShowEntry show = catalogue().listing(StoredCopy.idOf(folder));
    if (show.unpublished()) {
      return true;
    }
    return reading(folder)
        .map(last -> last.whole == null || last.failed || waitsForH264(last))
        .orElse(!storage.isBucket() || show.copies().isEmpty() || !folder.equals(show.folder()));
  }

  private Reading look(String folder, long look) {
    Long sinceUs = readingSinceUs.get(folder);
    if (sinceUs != null && MachineLoop.nowUs() - sinceUs >= OVERDUE_US) {
      return failed(folder, "an earlier read of it has not ended");
    }
    try {
      return threads.call(
          StoredCopy.idOf(folder),
          // Kept here too, so that a read which outlasts the wait still counts.
          () -> keepReading(folder, readNow(folder), look));
    } catch (IOException | HttpError e) {
      return failed(folder, Causes.describe(e));
    }
  }

  private Reading failed(String folder, String why) {
    Optional<Reading> last = reading(folder);
    String title = titles.getOrDefault(folder, last.map(Reading::title).orElse(""));
    String damage = wholeCopies.isBeingChecked(folder) ? UnfinishedShow.BEING_CHECKED : why;
    return new Reading(last.map(Reading::whole).orElse(null), title, damage, true);
  }

  private Reading readNow(String folder) throws IOException {
    StoredCopy copy = new StoredCopy(storage, folder);
    readingSinceUs.putIfAbsent(folder, MachineLoop.nowUs());
    try {
      Manifest manifest = copy.manifest();
      titles.put(folder, manifest.title());
      Optional<Instant> date = copy.date();
      if (date.isEmpty()) {
        return Reading.notWhole(manifest.title(), "its time of publishing cannot be read");
      }
      Copy found = copy.describe(manifest, date.get());
      ShowEntry show = catalogue().listing(found.id());
      boolean isNew = !show.sellable() && !show.knows(found.date());
      boolean isWithdrawn = show.unpublished() && show.withdrawn().contains(found.date());
      boolean onSale = show.sellable() && show.knows(found.date());
      if (!isWithdrawn && !wholeCopies.check(folder, manifest.segments(), onSale)) {
        return Reading.notWhole(manifest.title(), null);
      }
      long follows = isNew && show.unpublished() ? follows(copy, show) : 0;
      return new Reading(
          FoundCopy.of(copy, new Offer(found, follows), show), manifest.title(), null, false);
    } catch (NoSuchFileException unfinished) {
      return Reading.notWhole(copy.workingTitle(), null);
    } catch (BadInputException e) {
      return Reading.notWhole("", Causes.describe(e));
    } finally {
      readingSinceUs.remove(folder);
    }
  }

  /** Version 0.5.0 also left its mark beside a copy whose stamp it could not place after it. */
  private long follows(StoredCopy copy, ShowEntry show) throws IOException {
    if (storage.isBucket()) {
      return ShowEntry.serialIn(copy.folder());
    }
    long mark = new UnpublishMarks(storage).latest(show.id());
    return copy.stamp().orElse(mark) >= mark ? mark : 0;
  }

  private static String part(String folder) {
    return "show " + folder;
  }
}
