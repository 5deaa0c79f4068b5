package com.lumendome.player.buffer;

import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.coding.BaseGops;
import com.lumendome.media.range.ShowRange;
import com.lumendome.player.Tile;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.ViewerMessage.HeldTiles;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The checked tiles from the start of the playhead's GOP on, and when each can be displayed. */
public final class TileBuffer {
  /**
   * What the player asks its site to keep filled. Nine outlast a fall of its link; the rest lets a
   * site hold the base layer back while a herd needs the link.
   */
  public static final int SEGMENTS_AHEAD = Hello.MAX_BUFFER_SEGMENTS;

  private static final int REACH = SEGMENTS_AHEAD + Hello.SPARE_SEGMENTS;

  private static final int SLOTS = REACH + BaseGops.MAX_SECONDS - 1;

  private @Nullable Segment[] slots = new Segment[SLOTS];
  private ArrayDeque<Decoding> decoding = new ArrayDeque<>();
  private int current;

  // Asked for several times a frame, so they are kept here, and not looked up in the slots.
  private int firstMissing;
  private long currentReadyAtUs = Long.MAX_VALUE;

  private @Nullable Manifest show;
  private ShowRange range = ShowRange.WHOLE;

  /** During a switch of cameras, what is displayed. The rest of this is then what is fetched. */
  private @Nullable TileBuffer outgoing;

  private record Decoding(Tile tile, long readyAtUs) {}

  private static final class Segment {
    final int number;
    final List<Digest> seals;
    final long readyAtUs;
    final List<Tile> base;

    /** Null stands for a base tile that no frame has needed yet. */
    final @Nullable Tile[] best = new Tile[Grid.TILES];

    final byte[] levels = new byte[Grid.TILES];

    /** A copy of {@code best} for frames, made when one asks after a change. */
    @Nullable List<Tile> shown;

    Segment(List<Tile> base, List<Digest> seals, long readyAtUs) {
      this.number = base.get(0).segment();
      this.base = base;
      this.seals = seals;
      this.readyAtUs = readyAtUs;
    }
  }

  public void showIs(Manifest manifest) {
    show = manifest;
    survey();
  }

  /** Of what is fetched; null until a site has said. */
  public @Nullable Manifest show() {
    return show;
  }

  /** Begins empty for another camera. What is displayed stays so until {@link #finishSwitch}. */
  public void beginSwitch() {
    if (outgoing == null && show != null) {
      outgoing = new TileBuffer();
      outgoing.take(this);
    }
    slots = new Segment[SLOTS];
    decoding = new ArrayDeque<>();
    show = null;
    survey();
  }

  /** Fetches for what is displayed again. */
  public void cancelSwitch() {
    if (outgoing != null) {
      take(outgoing);
    }
    outgoing = null;
  }

  /** Displays the new camera if it has enough to go on with, and returns whether it does. */
  public boolean finishSwitch(boolean still, long nowUs) {
    if (outgoing != null && show != null) {
      boolean needsNext = !still && current + 1 < segments() && outgoing.readyAtUs() <= nowUs;
      Segment next = held(current + 1);
      boolean hasNext = next != null && next.readyAtUs <= nowUs;
      if (current >= segments() || (currentReadyAtUs <= nowUs && (!needsNext || hasNext))) {
        outgoing = null;
      }
    }
    return outgoing == null;
  }

  private void take(TileBuffer other) {
    slots = other.slots;
    decoding = other.decoding;
    current = other.current;
    show = other.show;
    range = other.range;
    survey();
  }

  /** Whether a site has said how long the show is. */
  public boolean knowsShow() {
    return show != null || outgoing != null;
  }

  public void limitTo(ShowRange covered) {
    range = covered;
  }

  public ShowRange range() {
    return range;
  }

  /** Where the show ends for this viewer. */
  public int segments() {
    if (outgoing != null) {
      return outgoing.segments();
    }
    return show == null ? range.untilS() : Math.min(show.segments(), range.untilS());
  }

  /** The first segment of its GOP, as far as the show is known. */
  public int keyOf(int segment) {
    return show == null ? segment : show.baseKeyOf(segment);
  }

  /** Frees what the playhead has left behind, or has jumped far back from. */
  public void moveTo(int segment) {
    if (segment == current) {
      return;
    }
    current = segment;
    if (outgoing != null) {
      outgoing.moveTo(segment);
    }
    for (int slot = 0; slot < SLOTS; slot++) {
      Segment held = slots[slot];
      if (held != null && !inReach(held.number)) {
        slots[slot] = null;
      }
    }
    survey();
  }

  boolean wantsBase(int segment) {
    return inReach(segment) && held(segment) == null;
  }

  public int firstMissingBase() {
    return firstMissing;
  }

  void addBase(List<Tile> tiles, List<Digest> seals, long nowUs) {
    Segment segment = new Segment(tiles, seals, nowUs + Grid.DECODE_US);
    slots[segment.number % SLOTS] = segment;
    survey();
  }

  /** What vouches for a level of a segment; null if that segment is not held. */
  @Nullable Digest seal(int segment, int level) {
    Segment held = held(segment);
    return held == null ? null : held.seals.get(level);
  }

  void addSharp(Tile tile, long nowUs, long decodeUs) {
    finishDecoding(nowUs);
    decoding.add(new Decoding(tile, nowUs + decodeUs));
  }

  /** When the playhead's segment can be displayed; never, until its GOP is here that far. */
  public long readyAtUs() {
    return outgoing == null ? currentReadyAtUs : outgoing.readyAtUs();
  }

  /** The same for the segment after it. */
  public long nextReadyAtUs() {
    Segment next = (outgoing == null ? this : outgoing).held(current + 1);
    return next == null ? Long.MAX_VALUE : next.readyAtUs;
  }

  /** The best tile for each position; null if the playhead's segment is not held. */
  public @Nullable List<Tile> displayable(long nowUs) {
    if (outgoing != null) {
      return outgoing.displayable(nowUs);
    }
    finishDecoding(nowUs);
    Segment held = held(current);
    if (held == null) {
      return null;
    }
    if (held.shown == null) {
      for (int position = 0; position < Grid.TILES; position++) {
        if (held.best[position] == null) {
          held.best[position] = held.base.get(position);
        }
      }
      held.shown = List.of(held.best);
    }
    return held.shown;
  }

  /** The levels of {@link #displayable}, which nobody may keep or change. */
  public byte @Nullable [] displayableLevels(long nowUs) {
    if (outgoing != null) {
      return outgoing.displayableLevels(nowUs);
    }
    finishDecoding(nowUs);
    Segment held = held(current);
    return held == null ? null : held.levels;
  }

  /** The levels in hand from the playhead's segment on, with those still being decoded. */
  public HeldTiles heldTiles() {
    byte[] levels = new byte[HeldTiles.SEGMENTS * Grid.TILES];
    for (int ahead = 0; ahead < HeldTiles.SEGMENTS; ahead++) {
      Segment held = held(current + ahead);
      if (held != null) {
        System.arraycopy(held.levels, 0, levels, ahead * Grid.TILES, Grid.TILES);
      }
    }
    for (Decoding next : decoding) {
      Tile tile = next.tile();
      int at = (tile.segment() - current) * Grid.TILES + tile.position();
      if (at >= 0 && at < levels.length) {
        levels[at] = (byte) Math.max(levels[at], tile.level());
      }
    }
    return new HeldTiles(Math.min(current, segments()), levels);
  }

  private void survey() {
    firstMissing = keyOf(current);
    currentReadyAtUs = Long.MIN_VALUE;
    for (int segment = firstMissing; segment <= current; segment++) {
      Segment needed = held(segment);
      currentReadyAtUs =
          Math.max(currentReadyAtUs, needed == null ? Long.MAX_VALUE : needed.readyAtUs);
    }
    while (held(firstMissing) != null) {
      firstMissing++;
    }
  }

  private void finishDecoding(long nowUs) {
    while (!decoding.isEmpty() && decoding.getFirst().readyAtUs() <= nowUs) {
      Tile tile = decoding.removeFirst().tile();
      Segment held = held(tile.segment());
      if (held != null && held.levels[tile.position()] < tile.level()) {
        held.levels[tile.position()] = (byte) tile.level();
        held.best[tile.position()] = tile;
        held.shown = null;
      }
    }
  }

  private boolean inReach(int segment) {
    return segment >= keyOf(current) && segment < current + REACH;
  }

  private @Nullable Segment held(int segment) {
    Segment held = slots[segment % SLOTS];
    return held != null && held.number == segment ? held : null;
  }
}
