package com.lumendome.edge.server.shows;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.Causes;
import com.lumendome.node.files.AtomicFiles;
import com.lumendome.node.http.Json;
import com.lumendome.node.placement.WarmOrder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which shows have been warmed here, in a small file so that a restart forgets none. Any thread may
 * use it.
 */
public final class WarmedShows {
  /** The catalogue, and more than a disk holds. */
  private static final int MOST = 200;

  private static final Logger LOG = LoggerFactory.getLogger(WarmedShows.class);

  /**
   * One finished warming.
   *
   * @param bytes what the show then took on disk
   * @param whole true if that was all of it. Version 0.4.0 did not check
   * @param orderedMs when its order came into force. Versions up to 0.6.0 did not note that
   * @param hasRoom true if every plan since it was last whole has kept it
   */
  record Warmed(
      String id,
      String title,
      long bytes,
      Instant at,
      @Nullable Boolean whole,
      @Nullable Long orderedMs,
      @Nullable Boolean hasRoom) {
    Warmed {
      Json.requirePresent(id, title, at);
      Digest.parse(id);
    }

    /** A refill does not make a show newer than it was. */
    static Warmed after(
        @Nullable Warmed before, WarmOrder order, String title, long bytes, Instant now) {
      return before != null && before.fulfils(order)
          ? new Warmed(order.show(), title, bytes, before.at, true, before.sinceMs(), true)
          : new Warmed(order.show(), title, bytes, now, true, order.sinceMs(), true);
    }

    Warmed withRoom(boolean has) {
      return new Warmed(id, title, bytes, at, whole, orderedMs, has);
    }

    long sinceMs() {
      return orderedMs != null ? orderedMs : at.toEpochMilli();
    }

    boolean fulfils(WarmOrder order) {
      return sinceMs() >= order.sinceMs();
    }
  }

  private final Path file;
  private @Nullable List<Warmed> oldestFirst;

  /** Does not touch the disk, which may hang. */
  public WarmedShows(Path file) {
    this.file = file;
  }

  synchronized List<Warmed> all() {
    if (oldestFirst == null) {
      try {
        oldestFirst =
            Stream.of(Json.read(Files.readAllBytes(file), Warmed[].class))
                .filter(Objects::nonNull)
                .toList();
      } catch (IOException | BadInputException e) {
        LOG.debug("{} counts as empty", file, e);
        oldestFirst = List.of();
      }
    }
    return oldestFirst;
  }

  Optional<Warmed> find(String id) {
    return all().stream().filter(it -> it.id.equals(id)).findFirst();
  }

  synchronized void add(Warmed latest) {
    List<Warmed> all = new ArrayList<>(all());
    all.removeIf(earlier -> earlier.id.equals(latest.id));
    all.add(latest);
    save(List.copyOf(all.subList(Math.max(0, all.size() - MOST), all.size())));
  }

  /** These shows have their room, and no others. */
  synchronized void noteRoomOf(List<String> ids) {
    save(all().stream().map(it -> it.withRoom(ids.contains(it.id))).toList());
  }

  private void save(List<Warmed> next) {
    if (next.equals(oldestFirst)) {
      return;
    }
    oldestFirst = next;
    try {
      AtomicFiles.write(file, Json.write(oldestFirst));
    } catch (IOException e) {
      LOG.warn("a restart will forget which shows are warm: {}", Causes.describe(e));
    }
  }
}
