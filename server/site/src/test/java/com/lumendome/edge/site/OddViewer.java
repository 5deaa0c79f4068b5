package com.lumendome.edge.site;

import com.lumendome.edge.site.link.ViewerLink;
import com.lumendome.edge.site.session.Session;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Upload;
import com.lumendome.protocol.Window;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * A viewer whose messages are all well formed and make no sense. Each field keeps its value for a
 * while, so that the site acts on it, and then leaps to another, mostly an extreme one.
 */
final class OddViewer implements ViewerLink {
  private static final int END_MS = SiteRig.SEGMENTS * Grid.SEGMENT_MS;
  private static final int LAST_MS = Playhead.MAX_POSITION_MS;

  private final SiteRig rig;
  private final String name;
  private final Random random;

  /** Each field leaps once in so many ticks. */
  private final int steadiness;

  private Session session;
  private long counter;
  private int bids;
  private int epoch;
  private int positionMs;
  private int waitMs;
  private int baseAhead;
  private int rate = 10_000_000;
  private int roundTripMs;
  private long received = Long.MAX_VALUE;
  private int windowsFromMs;
  private long windowsSeed;
  private boolean reading = true;

  OddViewer(SiteRig rig, String name, Random random) {
    this.rig = rig;
    this.name = name;
    this.random = random;
    steadiness = pick(2, 20, 200, 200);
    session = connect();
  }

  /** Call it once a tick. It goes on sending after a goodbye. */
  void act() {
    if (leaps()) {
      if (random.nextBoolean()) {
        rig.site.closed(session);
        upload();
      }
      session = connect();
    }
    epoch = leaps() ? pick(0, 1, -1, Integer.MIN_VALUE, epoch + 1) : epoch;
    positionMs =
        leaps()
            ? pick(0, 999, 5_000, random.nextInt(END_MS), END_MS - 1_500, END_MS, LAST_MS)
            : Math.min(LAST_MS, positionMs + (windowsSeed % 3 == 0 ? 0 : 25));
    waitMs = leaps() ? pick(0, 0, 0, 1, 1_400, 3_200, Playhead.PAUSED, Integer.MAX_VALUE) : waitMs;
    baseAhead = leaps() ? pick(0, 0, 1, 5, SiteRig.SEGMENTS, Manifest.MAX_SEGMENTS) : baseAhead;
    rate = leaps() ? pick(0, 1, 200_000, 10_000_000, Integer.MAX_VALUE) : rate;
    roundTripMs = leaps() ? pick(0, 1, 900, LinkReport.MAX_ROUND_TRIP_MS) : roundTripMs;
    received = leaps() ? pick(0L, 1_000_000L, Long.MAX_VALUE, Long.MAX_VALUE) : received;
    windowsFromMs = leaps() ? pick(0, 0, 0, -1_000, 2_000, -LAST_MS, LAST_MS) : windowsFromMs;
    windowsSeed = leaps() ? random.nextLong() : windowsSeed;
    reading ^= leaps();
    if (leaps()) {
      bids = leaps() ? pick(0, Integer.MAX_VALUE - 1) : bids;
    }
    bids %= Integer.MAX_VALUE;
    Pose pose = new Pose(pick(-180.0, 179.99, 0.0), pick(-90.0, 90.0, 0.0));
    send(new Bid(++bids, leaps(), playhead(), link(), pick(0, 5, 5, 5), pose, windows()));
    if (leaps()) {
      upload();
    }
  }

  @Override
  public void send(List<SiteMessage> burst) {}

  @Override
  public boolean writable() {
    return reading;
  }

  @Override
  public void close() {}

  private Session connect() {
    counter = Math.min(Hello.MAX_COUNTER, pick(0L, counter, counter + 1, Hello.MAX_COUNTER));
    long nonce = pick(Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong());
    Hello hello =
        new Hello(counter, nonce, Hello.Need.LAST_RESORT, pick(5, 16), playhead(), link());
    bids = 0;
    return rig.site.open(this, name, SiteRig.SHOW, hello, rig.nowUs);
  }

  private Playhead playhead() {
    int baseFrom = Math.min(Manifest.MAX_SEGMENTS, positionMs / Grid.SEGMENT_MS + baseAhead);
    return new Playhead(epoch, positionMs, waitMs, baseFrom);
  }

  private LinkReport link() {
    return new LinkReport(rate, roundTripMs, received);
  }

  private List<Window> windows() {
    Random shape = new Random(windowsSeed);
    List<Window> windows = new ArrayList<>();
    int count = shape.nextInt(Bid.MAX_WINDOWS + 1);
    int startMs = Math.max(0, positionMs + windowsFromMs);
    while (windows.size() < count && startMs <= LAST_MS) {
      byte[] weights = new byte[Grid.TILES];
      for (int tiles = shape.nextInt(200); tiles > 0; tiles--) {
        weights[shape.nextInt(Grid.TILES)] =
            (byte) (shape.nextBoolean() ? 255 : shape.nextInt(256));
      }
      windows.add(new Window(startMs, shape.nextInt(4) == 0 ? 1 : 1_000, weights));
      startMs = windows.getLast().endMs();
    }
    return windows;
  }

  private void upload() {
    TraceChunk.Sample sample = new TraceChunk.Sample(pick(0, Integer.MAX_VALUE), Pose.FRONT);
    send(new Upload(new TraceChunk(random.nextLong(), -1, List.of(sample)).encode()));
  }

  private void send(ViewerMessage message) {
    ByteBuffer wire = ByteBuffer.wrap(ViewerCodec.encode(message));
    rig.site.receive(session, ViewerCodec.decode(wire), rig.nowUs);
  }

  private boolean leaps() {
    return random.nextInt(steadiness) == 0;
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
