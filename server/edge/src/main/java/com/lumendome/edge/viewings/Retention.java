package com.lumendome.edge.viewings;

import com.lumendome.media.BadInputException;
import com.lumendome.node.files.AtomicFiles;
import com.lumendome.node.http.Json;
import com.lumendome.traces.MeasuredTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Says which days' records have reached their age. Erasing is final, so it waits out a cluster file
 * that is half saved, and counts age in {@link MeasuredTime}, which no wall clock moves. One thread
 * calls it, about once a second.
 */
final class Retention {
  private static final int LOOKS = 60;
  private static final long SAVE_MS = 60_000;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** The file's form. The time is in hex. */
  record Saved(String time, Map<Long, Long> lastDatedMs) {
    Saved {
      Json.requirePresent(time, lastDatedMs);
    }
  }

  private final AgreedClock clock;
  private final long boot;
  private final Path file;

  /** By days since 1970: the measured time after which no record was given that date. */
  private final Map<Long, Long> lastDatedMs = new HashMap<>();

  /** Null until the stores have been heard, since they may have measured this site's stop. */
  private @Nullable MeasuredTime time;

  private long savedMs = Long.MIN_VALUE;
  private boolean hasRecords;
  private Duration setting = Duration.ZERO;
  private int looks;

  Retention(AgreedClock clock, long boot, Path file) {
    this.clock = clock;
    this.boot = boot;
    this.file = file;
  }

  /** Ask the result about every day that has records, and then {@link #save}. */
  Predicate<LocalDate> due(Duration keep) throws IOException {
    looks = keep.equals(setting) ? Math.min(looks + 1, LOOKS) : 0;
    setting = keep;
    if (!clock.isAgreed()) {
      return _ -> false;
    }
    if (time == null) {
      time = load();
    }
    time.advance(clock.reading(boot));
    time.compare(clock.witnesses());
    long nowMs = time.nowMs();
    long wallMs = clock.millis();
    // Ahead by what a crash can keep from being saved.
    if (lastDatedMs.put(Math.floorDiv(wallMs, DAY_MS), nowMs + SAVE_MS) == null) {
      savedMs = Long.MIN_VALUE;
    }
    lastDatedMs.values().removeIf(atMs -> nowMs - atMs > 2 * ViewingArchive.MAX_AGE.toMillis());
    return day -> {
      hasRecords = true;
      // Of a day that it has not seen pass, as before an upgrade, only the wall clock can tell.
      long sinceEndMs = Math.max(0, wallMs - (day.toEpochDay() + 1) * DAY_MS);
      long datedMs = lastDatedMs.computeIfAbsent(day.toEpochDay(), _ -> nowMs - sinceEndMs);
      return looks == LOOKS && nowMs - datedMs >= keep.toMillis();
    };
  }

  /** Writes once a minute and on a new day, and not before the site has had a record. */
  void save() throws IOException {
    if (time != null && hasRecords && time.nowMs() - SAVE_MS >= savedMs) {
      AtomicFiles.writePrivate(
          file, Json.write(new Saved(HexFormat.of().formatHex(time.save()), lastDatedMs)));
      savedMs = time.nowMs();
    }
  }

  private MeasuredTime load() throws IOException {
    try {
      Saved saved = Json.read(Files.readAllBytes(file), Saved.class);
      lastDatedMs.putAll(saved.lastDatedMs());
      return new MeasuredTime(HexFormat.of().parseHex(saved.time()));
    } catch (NoSuchFileException | BadInputException none) {
      return new MeasuredTime(null);
    }
  }
}
