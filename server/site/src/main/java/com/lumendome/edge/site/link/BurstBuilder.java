package com.lumendome.edge.site.link;

import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.Grant;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.Padding;
import com.lumendome.protocol.SiteMessage.ReportTaken;
import com.lumendome.protocol.SiteMessage.TilePiece;
import java.util.ArrayList;
import java.util.List;

/** One viewer's next burst. Everything put in is charged to the site's link and the viewer's. */
public final class BurstBuilder {
  private static final long LONG_QUEUE_US = 500_000;
  private static final int WEBSOCKET_HEAD_BYTES = 4;

  /** Notices are advice or are asked for again, so past this many they are dropped. */
  private static final int MAX_NOTICES = 256;

  private final ViewerLink link;
  private final LinkSlice budget;
  private final ViewerPath path;
  private final List<SiteMessage> media = new ArrayList<>();
  private final List<SiteMessage> notices = new ArrayList<>();
  private final List<PendingPayload> reads = new ArrayList<>();
  private long grantNumber;
  private int grantBytes;
  private long mediaBytes;
  private boolean prompt = true;
  private long sentAtUs;
  private long maxQuietUs;

  public BurstBuilder(ViewerLink link, LinkSlice budget, ViewerPath path) {
    this.link = link;
    this.budget = budget;
    this.path = path;
    beatEvery(Pace.USUAL.beatMs());
  }

  /** Sets how often the viewer hears something, at least. */
  public void beatEvery(int ms) {
    maxQuietUs = ms * 1_000L - budget.length().us() / 2;
  }

  /** Brings the path up to date, and books what TCP has resent on it. */
  public void startTick(long nowUs) {
    budget.spendOnOverhead(path.tick(link.tcp(), nowUs));
    if (path.takeProbe(nowUs)) {
      link.probeAgain();
    }
  }

  /** The media that never left because it could not be read, which no longer counts as sent. */
  public List<SiteMessage> takeBack() {
    List<SiteMessage> unsent = link.takeBack();
    for (int i = 0; i < unsent.size(); i++) {
      int bytes = SiteCodec.size(unsent.get(i));
      path.takeBack(bytes);
      mediaBytes -= Math.min(mediaBytes, bytes);
    }
    return unsent;
  }

  /** What fits in the site's tick without making the viewer's queue longer than {@code queueUs}. */
  public long roomBytes(long queueUs) {
    // What may queue for long may also wait for TCP's window to open.
    long window = queueUs > LONG_QUEUE_US ? path.growingWindowRoomBytes() : path.windowRoomBytes();
    return link.writable() ? Math.min(Math.min(budget.left(), window), path.roomBytes(queueUs)) : 0;
  }

  /** The same for sharp tiles, which must not hold up a later base layer. */
  public long sharpRoomBytes(long queueUs) {
    return Math.min(roomBytes(queueUs), path.sharpRoomBytes());
  }

  /** What the viewer's link carries in so long. */
  public long bytesIn(long us) {
    return (long) Math.ceil(path.bytesPerSecond() * us / 1e6);
  }

  /**
   * A head cannot be cut, so it may overrun the viewer's queue, but never the site's tick. On a
   * very narrow link, what no tick is sure to hold is sent all the same, and the next ones pay.
   */
  public boolean siteHasRoom(int bytes) {
    return bytes <= budget.left() || (budget.left() > 0 && budget.mayExceedEveryTick(bytes));
  }

  public boolean siteMayGrant(int bytes) {
    return budget.mayGrant(bytes);
  }

  public void addBase(SiteMessage message) {
    int bytes = SiteCodec.size(message);
    int inThisTick = (int) Math.min(bytes, budget.left());
    budget.spendOnBase(inThisTick);
    budget.spendOnOverhead(bytes - inThisTick);
    path.sent(bytes);
    mediaBytes += bytes;
    media.add(message);
  }

  /** The grant that this tick's tile pieces name. */
  public long grantNumber() {
    if (grantNumber == 0) {
      grantNumber = budget.nextGrantNumber();
    }
    return grantNumber;
  }

  public void addSharp(TilePiece piece) {
    int bytes = SiteCodec.size(piece);
    budget.spendOnGrant(bytes);
    path.sent(bytes);
    grantBytes += bytes;
    mediaBytes += bytes;
    media.add(piece);
  }

  /** All base layer and tiles that this connection has been given. */
  public long mediaBytes() {
    return mediaBytes;
  }

  /** Goes with the next burst. Returns false if it was dropped. */
  public boolean addNotice(SiteMessage message) {
    return notices.size() < MAX_NOTICES && notices.add(message);
  }

  /** Makes the next tick send a burst even if it has no media for this viewer. */
  public void prompt() {
    prompt = true;
  }

  /**
   * Whether the burst should go now.
   *
   * @param mayQueue whether a prompted burst may join a full socket's queue. That saves it a tick,
   *     but while CPU is short it would only keep the viewer's tiles out
   */
  public boolean due(boolean mayQueue, long nowUs) {
    return !media.isEmpty() || (prompt && mayQueue) || (nowUs >= dueAtUs() && link.writable());
  }

  /** When the next burst must leave, if it has no media. */
  public long dueAtUs() {
    return prompt ? sentAtUs : sentAtUs + maxQuietUs;
  }

  public boolean prompted() {
    return prompt;
  }

  /** Whether the next burst would be a bare sign of life, so that media can ride in it for free. */
  public boolean idle(long nowUs) {
    return !prompt && media.isEmpty() && nowUs - sentAtUs >= maxQuietUs - budget.length().us();
  }

  public boolean granted() {
    return grantBytes > 0;
  }

  public Grant grant() {
    return new Grant(grantNumber, budget.fromUs(), budget.untilUs(), grantBytes);
  }

  public void flush(Beat beat) {
    List<SiteMessage> burst = new ArrayList<>(2 + media.size() + notices.size());
    burst.add(charged(beat));
    if (granted()) {
      burst.add(charged(grant()));
    }
    int beforeMedia = burst.size();
    burst.addAll(media);
    startReads();
    for (SiteMessage notice : notices) {
      // A player that had its picture first would begin to play outside its showing.
      boolean first = notice instanceof SiteMessage.ShowingStart;
      burst.add(first ? beforeMedia++ : burst.size(), charged(notice));
    }
    write(burst, media.isEmpty() || (prompt && !path.paced()));
    media.clear();
    notices.clear();
    grantNumber = 0;
    grantBytes = 0;
    prompt = false;
    sentAtUs = beat.siteUs();
  }

  /** For the messages that open and end a connection. */
  public void sendNow(SiteMessage... messages) {
    List<SiteMessage> burst = new ArrayList<>(messages.length);
    for (SiteMessage message : messages) {
      burst.add(charged(message));
    }
    write(burst, true);
  }

  /**
   * For a new connection that would idle until its first base layer can leave. Each window of
   * padding saves that a round trip of slow start. See journal/first-flight.md.
   */
  public void openWindow() {
    for (long left = path.paddingBytes(link.tcp()); left > 0; left -= Padding.MAX_BYTES) {
      sendNow(new Padding((int) Math.min(left, Padding.MAX_BYTES)));
    }
  }

  /** For a session that ends. The next site would count again what this one has not confirmed. */
  public void sendConfirmations() {
    SiteMessage[] owed =
        notices.stream()
            .filter(it -> it instanceof ReportTaken(int number) && number > 0)
            .toArray(SiteMessage[]::new);
    if (owed.length > 0) {
      sendNow(owed);
    }
  }

  public void close() {
    link.close();
  }

  private void startReads() {
    for (SiteMessage message : media) {
      PendingPayload pending = UnreadMedia.pendingOf(message);
      if (pending != null) {
        reads.add(pending);
      }
    }
    if (!reads.isEmpty()) {
      reads.getFirst().startAll(reads);
      reads.clear();
    }
  }

  private SiteMessage charged(SiteMessage message) {
    int bytes = SiteCodec.size(message);
    budget.spendOnOverhead(bytes);
    path.sent(bytes);
    return message;
  }

  /** Media that TCP paces is never first: out of its turn, it could overflow the link's queue. */
  private void write(List<SiteMessage> burst, boolean first) {
    budget.spendOnOverhead(LinkBudget.BURST_OVERHEAD_BYTES + burst.size() * WEBSOCKET_HEAD_BYTES);
    if (first) {
      link.sendFirst(burst);
    } else {
      link.send(burst);
    }
  }
}
