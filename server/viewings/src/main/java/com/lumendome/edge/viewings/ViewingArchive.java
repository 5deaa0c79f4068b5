package com.lumendome.edge.viewings;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.edge.viewings.archive.AgreedClock;
import com.lumendome.edge.viewings.archive.Ending;
import com.lumendome.edge.viewings.archive.ViewingFiles;
import com.lumendome.edge.viewings.archive.ViewingQuery;
import com.lumendome.edge.viewings.archive.ViewingRecord;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.Digest;
import com.lumendome.state.erasures.Ban;
import com.lumendome.state.erasures.Erasures;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * Saves the records of viewings, keeps them within their bounds, and carries out deletes. Ended
 * viewings are added to the files. Those under way are saved apart, and the next start ends them.
 */
public final class ViewingArchive {
  /** About 600,000 records: ten days of a full site whose viewers each stay 45 minutes. */
  public static final long MAX_BYTES = 256L << 20;

  /** With a player's 10 s between reports, this is what a crash may take from a record. */
  private static final int ROUNDS_A_SAVE = 5;

  /** So many are written at once, which keeps files near their size after an outage. */
  private static final int BATCH = 1_000;

  /** About 60 MB, and two days of a full site. */
  private static final int MAX_UNWRITTEN = 131_072;

  private final Viewings viewings;
  private final ViewingFiles files;
  private final Supplier<Erasures> deletes;

  /**
   * Has the fingerprint of the bans that were carried out, so a restart need not read the records.
   */
  private final Path erasedFile;

  /** Releases up to 0.6.1 listed here what the stores had told them. It no longer changes. */
  private final Path oldListFile;

  /** Ended, and not yet on the disk. Guarded by this, as are the next two. */
  private final List<ViewingRecord> unwritten = new ArrayList<>();

  private volatile boolean recovered;
  private int roundsToSave;

  /** The file of open viewings is written whole, so goodbyes rewrite it at most once a round. */
  private boolean savedForGoodbye;

  private final AtomicBoolean savingSoon = new AtomicBoolean();
  private final AtomicBoolean unsavedGoodbye = new AtomicBoolean();

  private volatile Set<String> oldList = Set.of();
  private volatile long erased;
  private boolean erasedIsSaved = true;

  /** The files that have yet to be searched for the bans of the fingerprint {@link #erasing}. */
  private Queue<Path> toErase = new ArrayDeque<>();

  private long erasing;

  public ViewingArchive(Viewings viewings, Path folder, long maxBytes, Supplier<Erasures> deletes) {
    this.viewings = viewings;
    this.files = new ViewingFiles(folder, maxBytes);
    this.deletes = deletes;
    erasedFile = folder.resolve("erased-bans");
    oldListFile = folder.resolve("erased");
  }

  /**
   * One thread calls it, about once a second. Trimming comes first, to free a full disk. A day goes
   * once both its date and {@code aged} say so.
   */
  public void keepUp(AgreedClock clock, Duration keep, Predicate<LocalDate> aged)
      throws IOException {
    Instant now = clock.instant();
    hold(viewings::takeEnded);
    recover();
    try {
      // What is deleted cannot come back, so one machine's clock is not enough for it.
      LocalDate firstDay = dayOf(clock.isAgreed() ? now.minus(keep) : Instant.EPOCH);
      files.trim(aged.and(firstDay::isAfter));
      eraseSome();
    } finally {
      save();
    }
  }

  /**
   * Notes an ending that a crash must not turn into a disconnection. Any thread may call it.
   *
   * @return whether the caller should now have {@link #saveEndings} called
   */
  public boolean noteEnd(Ending ending) {
    return switch (ending) {
      case DISCONNECTED, MOVED -> false;
      case FINISHED, LEFT -> !savingSoon.getAndSet(true);
      default -> !unsavedGoodbye.getAndSet(true) && !savingSoon.getAndSet(true);
    };
  }

  /** Between rounds, on their thread. */
  public synchronized void saveEndings() throws IOException {
    savingSoon.set(false);
    hold(viewings::takeEnded);
    recover();
    appendUnwritten();
    if (unsavedGoodbye.get() && !savedForGoodbye) {
      savedForGoodbye = true;
      saveOpen();
    }
  }

  public synchronized void finish() throws IOException {
    hold(viewings::takeAll);
    recover();
    roundsToSave = 0;
    save();
  }

  /** Whether a delete has yet to be carried out on the disk. */
  public boolean isErasing() {
    return deletes.get().fingerprint() != erased;
  }

  /** What an earlier release had this site erase. */
  public List<String> oldDeletes() throws IOException {
    recover();
    return List.copyOf(oldList);
  }

  /** A viewing may come twice, if it ends meanwhile. A deleted viewer's never come. */
  public void find(ViewingQuery query, OutputStream out) throws IOException {
    List<ViewingRecord> inMemory;
    synchronized (this) {
      recover();
      inMemory = Stream.concat(unwritten.stream(), viewings.records().stream()).toList();
    }
    for (Path file : files.list()) {
      answer(query, files.read(file, query), out);
    }
    answer(query, inMemory.stream(), out);
  }

  private void answer(ViewingQuery query, Stream<ViewingRecord> records, OutputStream out)
      throws IOException {
    Iterator<List<ViewingRecord>> batches =
        records
            .map(it -> it.titled(viewings::title))
            .filter(query::matches)
            .gather(Gatherers.windowFixed(BATCH))
            .iterator();
    while (batches.hasNext()) {
      out.write(ViewingFiles.lines(kept(batches.next())));
    }
  }

  private synchronized void hold(Supplier<List<ViewingRecord>> ended) {
    for (ViewingRecord record : ended.get()) {
      if (unwritten.size() < MAX_UNWRITTEN) {
        unwritten.add(record);
      } else {
        viewings.dropped();
      }
    }
  }

  /** Reads what the last process left, once. */
  private synchronized void recover() throws IOException {
    if (!recovered) {
      if (Files.exists(oldListFile)) {
        oldList =
            new String(Files.readAllBytes(oldListFile), UTF_8).lines().collect(Collectors.toSet());
      }
      String note =
          Files.exists(erasedFile) ? new String(Files.readAllBytes(erasedFile), UTF_8) : "";
      erased = note.matches("[0-9a-f]{16}") ? HexFormat.fromHexDigitsToLong(note) : 0;
      files.dropDrafts();
      files.readOpen().forEach(record -> unwritten.add(record.cutShort()));
      recovered = true;
    }
  }

  /** A record leaves the file of open viewings only after it has reached another. */
  private synchronized void save() throws IOException {
    appendUnwritten();
    savedForGoodbye = false;
    if (--roundsToSave <= 0 || unsavedGoodbye.get()) {
      saveOpen();
    }
  }

  private void saveOpen() throws IOException {
    unsavedGoodbye.set(false);
    files.replaceOpen(kept(viewings.records()));
    roundsToSave = ROUNDS_A_SAVE;
  }

  /** Each goes under its own date, since the clock may have been set since it was dated. */
  private void appendUnwritten() throws IOException {
    unwritten.sort(Comparator.comparing((ViewingRecord it) -> dayOf(it)));
    while (!unwritten.isEmpty()) {
      LocalDate day = dayOf(unwritten.getFirst());
      List<ViewingRecord> batch =
          unwritten.stream().limit(BATCH).takeWhile(it -> dayOf(it).equals(day)).toList();
      List<ViewingRecord> records = kept(batch);
      if (!records.isEmpty()) {
        files.append(records, day);
      }
      unwritten.subList(0, batch.size()).clear();
    }
  }

  /**
   * Carries out deletes in about one file, so that no save waits for more. Call it between rounds,
   * on their thread, for as long as {@link #isErasing}.
   */
  public void eraseSome() throws IOException {
    Erasures latest = deletes.get();
    if (toErase.isEmpty() && latest.fingerprint() != erased) {
      erasing = latest.fingerprint();
      toErase = files.toErase();
    } else if (toErase.isEmpty()) {
      erasing = erased;
    }
    files.eraseSome(toErase, record -> isDeleted(record, latest));
    if (toErase.isEmpty() && erasing != erased) {
      erased = erasing;
      erasedIsSaved = false;
    }
    if (!erasedIsSaved) {
      AtomicFiles.writePrivate(erasedFile, HexFormat.of().toHexDigits(erased).getBytes(UTF_8));
      erasedIsSaved = true;
    }
  }

  private List<ViewingRecord> kept(List<ViewingRecord> records) {
    Erasures latest = deletes.get();
    return records.stream().filter(it -> !isDeleted(it, latest)).toList();
  }

  private boolean isDeleted(ViewingRecord record, Erasures latest) {
    return Stream.concat(Stream.of(record.cid()), Stream.ofNullable(record.sold()))
        .flatMap(show -> Ban.covering(record.viewer(), Digest.parse(show)).stream())
        .anyMatch(ban -> latest.has(ban) || (!oldList.isEmpty() && oldList.contains(ban.key())));
  }

  private static LocalDate dayOf(ViewingRecord record) {
    return dayOf(Instant.ofEpochMilli(record.ts()));
  }

  private static LocalDate dayOf(Instant time) {
    return LocalDate.ofInstant(time, ZoneOffset.UTC);
  }
}
