package com.lumendome.state.catalogue;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.lumendome.control.ControlPart;
import com.lumendome.control.ControlView;
import com.lumendome.control.DenialHolder;
import com.lumendome.control.Format;
import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.Proposer;
import com.lumendome.control.StateImage;
import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The schedule, as a part of the control state. A showing never changes, since its tickets hold its
 * times. It can only be cancelled, which ends them.
 */
public final class Showings implements ControlPart, DenialHolder {
  public static final PartKind<Showings> KIND = new PartKind<>("showings", Showings::new);

  /** At this many, a new one takes the place of the earliest if that is over, or is refused. */
  static final int MAX = 50_000;

  /** The rest of the places are the operator's, since the storefront cannot cancel a showing. */
  public static final int MAX_PRIVATE = 45_000;

  /** By then the last viewing of the longest show has ended, with tickets of the longest life. */
  static final Duration OVER_AFTER = Duration.ofDays(10);

  /**
   * It schedules one or cancels one, at that time on the proposer's clock.
   *
   * @param ifScheduledAt for a cancel that is handed back, which spares a later showing of the name
   */
  record Change(
      @Nullable Showing schedule,
      @Nullable String cancel,
      long nowMs,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long ifScheduledAt) {}

  private static final Comparator<Showing> BY_START =
      Comparator.comparingLong(Showing::startMs).thenComparing(Showing::name);

  private final Map<String, Showing> byName = new ConcurrentHashMap<>();
  private final Map<String, Long> scheduledAt = new ConcurrentHashMap<>();
  private final NavigableSet<Showing> all = new TreeSet<>(BY_START);
  private final NavigableSet<Showing> listed = new ConcurrentSkipListSet<>(BY_START);
  private final NavigableSet<Showing> unlisted = new ConcurrentSkipListSet<>(BY_START);

  private final ControlView state;

  Showings(ControlView state) {
    this.state = state;
  }

  public static CompletableFuture<Outcome> schedule(Proposer log, Showing showing, Instant now) {
    return log.propose(KIND, Json.write(new Change(showing, null, now.toEpochMilli(), null)));
  }

  public static CompletableFuture<Outcome> cancel(Proposer log, String name) {
    return log.propose(KIND, Json.write(new Change(null, name, 0, null)));
  }

  public Optional<Showing> named(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  /** The log's index at its scheduling. An earlier ticket was for a cancelled one of its name. */
  public long indexOf(Showing showing) {
    return scheduledAt.getOrDefault(showing.name(), 0L);
  }

  /** Those that are not private, the earliest first. Sites fetch their shows beforehand. */
  public List<Showing> toPlace() {
    return List.copyOf(listed);
  }

  /** Those that have started by then, private ones too. */
  public Stream<Showing> begunBy(Instant now) {
    return byName.values().stream().filter(it -> !it.start().isAfter(now));
  }

  /** For a proposer to check, since a stored change must do what it did. */
  public boolean hasRoomForPrivate(Instant now) {
    int needed = Math.max(0, unlisted.size() + 1 - MAX_PRIVATE);
    return unlisted.stream().limit(needed).allMatch(it -> isOver(it, now.toEpochMilli()));
  }

  private static boolean isOver(Showing showing, long nowMs) {
    return showing.startMs() <= nowMs - OVER_AFTER.toMillis();
  }

  @Override
  public byte[] apply(long index, byte[] bytes) {
    Change change = Json.read(bytes, Change.class);
    if (change.schedule != null) {
      admit(change.schedule, index, change.nowMs);
    } else if (change.ifScheduledAt != null) {
      named(String.valueOf(change.cancel))
          .filter(showing -> indexOf(showing) == change.ifScheduledAt)
          .ifPresent(this::remove);
    } else {
      String name = String.valueOf(change.cancel);
      remove(
          named(name)
              .orElseThrow(() -> new BadInputException("there is no showing '" + name + "'")));
    }
    return new byte[0];
  }

  /** What both copies once had and this one lacks, it has cancelled. */
  @Override
  public List<Lost> missingFrom(ControlView log, long sharedUpTo) {
    Showings present = log.part(KIND);
    List<Lost> lost = new ArrayList<>();
    for (Showing showing : present.all) {
      long index = present.indexOf(showing);
      if (index <= sharedUpTo && indexOf(showing) != index) {
        lost.add(new Repeat(Json.write(new Change(null, showing.name(), 0, index))));
      }
    }
    for (Showing showing : listed) {
      if (indexOf(showing) > sharedUpTo && present.named(showing.name()).isEmpty()) {
        lost.add(
            new Ask(
                "the showing '%s' was scheduled for %s. Schedule it again with 'lumen showing schedule', and give its viewers new tickets"
                    .formatted(showing.name(), showing.start())));
      }
    }
    return lost;
  }

  @Override
  public void save(DataOutput out) throws IOException {
    out.writeInt(all.size());
    Showing[] showings = all.toArray(Showing[]::new);
    long[] indexes = Stream.of(showings).mapToLong(this::indexOf).toArray();
    StateImage.writeLater(
        out,
        later -> {
          for (int i = 0; i < showings.length; i++) {
            later.writeUTF(Json.MAPPER.writeValueAsString(showings[i]));
            later.writeLong(indexes[i]);
          }
        });
  }

  @Override
  public void load(DataInput in) throws IOException {
    for (int left = in.readInt(); left > 0; left--) {
      add(Json.read(in.readUTF().getBytes(UTF_8), Showing.class), in.readLong());
    }
  }

  /** To repeat a request changes nothing, through whichever origin it comes. */
  private void admit(Showing showing, long index, long nowMs) {
    if (state.has(Format.OF_0_7)
        && !showing.unlisted()
        && state.part(ShowCatalogue.KIND).listing(showing.show()).unpublished()) {
      throw new BadInputException(
          "nothing was scheduled, since the show has just been unpublished");
    }
    Showing same = byName.get(showing.name());
    if (same != null) {
      if (!same.equals(
          new Showing(
              showing.name(),
              showing.show(),
              showing.startMs(),
              same.clock(),
              showing.lobbyS(),
              showing.unlisted()))) {
        throw new BadInputException(
            "there is already another showing '"
                + same.name()
                + "'; cancel it, or choose another name");
      }
      return;
    }
    if (all.size() >= MAX) {
      if (!isOver(all.first(), nowMs)) {
        throw new BadInputException("the cluster holds at most " + MAX + " showings");
      }
      remove(all.first());
    }
    add(showing, index);
  }

  private void add(Showing showing, long index) {
    scheduledAt.put(showing.name(), index);
    byName.put(showing.name(), showing);
    all.add(showing);
    (showing.unlisted() ? unlisted : listed).add(showing);
  }

  private void remove(Showing showing) {
    byName.remove(showing.name());
    scheduledAt.remove(showing.name());
    all.remove(showing);
    listed.remove(showing);
    unlisted.remove(showing);
  }
}
