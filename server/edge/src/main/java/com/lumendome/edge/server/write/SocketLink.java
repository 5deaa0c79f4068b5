package com.lumendome.edge.server.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.lumendome.edge.server.monitoring.ViewerMeters;
import com.lumendome.edge.server.monitoring.ViewerMeters.Cut;
import com.lumendome.edge.site.link.PictureLimit;
import com.lumendome.edge.site.link.Sale;
import com.lumendome.edge.site.link.TcpState;
import com.lumendome.edge.site.link.UnreadMedia;
import com.lumendome.edge.site.link.ViewerLink;
import com.lumendome.media.Digest;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Goodbye;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The way out to one viewer. The site's thread makes the {@link ViewerLink} calls. */
public final class SocketLink implements ViewerLink {
  private static final Logger LOG = LoggerFactory.getLogger(SocketLink.class);

  /** A few beats and receipts on their way to the socket do not hold media back. */
  private static final int WRITABLE_BYTES = 2_048;

  /**
   * The viewer gets this long to read a goodbye: closing on unread input would reset the socket.
   */
  private static final long LINGER_MS = 1_000;

  /** A player that one site has objected to plays on for 3 s, while it asks the others. */
  private static final long PLAYING_ON_MS = 5_000;

  public final AnswerTimer answers;

  private final Channel channel;
  private final WriteDispatcher outbox;
  private final int maxQueuedBytes;
  private final ViewerMeters meters;
  private final BurstWriter writer;
  private final AtomicInteger queuedBytes = new AtomicInteger();
  private final AtomicInteger unwrittenBursts = new AtomicInteger();
  private final TcpWatch watch;
  private final UnreadMedia unread = new UnreadMedia();
  private volatile PictureLimit limit = PictureLimit.NONE;
  private volatile Supplier<OptionalLong> wallMs = OptionalLong::empty;
  private volatile boolean ended; // set by the event loop
  private boolean tellsParts; // the event loop only
  private boolean playsOn; // the event loop only
  private long messageBytes; // the event loop only
  private volatile Supplier<Optional<Digest>> fallback = Optional::empty;
  private volatile Optional<Digest> sold = Optional.empty();
  private volatile Sale sale = Sale.PLAIN;
  private Consumer<Goodbye> goodbyes = _ -> {}; // the event loop only

  private boolean reports; // the event loop only
  private boolean awaitsReport; // the event loop only

  // The site's thread only.
  private long sentBytes;
  private WriteQueue.@Nullable Write lastWrite;

  public SocketLink(
      Channel channel, WriteDispatcher outbox, int maxQueuedBytes, ViewerMeters meters) {
    this.channel = channel;
    this.outbox = outbox;
    this.maxQueuedBytes = maxQueuedBytes;
    this.meters = meters;
    writer = new BurstWriter(channel, meters);
    answers = new AnswerTimer(channel, meters.answers);
    watch = new TcpWatch(channel, outbox);
  }

  @Override
  public void send(List<SiteMessage> burst) {
    send(burst, false);
  }

  @Override
  public void sendFirst(List<SiteMessage> burst) {
    send(burst, true);
  }

  private void send(List<SiteMessage> burst, boolean first) {
    int bound = Bursts.bound(burst);
    unwrittenBursts.incrementAndGet();
    sentBytes += bound;
    lastWrite = new WriteQueue.Write(bound, lastWrite, () -> write(burst, bound));
    lastWrite.waitWhile(() -> UnreadMedia.isReading(burst));
    outbox.add(channel.eventLoop(), lastWrite, bound, tcp(), first);
  }

  @Override
  public @Nullable TcpState tcp() {
    return watch.latest(sentBytes);
  }

  @Override
  public void recordedBy(LongSupplier clockMs) {
    wallMs = () -> OptionalLong.of(clockMs.getAsLong());
  }

  @Override
  public OptionalLong timeOfRecordsMs() {
    return wallMs.get();
  }

  @Override
  public void limitedBy(PictureLimit latest) {
    limit = latest;
  }

  @Override
  public PictureLimit limit() {
    return limit;
  }

  @Override
  public void probeAgain() {
    outbox.add(channel.eventLoop(), watch::probeAgain);
  }

  @Override
  public boolean writable() {
    // The last tick's burst may still be waiting for its turn on the wire.
    return !ended
        && queuedBytes.get() <= WRITABLE_BYTES
        && unwrittenBursts.get() <= 1
        && unread.isEmpty();
  }

  @Override
  public List<SiteMessage> takeBack() {
    if (unread.isEmpty() || unwrittenBursts.get() > 0) {
      return List.of();
    }
    List<SiteMessage> unsent = unread.takeBack();
    sentBytes -= Bursts.bound(unsent);
    return unsent;
  }

  @Override
  public void close() {
    outbox.add(channel.eventLoop(), this::end);
  }

  /** Call it before the site gets the link. */
  public void holdsTo(Sale given) {
    sale = given;
  }

  @Override
  public Sale sale() {
    return sale;
  }

  /** Call it before the site gets the link. {@code taken} runs on the event loop. */
  public void offerFallback(Digest show, Runnable taken) {
    sold = Optional.of(show);
    fallback =
        () -> {
          fallback = Optional::empty;
          channel.eventLoop().execute(taken);
          return Optional.of(show);
        };
  }

  @Override
  public Optional<Digest> fallBack() {
    return fallback.get();
  }

  @Override
  public Optional<Digest> sold() {
    return sold;
  }

  /** On the event loop, as are the calls of the listener. */
  public void tellOfGoodbyes(Consumer<Goodbye> listener) {
    goodbyes = listener;
  }

  /** On the event loop: what has been written, as the player counts it. */
  public long messageBytes() {
    return messageBytes;
  }

  /** On the event loop. */
  public boolean hasEnded() {
    return ended;
  }

  /** On the event loop: ends the connection without the site, and reads only a last report. */
  public void cut(Cut cut, Goodbye goodbye) {
    if (!ended) {
      meters.count(cut);
      said(goodbye);
      channel.config().setAutoRead(awaitsReport);
      List<SiteMessage> last = List.of(goodbye);
      channel.write(Bursts.encode(last, Bursts.bound(last), channel.alloc()));
      end();
    }
  }

  /** On the event loop. */
  public void end() {
    if (!ended) {
      ended = true;
      if (awaitsReport) {
        channel.flush(); // A browser sends nothing more once it has the closing frame.
      } else {
        sayClose();
      }
      channel
          .eventLoop()
          .schedule(this::stopLingering, playsOn ? PLAYING_ON_MS : LINGER_MS, MILLISECONDS);
    }
  }

  /** On the event loop: whether the viewer would answer a goodbye with its last report. */
  public void expectLastReport(boolean expected, boolean withParts) {
    reports = expected;
    tellsParts = expected && withParts;
  }

  /** On the event loop: whether a further report follows the goodbye's, when play has stopped. */
  public boolean playsOn() {
    return playsOn;
  }

  /** On the event loop. */
  public boolean awaitsLastReport() {
    return ended && awaitsReport;
  }

  /** On the event loop. */
  public void stopAwaitingLastReport() {
    if (awaitsLastReport()) {
      awaitsReport = false;
      sayClose();
    }
  }

  private void said(Goodbye goodbye) {
    goodbyes.accept(goodbye);
    awaitsReport = reports && goodbye.reason() != SiteMessage.Reason.BAD_MESSAGE;
    playsOn = tellsParts && goodbye.letsPlayOn();
  }

  private void sayClose() {
    channel.writeAndFlush(new CloseWebSocketFrame(WebSocketCloseStatus.NORMAL_CLOSURE));
  }

  private void stopLingering() {
    stopAwaitingLastReport();
    drop();
  }

  /** Closes below TLS, which would first wait for a viewer that does not read. */
  private void drop() {
    if (channel.isOpen()) {
      channel.pipeline().firstContext().close();
    }
  }

  private void abandon() {
    ended = true;
    drop();
  }

  private void write(List<SiteMessage> burst, int bound) {
    try {
      unread.write(
          burst,
          read -> {
            if (!ended && channel.isActive()) {
              writeOrDrop(read, read.size() == burst.size() ? bound : Bursts.bound(read));
              if (burst.getLast() instanceof Goodbye goodbye) {
                said(goodbye);
              }
            }
          });
    } finally {
      unwrittenBursts.decrementAndGet();
    }
  }

  private void writeOrDrop(List<SiteMessage> burst, int bound) {
    if (queuedBytes.get() + bound > maxQueuedBytes) {
      meters.count(Cut.NOT_READING);
      abandon();
      return;
    }
    boolean behindOthers = queuedBytes.get() > 0;
    ChannelFuture queued;
    try {
      queued = writer.write(burst, bound);
      if (queued != null) {
        queuedBytes.addAndGet(bound);
        queued.addListener(_ -> queuedBytes.addAndGet(-bound));
      }
    } catch (IOException gone) {
      abandon();
      return;
    } catch (RuntimeException | OutOfMemoryError e) {
      // The other viewers of this batch must still get theirs, and this one must not get a gap.
      LOG.error("a viewer is dropped, since its burst cannot be written", e);
      abandon();
      return;
    }
    watch.written(bound);
    messageBytes += bound - (long) Bursts.MAX_FRAME_HEAD_BYTES * burst.size();
    if (behindOthers && queued != null) {
      queued.addListener(_ -> answers.written(burst));
    } else {
      answers.written(burst);
    }
  }
}
