package com.lumendome.edge.server.rehearsal;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lumendome.media.Grid;
import com.lumendome.media.Pose;
import com.lumendome.media.TraceChunk;
import com.lumendome.media.Viewport;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.ViewerMessage.Bid;
import com.lumendome.protocol.ViewerMessage.Upload;
import com.lumendome.protocol.Window;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** A stand-in for a player in a {@link Rehearsal}: it turns, bids, and counts what comes. */
final class RehearsalViewer extends SimpleChannelInboundHandler<BinaryWebSocketFrame> {
  private static final int BID_EVERY_MS = 50;
  private static final int WINDOW_MS = 250;
  private static final int WINDOWS = 10;
  private static final int UPLOAD_EVERY_BIDS = 20;
  private static final int BUFFER_SEGMENTS = 5;
  private static final int YAW_STEP_DEG = 10;

  /** Made once, since whatever a stand-in computes is compiled too, and to no purpose. */
  private static final List<byte[]> WEIGHTS =
      IntStream.range(0, 360 / YAW_STEP_DEG).mapToObj(RehearsalViewer::weights).toList();

  private final boolean hedges;
  private final int lastBid;
  private final int heldSegments;
  private final Random random;
  private final int startMs;
  private final int bytesPerSecond;
  private long receivedBytes;
  private int bids;
  private double yawDeg;

  /** One that is {@code passing} leaves after its first bid, and mostly brings its base layer. */
  RehearsalViewer(int number, boolean passing) {
    hedges = number % 3 != 0;
    lastBid = passing ? 1 : Integer.MAX_VALUE;
    heldSegments = passing && number % 4 != 0 ? BUFFER_SEGMENTS + Hello.SPARE_SEGMENTS + 1 : 0;
    random = new Random(number * 0x9E37_79B9L);
    startMs = random.nextInt(Grid.SEGMENT_MS);
    bytesPerSecond = (int) (random.nextDouble(2e5, 2e7) * RehearsalShow.BYTE_SCALE);
  }

  Hello hello() {
    return new Hello(1, 1, Hello.Need.NEWCOMER, BUFFER_SEGMENTS, playhead(), link())
        .with(hedges ? Set.of(Ability.HEDGE, Ability.STEER) : Set.of());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, BinaryWebSocketFrame frame) {
    Channel channel = context.channel();
    if (receivedBytes == 0) {
      Future<?> bidding =
          channel
              .eventLoop()
              .scheduleAtFixedRate(() -> bid(channel), 0, BID_EVERY_MS, MILLISECONDS);
      channel.closeFuture().addListener(_ -> bidding.cancel(false));
    }
    receivedBytes += frame.content().readableBytes();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    context.close();
  }

  private void bid(Channel channel) {
    if (++bids > lastBid) {
      channel.close();
      return;
    }
    boolean turns = random.nextInt(8) == 0;
    yawDeg = (yawDeg + 540 + (turns ? 40 : 1) * (hedges ? 1 : -1)) % 360 - 180;
    Pose pose = new Pose(yawDeg, random.nextDouble(-20, 20));
    Playhead playhead = playhead();
    // Most ticks of a real site find no new bid from a viewer.
    if (turns || bids % 3 == 1) {
      byte[] weights = WEIGHTS.get((int) (yawDeg + 180) / YAW_STEP_DEG);
      List<Window> windows = new ArrayList<>();
      // A player's first bid is for nothing, and its predictor may look less far ahead.
      for (int i = 0; i < Math.min(bids - 1, WINDOWS); i++) {
        windows.add(new Window(playhead.positionMs() + i * WINDOW_MS, WINDOW_MS, weights));
      }
      send(channel, new Bid(bids, turns, playhead, link(), Grid.TOP_LEVEL, pose, windows));
    }
    if (random.nextInt(UPLOAD_EVERY_BIDS) == 0) {
      TraceChunk.Sample sample = new TraceChunk.Sample(playhead.positionMs(), pose);
      send(channel, new Upload(new TraceChunk(1, bids, List.of(sample)).encode()));
    }
  }

  private static byte[] weights(int step) {
    float[] shares = new float[Grid.TILES];
    Arrays.fill(shares, Grid.TILES * (step % 3) / 4, Grid.TILES, 1e-3f);
    Viewport.STANDARD.addShares(step * YAW_STEP_DEG - 180, step % 5 * 10 - 20, 0.9f, shares);
    return Window.of(0, WINDOW_MS, shares).weights();
  }

  private Playhead playhead() {
    int positionMs = startMs + bids * BID_EVERY_MS;
    return new Playhead(0, positionMs, 0, positionMs / Grid.SEGMENT_MS + heldSegments);
  }

  private LinkReport link() {
    return new LinkReport(bytesPerSecond, 20, receivedBytes);
  }

  private static void send(Channel channel, ViewerMessage message) {
    channel.writeAndFlush(
        new BinaryWebSocketFrame(Unpooled.wrappedBuffer(ViewerCodec.encode(message))));
  }
}
