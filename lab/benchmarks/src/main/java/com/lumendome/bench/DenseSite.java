package com.lumendome.bench;

import com.lumendome.auction.Allocator;
import com.lumendome.auction.Bidder;
import com.lumendome.lab.rivals.BareMarket;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Pose;
import com.lumendome.media.SegmentIndex;
import com.lumendome.origin.publishing.Synthesizer;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.Window;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;

/**
 * The densest round there can be: every viewer has a new bid for all 72 tiles of the next segment,
 * and one clearing sells the whole second.
 */
final class DenseSite implements BareMarket {
  /** A full site's share for one viewer, after its base layer. */
  private static final double VIEWER_BYTES = 430_000;

  /** The bound knows only the site's link, so a viewer's own takes no time. */
  private static final double OWN_LINK_BYTES_PER_SECOND = 1e10;

  private static final long LEAD_US = 400_000;

  private final SegmentIndex index = new Synthesizer(7, 1, 1).index(0, (_, _) -> Digest.ZERO);
  private final List<Viewer> viewers = new ArrayList<>();
  private final Allocator allocator;
  private long nowUs;
  private long left;
  private int rounds;

  DenseSite(int count, Allocator allocator) {
    this.allocator = allocator;
    Random random = new Random(count);
    for (int i = 0; i < count; i++) {
      viewers.add(new Viewer("v" + i, List.of(randomBid(random, 0), randomBid(random, 1))));
      allocator.join(viewers.getLast());
    }
  }

  /** Returns the bytes sold. */
  long round() {
    rounds++;
    nowUs += tickUs();
    left = budget();
    for (int i = 0; i < viewers.size(); i++) {
      Arrays.fill(viewers.get(i).levels, (byte) 0);
    }
    allocator.clear(this);
    return budget() - left;
  }

  /** The fall in distortion that the last round bought. */
  double value() {
    double value = 0;
    for (Viewer viewer : viewers) {
      for (int tile = 0; tile < Grid.TILES; tile++) {
        value += viewer.share(tile) * (index.mse(tile, 0) - index.mse(tile, viewer.levels[tile]));
      }
    }
    return value;
  }

  /** The most that any allocation of the last round's bids could buy, if tiles could be split. */
  double linearBound() {
    record Upgrade(double value, double bytes) {}
    List<Upgrade> upgrades = new ArrayList<>();
    for (Viewer viewer : viewers) {
      for (int tile = 0; tile < Grid.TILES; tile++) {
        // Taking a step without the one below it is allowed here, which can only raise the bound.
        for (int level = 1; level < Grid.LEVELS; level++) {
          double fall = index.mse(tile, level - 1) - index.mse(tile, level);
          upgrades.add(
              new Upgrade(viewer.share(tile) * fall, cost(tile, level) - cost(tile, level - 1)));
        }
      }
    }
    upgrades.sort(Comparator.comparingDouble(upgrade -> -upgrade.value() / upgrade.bytes()));
    double bytes = budget();
    double bound = 0;
    for (Upgrade upgrade : upgrades) {
      bound += upgrade.value() * Math.clamp(bytes / upgrade.bytes(), 0, 1);
      bytes -= upgrade.bytes();
    }
    return bound;
  }

  long budget() {
    return (long) (VIEWER_BYTES * viewers.size());
  }

  @Override
  public long nowUs() {
    return nowUs;
  }

  @Override
  public long tickUs() {
    return 25_000;
  }

  @Override
  public double sharpBytesPerSecond() {
    return budget() * 1e6 / LEAD_US;
  }

  @Override
  public long bytesLeft() {
    return left;
  }

  private int cost(int tile, int level) {
    return level == 0 ? 0 : index.size(tile, level) + SiteCodec.tileHeadBytes(0);
  }

  /** Each has its own epoch, so that no round carries anything over from the one before. */
  private static Bid randomBid(Random random, int epoch) {
    float[] shares = new float[Grid.TILES];
    float total = 0;
    for (int tile = 0; tile < Grid.TILES; tile++) {
      shares[tile] = (float) Math.exp(random.nextGaussian());
      total += shares[tile];
    }
    for (int tile = 0; tile < Grid.TILES; tile++) {
      shares[tile] /= total;
    }
    List<Window> windows = List.of(Window.of(0, Grid.SEGMENT_MS, shares));
    return new Bid(
        1, true, new Playhead(epoch, 0, 0, 1), new LinkReport(0, 0, 0), 5, Pose.FRONT, windows);
  }

  private final class Viewer implements Bidder {
    final byte[] levels = new byte[Grid.TILES];
    private final String name;
    private final List<Bid> bids;

    Viewer(String name, List<Bid> bids) {
      this.name = name;
      this.bids = bids;
    }

    float share(int tile) {
      return bid().windows().getFirst().share(tile);
    }

    @Override
    public String viewer() {
      return name;
    }

    @Override
    public Bid bid() {
      return bids.get(rounds % 2);
    }

    @Override
    public long reachUs() {
      return -LEAD_US - 10_000;
    }

    @Override
    public double bytesPerSecond() {
      return OWN_LINK_BYTES_PER_SECOND;
    }

    @Override
    public SegmentIndex index(int segment) {
      return index;
    }

    @Override
    public int level(int segment, int tile) {
      return levels[tile];
    }

    @Override
    public boolean hasRoom() {
      return left > 0;
    }

    @Override
    public boolean send(int segment, int tile, int level) {
      int bytes = cost(tile, level);
      if (bytes > left) {
        return false;
      }
      left -= bytes;
      levels[tile] = (byte) level;
      return true;
    }

    @Override
    public void expect(int segment, int tile, int level) {}
  }
}
