package com.lumendome.edge.viewings.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.Causes;
import com.lumendome.host.Json;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.traces.MeasuredTime;
import java.io.IOException;
import java.nio.BufferUnderflowException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says which days' records have reached their age. Erasing is final, so it waits out a cluster file
 * that is half saved, and counts age in {@link MeasuredTime}, which no wall clock moves. One thread
 * calls it, about once a second.
 */
public final class Retention {
  public static final Duration MAX_AGE = Duration.ofDays(30);

  private static final int LOOKS = 60;
  private static final long SAVE_MS = 60_000;
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** For a date that was in use before the stores were heard. Its age counts from when they are. */
  private static final long UNMEASURED = Long.MAX_VALUE;

  private static final Logger LOG = LoggerFactory.getLogger(Retention.class);

  /**
   * The file's form.
   *
   * @param time in hex, and empty until the stores have been heard once
   * @param sum of the rest; null in an earlier version's file
   */
  record Saved(String time, Map<Long, Long> lastDatedMs, @Nullable String sum) {
    Saved {
      Json.requirePresent(time, lastDatedMs);
      if (sum != null && !sum.equals(sumOf(time, lastDatedMs))) {
        throw new BadInputException("its checksum does not match");
      }
    }

    static String sumOf(String time, Map<Long, Long> lastDatedMs) {
      return Digest.of((time + new TreeMap<>(lastDatedMs)).getBytes(UTF_8)).toString();
    }
  }

  private final AgreedClock clock;
  private final long boot;
  private final Path file;

  /** By days since 1970: the measured time after which no record was given that date. */
  private final Map<Long, Long> lastDatedMs = new HashMap<>();

  /** It stands until the stores have been heard, since they may have measured this site's stop. */
  private MeasuredTime time = new MeasuredTime(null);

  private String savedTime = "";
  private long savedMs;
  private boolean hasNewDay;
  private boolean hasRecords;
  private Duration setting = Duration.ZERO;
  private int looks;

  public Retention(AgreedClock clock, long boot, Path file) {
    this.clock = clock;
    this.boot = boot;
    this.file = file;
    load();
  }

  /** Ask the result about every day that has records, and then {@link #save}. */
  public Predicate<LocalDate> due(Duration keep) {
    looks = keep.equals(setting) ? Math.min(looks + 1, LOOKS) : 0;
    setting = keep;
    if (!clock.isAgreed()) {
      Long before = lastDatedMs.put(Math.floorDiv(clock.millis(), DAY_MS), UNMEASURED);
      hasNewDay |= !Objects.equals(before, UNMEASURED);
      return _ -> {
        hasRecords = true;
        return false;
      };
    }
    time.advance(clock.reading(boot));
    time.compare(clock.witnesses());
    long nowMs = time.nowMs();
    long wallMs = clock.millis();
    // Ahead by what a crash can keep from being saved.
    hasNewDay |= lastDatedMs.put(Math.floorDiv(wallMs, DAY_MS), nowMs + SAVE_MS) == null;
    lastDatedMs.replaceAll((_, atMs) -> atMs == UNMEASURED ? nowMs + SAVE_MS : atMs);
    lastDatedMs.values().removeIf(atMs -> nowMs - atMs > 2 * MAX_AGE.toMillis());
    return day -> {
      hasRecords = true;
      // Of a day that it has not seen pass, as before an upgrade, only the wall clock can tell.
      long sinceEndMs = Math.max(0, wallMs - (day.toEpochDay() + 1) * DAY_MS);
      long datedMs = lastDatedMs.computeIfAbsent(day.toEpochDay(), _ -> nowMs - sinceEndMs);
      return looks == LOOKS && nowMs - datedMs >= keep.toMillis();
    };
  }

  /** Writes once a minute and on a new day, and not before the site has had a record. */
  public void save() throws IOException {
    if (hasRecords && (hasNewDay || (time.isKnown() && time.nowMs() - SAVE_MS >= savedMs))) {
      savedTime = time.isKnown() ? HexFormat.of().formatHex(time.save()) : savedTime;
      AtomicFiles.writePrivate(
          file, Json.write(new Saved(savedTime, lastDatedMs, Saved.sumOf(savedTime, lastDatedMs))));
      savedMs = time.nowMs();
      hasNewDay = false;
    }
  }

  private void load() {
    try {
      if (Files.exists(file)) {
        Saved saved = Json.read(Files.readAllBytes(file), Saved.class);
        time =
            new MeasuredTime(saved.time().isEmpty() ? null : HexFormat.of().parseHex(saved.time()));
        savedTime = saved.time();
        lastDatedMs.putAll(saved.lastDatedMs());
      }
    } catch (IOException
        | BadInputException
        | IllegalArgumentException
        | BufferUnderflowException e) {
      LOG.warn("{} is damaged, so the records' dates give their age: {}", file, Causes.describe(e));
    }
  }
}
