package com.lumendome.auction;

import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Pose;
import com.lumendome.media.SegmentIndex;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** A link with no base layer, whose viewers bid four times a second and start together at 1 s. */
class FakeSite implements Market {
  private static final long TICK_US = 25_000;
  private static final SegmentIndex INDEX = picture(0);

  final Auction auction = new Auction();
  final List<Viewer> viewers = new ArrayList<>();
  private final double bytesPerSecond;
  private long nowUs;
  private long left;

  FakeSite(double bytesPerSecond) {
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Every tile has the usual sizes, and is so much worse than usual at each. */
  static SegmentIndex picture(double worseDb) {
    return new SegmentIndex(
        IntStream.range(0, Grid.LEVELS * Grid.TILES)
            .mapToObj(entry -> entry / Grid.TILES)
            .map(
                level ->
                    new SegmentIndex.Entry(
                        Grid.sphereBytes(level) / Grid.TILES,
                        30 + 3 * level - worseDb,
                        Digest.ZERO))
            .toList());
  }

  /** Equal shares of {@code count} tiles, which add up to {@code total}. */
  static float[] view(int first, int count, float total) {
    float[] shares = new float[Grid.TILES];
    IntStream.range(first, first + count).forEach(tile -> shares[tile] = total / count);
    return shares;
  }

  Viewer join(String name, IntFunction<float[]> sharesByBid) {
    Viewer viewer = new Viewer(name, sharesByBid);
    viewers.add(viewer);
    auction.join(viewer);
    return viewer;
  }

  void leave(Viewer viewer) {
    viewers.remove(viewer);
    auction.leave(viewer);
  }

  void run(int ms) {
    for (long untilUs = nowUs + ms * 1_000L; nowUs < untilUs; nowUs += TICK_US) {
      if (nowUs % 250_000 == 0) {
        viewers.forEach(Viewer::rebid);
      }
      left = Math.min(0, left) + (long) (bytesPerSecond * TICK_US / 1e6);
      auction.clear(this);
    }
  }

  final class Viewer implements Bidder {
    private final String name;
    private final Map<Integer, Integer> levels = new HashMap<>();
    IntFunction<float[]> sharesByBid;
    SegmentIndex index = INDEX;
    double linkBytesPerSecond = 1e8;
    int maxLevel = Grid.TOP_LEVEL;
    double degPerBid;
    double yawDeg;
    long bytes;
    long lateBytes;
    boolean lacksTiles;
    int misses;
    final List<Runnable> sleepers = new ArrayList<>();
    private Bid bid;

    Viewer(String name, IntFunction<float[]> sharesByBid) {
      this.name = name;
      this.sharesByBid = sharesByBid;
    }

    void rebid() {
      int number = (int) (nowUs / 250_000) + 1;
      yawDeg += degPerBid;
      int positionMs = (int) Math.max(0, reachUs() / 1_000);
      List<Window> windows =
          IntStream.range(0, 2)
              .mapToObj(i -> Window.of(positionMs + i * 1_000, 1_000, sharesByBid.apply(number)))
              .toList();
      Playhead playhead = new Playhead(0, positionMs, 0, positionMs / 1_000);
      bid =
          new Bid(
              number,
              false,
              playhead,
              new LinkReport(0, 0, 0),
              maxLevel,
              new Pose(yawDeg, 0),
              windows);
    }

    @Override
    public String viewer() {
      return name;
    }

    @Override
    public Bid bid() {
      return bid;
    }

    @Override
    public long reachUs() {
      return nowUs - Grid.SEGMENT_US;
    }

    @Override
    public double bytesPerSecond() {
      return linkBytesPerSecond;
    }

    /** As a site's sessions have. */
    @Override
    public long marginUs() {
      return 30_000;
    }

    @Override
    public SegmentIndex index(int segment) {
      return index;
    }

    @Override
    public int level(int segment, int tile) {
      return levels.getOrDefault(segment * Grid.TILES + tile, 0);
    }

    @Override
    public boolean hasRoom() {
      return left > 0;
    }

    @Override
    public boolean send(int segment, int tile, int level) {
      if (lacksTiles) {
        misses++;
        return false;
      }
      int size = index.size(tile, level);
      levels.put(segment * Grid.TILES + tile, level);
      left -= size;
      bytes += size;
      lateBytes += reachUs() > segment * Grid.SEGMENT_US ? size : 0;
      return true;
    }

    @Override
    public boolean awaitTile(int segment, Runnable wake) {
      return sleepers.add(wake);
    }

    @Override
    public void expect(int segment, int tile, int level) {}
  }

  @Override
  public double baseBytesPerSecond() {
    return 0;
  }

  @Override
  public long baseBytes() {
    return 0;
  }

  @Override
  public long readAhead(long maxBytes) {
    return 0;
  }

  @Override
  public double readAheadFill() {
    return 1;
  }

  @Override
  public long nowUs() {
    return nowUs;
  }

  @Override
  public long tickUs() {
    return TICK_US;
  }

  @Override
  public double sharpBytesPerSecond() {
    return bytesPerSecond;
  }

  @Override
  public long bytesLeft() {
    return left;
  }
}
