package com.lumendome.lab.viewer;

import com.lumendome.media.Grid;
import com.lumendome.player.Dialer;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.protocol.ViewerMessage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A viewer without a player, for a crowd that is short of CPU. It sends a {@link BidTape} to its
 * home site over its own link, and logs what comes back for a {@link JudgedViewer}. Only what a bid
 * says of the bytes and the base layer in hand is of this run.
 */
public final class TapedViewer implements Spectator {
  private final ViewerScript role;
  private final BidTape tape;
  private final String address;
  private final ArrivalLog.Page log;
  private final EmulatedViewerLink link;
  private final long goneByUs;
  private Dialer.@Nullable Connection connection;
  private int next;
  private long nextAtUs;
  private long welcomedAtUs = NEVER;
  private long receivedBytes;
  private int baseFrom;
  private int baseBytes;
  private int unanswered;
  private boolean gone;

  public TapedViewer(
      Stage stage, ViewerScript role, Sockets sockets, BidTape tape, ArrivalLog.Page log) {
    this.role = role;
    this.tape = tape;
    this.log = log;
    address = stage.addressOf().apply(role.viewer().site());
    link = new EmulatedViewerLink(stage, role.viewer(), sockets, log);
    goneByUs = stage.scenario().leaveUs(role.viewer()) + SimulatedViewer.SAVING_US;
    baseFrom = tape.hello().playhead().baseFrom();
    nextAtUs = role.viewer().joinUs();
  }

  @Override
  public long wakeAtUs() {
    long ownUs = gone ? NEVER : Math.min(nextAtUs, link.nextUrgentUs());
    return Math.min(ownUs, link.nextDepartureUs());
  }

  @Override
  public void advance(long nowUs) {
    while (!gone && Math.min(nextAtUs, link.nextUrgentUs()) <= nowUs) {
      step(Math.min(nextAtUs, link.nextUrgentUs()));
    }
    link.release(nowUs);
  }

  @Override
  public boolean backlogged(long nowUs) {
    return link.backlogUs(nowUs) > SimulatedViewer.MAX_BACKLOG_US;
  }

  private void step(long nowUs) {
    link.at(nowUs);
    if (connection == null) {
      connection = link.dial(address, role.ticket(), tape.hello());
    }
    for (var arrival = link.poll(nowUs); arrival != null; arrival = link.poll(nowUs)) {
      take(arrival);
    }
    List<BidTape.Sent> all = tape.messages();
    for (; welcomedAtUs <= nowUs && next < all.size() && all.get(next).atUs() <= nowUs; next++) {
      connection.send(upToDate(ViewerCodec.decode(ByteBuffer.wrap(all.get(next).message()))));
    }
    if (gone || nowUs >= goneByUs || (next == all.size() && unanswered <= 0)) {
      gone = true;
      connection.close();
    } else if (next == all.size()) {
      nextAtUs = nowUs + Grid.SEGMENT_US / SimulatedViewer.FRAMES_PER_SECOND;
    } else {
      nextAtUs = welcomedAtUs <= nowUs ? all.get(next).atUs() : goneByUs;
    }
  }

  private void take(EmulatedViewerLink.Arrival arrival) {
    SiteMessage message = arrival.message();
    if (message == null) {
      log.ended(arrival.atUs());
      gone = true;
      return;
    }
    receivedBytes += SiteCodec.size(message);
    switch (message) {
      case SiteMessage.Beat _ -> log.readLate(arrival.unreadUs());
      case SiteMessage.Welcome _ -> welcomedAtUs = arrival.atUs();
      case SiteMessage.Receipt _ -> unanswered--;
      case SiteMessage.SegmentHead head -> baseBytes = Arrays.stream(head.baseSizes()).sum();
      case SiteMessage.BasePiece piece
          when piece.offset() + piece.payload().length() == baseBytes ->
          baseFrom = piece.segment() + 1;
      default -> {}
    }
    log.arrived(0, message, arrival.atUs());
  }

  private ViewerMessage upToDate(ViewerMessage message) {
    if (!(message instanceof ViewerMessage.Bid bid)) {
      unanswered++;
      return message;
    }
    Playhead was = bid.playhead();
    int lacking = Math.max(baseFrom, was.positionMs() / Grid.SEGMENT_MS);
    return new ViewerMessage.Bid(
        bid.number(),
        bid.urgent(),
        new Playhead(was.epoch(), was.positionMs(), was.waitMs(), lacking),
        new LinkReport(bid.link().bytesPerSecond(), bid.link().roundTripMs(), receivedBytes),
        bid.maxLevel(),
        bid.pose(),
        bid.windows());
  }
}
