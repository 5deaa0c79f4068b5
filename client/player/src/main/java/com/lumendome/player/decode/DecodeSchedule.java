package com.lumendome.player.decode;

import com.lumendome.media.Grid;
import com.lumendome.media.frames.FrameOrder;
import com.lumendome.player.predict.MiddleFirst;
import com.lumendome.protocol.Hello;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the frame that each decoder gets next. {@link BaseChain} does so for decoder 0. For the
 * others, a clip is one second of a tile, and must be decoded in order, so it holds one of a
 * decoder's slots from its first frame to its last. When no slot is free, the clip nearest its end
 * is decoded ahead to free one. A decoder gets the frames of one {@link FrameOrder group} with no
 * others between. See journal/three-decoders.md.
 *
 * @param <T> what the caller keeps of a clip
 */
public final class DecodeSchedule<T> {
  /**
   * A tile with less of the view is only beside it, and gets the time that the others leave. See
   * journal/slow-decoders.md.
   */
  private static final float SEEN_SHARE = 0.008f;

  /** Every seen tile gets these frames before any gets later ones, the worthiest first. */
  private static final double URGENT_S = 0.06;

  /** These frames stay on screen while a sharper tile is decoded from its start. */
  private static final double AHEAD_S = 0.15;

  private static final int SEGMENTS_HELD = Hello.MAX_BUFFER_SEGMENTS + Hello.SPARE_SEGMENTS;

  private final DecodePlan plan;
  private final int frameRate;
  private final FrameBudget budget;
  private final BaseChain<T> base;
  private final List<List<Slot>> decoders = new ArrayList<>();

  /** By segment, and then by position. */
  private final Map<Integer, Map<Integer, Clip>> segments = new HashMap<>();

  /** The clips to decode, the worthiest first. */
  private final List<Clip> wanted = new ArrayList<>();

  /** By decoder: the clip that it last had a frame of. */
  private final Map<Integer, Clip> lastFed = new HashMap<>();

  private final Comparator<Clip> byWorth = Comparator.comparingDouble(clip -> -clip.worth());

  private float[] shares = new float[Grid.TILES];

  /** The shares, weighed {@link MiddleFirst} if not all tiles can play. */
  private float[] worths = shares;

  private int tilesAtOnce;
  private int mostTiles;
  private int due;
  private long turns;

  /**
   * One frame for a decoder.
   *
   * @param chunk in the clip's order of decoding
   * @param frame in its order of display
   * @param slot of the decoder; the same for all of the clip's frames from frame 0 on
   * @param late whether its time has passed, so that only later frames need it
   */
  public record Turn<T>(T clip, int chunk, int frame, int slot, boolean late) {}

  private final class Clip {
    final T media;
    final int segment;
    final int part;
    final int level;
    final FrameOrder order;

    /** With those that were left out. */
    int fed;

    @Nullable Slot slot;

    Clip(T media, int segment, int part, int level) {
      this.media = media;
      this.segment = segment;
      this.part = part;
      this.level = level;
      order = plan.order(level);
    }

    /** Of the earliest frame that it lacks. */
    int nextNumber() {
      return segment * frameRate + order.firstMissing(fed);
    }

    boolean isAmidGroup() {
      return fed < frameRate && !order.opensGroup(fed);
    }

    /** Goes on to the next frame, past B frames that serve only a time that has passed. */
    void advance() {
      do {
        fed++;
      } while (isAmidGroup() && segment * frameRate + order.lastServed(fed) < due);
      if (fed == frameRate) {
        leaveSlot();
      }
    }

    /** What each frame that it still needs gains. Those whose time has passed gain nothing. */
    double worth() {
      double toCome = (segment + 1.0) * frameRate - due;
      double shown = toCome / (toCome + (double) Math.max(0, due - nextNumber()) / order.group());
      return worths[part] * shown;
    }

    void leaveSlot() {
      if (slot != null) {
        slot.clip = null;
        slot = null;
      }
    }

    void rewind() {
      leaveSlot();
      fed = 0;
    }
  }

  private final class Slot {
    final int decoder;
    final int index;
    @Nullable Clip clip;
    long lastTurn;

    Slot(int decoder, int index) {
      this.decoder = decoder;
      this.index = index;
    }
  }

  public DecodeSchedule(DecodePlan plan) {
    this.plan = plan;
    frameRate = plan.frameRate();
    tilesAtOnce = plan.tilesAtOnce();
    budget = new FrameBudget(plan.framesPerSecond());
    base = new BaseChain<>(plan.baseGops(), frameRate);
    for (int decoder = 0; decoder < plan.decoders(); decoder++) {
      List<Slot> slots = new ArrayList<>();
      while (decoder > 0 && slots.size() < plan.slots()) {
        slots.add(new Slot(decoder, slots.size()));
      }
      decoders.add(slots);
    }
  }

  /** Takes a tile, or at level 0 the whole base layer, unless it has one as sharp. */
  public void add(int segment, int position, int level, T media) {
    if (level == Grid.BASE_LEVEL) {
      base.add(segment, media);
      return;
    }
    Map<Integer, Clip> clips = segments.computeIfAbsent(segment, number -> new HashMap<>());
    Clip before = clips.get(position);
    if (before == null || before.level < level) {
      if (before != null) {
        before.leaveSlot();
      }
      clips.put(position, new Clip(media, segment, position, level));
      choose();
    }
  }

  /**
   * Moves the playhead and the view.
   *
   * @param view each tile's share of it; one with none is not decoded
   * @param still whether the picture is held, so that there is time for any number of tiles
   */
  public void follow(long positionUs, float[] view, boolean still) {
    int before = due;
    due = (int) (positionUs * frameRate / Grid.SEGMENT_US);
    base.follow(due, SEGMENTS_HELD);
    shares = view;
    mostTiles = still ? Grid.TILES : tilesAtOnce;
    worths = view.clone();
    if (mostTiles < Grid.TILES) {
      MiddleFirst.weigh(worths);
    }
    int playing = due / frameRate;
    for (Map.Entry<Integer, Map<Integer, Clip>> held : segments.entrySet()) {
      if (due < before || held.getKey() < playing) {
        held.getValue().values().forEach(Clip::rewind);
      }
    }
    // The one before is kept, since a player that steps back may not be sent its tiles again.
    segments.keySet().removeIf(held -> held < playing - 1 || held > playing + SEGMENTS_HELD);
    choose();
  }

  /** In place of the plan's number, for a device whose speed is known only by measuring it. */
  public void limitTiles(int count) {
    tilesAtOnce = count;
  }

  /** The decoder has lost what it had, so its clips begin again. */
  public void restart(int decoder) {
    if (decoder == 0) {
      base.restart();
    }
    for (Map<Integer, Clip> clips : segments.values()) {
      for (Clip clip : clips.values()) {
        if (clip.slot == null ? plan.suits(decoder, clip.level) : clip.slot.decoder == decoder) {
          clip.rewind();
        }
      }
    }
  }

  /** Gives up a clip that cannot be decoded, until the playhead goes back. */
  public void skip(int decoder, Turn<T> turn) {
    if (decoder == 0) {
      base.skip();
      return;
    }
    Clip clip = decoders.get(decoder).get(turn.slot()).clip;
    if (clip != null) {
      clip.leaveSlot();
      clip.fed = frameRate;
    }
  }

  /** Null if the decoder has nothing to do now, or the device has had its frames. */
  public @Nullable Turn<T> next(int decoder, long nowUs) {
    if (!budget.hasFrame(nowUs) && decoder > 0) {
      return null;
    }
    if (decoder == 0) {
      return nextOfBase();
    }
    Clip clip = lastFed.get(decoder);
    if (clip == null || clip.slot == null || !clip.isAmidGroup()) {
      clip = firstWithin(URGENT_S, SEEN_SHARE, decoder);
    }
    if (clip == null) {
      clip = firstWithin(AHEAD_S, SEEN_SHARE, decoder);
    }
    if (clip == null) {
      // A decoder that takes one tile at a time needs most of a second to get through a view.
      clip = firstWithin(plan.slots() == 1 ? 1 : AHEAD_S, 0, decoder);
    }
    if (clip == null || clip.slot == null) {
      return null;
    }
    int frame = clip.order.frameAt(clip.fed);
    boolean late = clip.segment * frameRate + frame < due;
    Turn<T> turn = new Turn<>(clip.media, clip.fed, frame, clip.slot.index, late);
    budget.spend();
    clip.slot.lastTurn = ++turns;
    lastFed.put(decoder, clip);
    clip.advance();
    return turn;
  }

  private @Nullable Turn<T> nextOfBase() {
    Turn<T> turn = base.next((int) Math.ceil(AHEAD_S * frameRate));
    if (turn != null) {
      budget.spend();
      turns++;
    }
    return turn;
  }

  /** Whether any decoder has had a frame. */
  public boolean isInUse() {
    return turns > 0;
  }

  /** Each tile's level, if a decoder has had its frame that is due now, and else 0. */
  public byte[] decodedLevels() {
    byte[] levels = new byte[Grid.TILES];
    for (Clip clip : clipsOf(due / frameRate)) {
      if (clip.nextNumber() > due) {
        levels[clip.part] = (byte) clip.level;
      }
    }
    return levels;
  }

  /** TeaVM compiled {@code getOrDefault(segment, Map.of()).values()} as if it were always empty. */
  private List<Clip> clipsOf(int segment) {
    Map<Integer, Clip> clips = segments.get(segment);
    return clips == null ? new ArrayList<>() : new ArrayList<>(clips.values());
  }

  private void choose() {
    wanted.clear();
    int playing = due / frameRate;
    for (int segment = playing; segment <= playing + 1; segment++) {
      clipsOf(segment).stream()
          .filter(clip -> shares[clip.part] > 0)
          .sorted(byWorth)
          .limit(mostTiles)
          .forEachOrdered(wanted::add);
    }
    wanted.sort(byWorth);
  }

  /** The clip in one of this decoder's slots that should go on, for frames up to so far ahead. */
  private @Nullable Clip firstWithin(double aheadS, float leastShare, int decoder) {
    int last = due + (int) Math.ceil(aheadS * frameRate);
    for (Clip clip : wanted) {
      if (shares[clip.part] >= leastShare
          && clip.fed < frameRate
          && clip.nextNumber() <= last
          && plan.suits(decoder, clip.level)) {
        if (clip.slot == null && !seat(clip, decoder) && !hasRoomAnywhere(clip.level)) {
          return nearestItsEnd(decoder);
        }
        if (clip.slot != null && clip.slot.decoder == decoder) {
          return clip;
        }
      }
    }
    return null;
  }

  private boolean seat(Clip clip, int decoder) {
    Slot slot = freeSlot(decoder);
    if (slot != null) {
      if (slot.clip != null) {
        slot.clip.rewind();
      }
      slot.clip = clip;
      clip.slot = slot;
    }
    return slot != null;
  }

  /**
   * An empty slot, or else that of a tile which has left the view. Of those, the one that has been
   * idle longest, since the head may turn back and a stream cannot name a very old picture.
   */
  private @Nullable Slot freeSlot(int decoder) {
    return decoders.get(decoder).stream()
        .filter(slot -> slot.clip == null || !wanted.contains(slot.clip))
        .min(
            Comparator.<Slot, Boolean>comparing(slot -> slot.clip != null)
                .thenComparingLong(slot -> slot.lastTurn))
        .orElse(null);
  }

  private boolean hasRoomAnywhere(int level) {
    for (int decoder = 0; decoder < decoders.size(); decoder++) {
      if (plan.suits(decoder, level) && freeSlot(decoder) != null) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Clip nearestItsEnd(int decoder) {
    Clip nearest = null;
    for (Slot slot : decoders.get(decoder)) {
      if (slot.clip != null && (nearest == null || slot.clip.fed > nearest.fed)) {
        nearest = slot.clip;
      }
    }
    return nearest;
  }
}
