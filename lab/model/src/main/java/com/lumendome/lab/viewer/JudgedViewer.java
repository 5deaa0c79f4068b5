package com.lumendome.lab.viewer;

import com.lumendome.lab.report.TraceTally;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.player.Dialer;
import com.lumendome.player.Frame;
import com.lumendome.player.Tile;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.protocol.ViewerMessage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Plays a {@link TapedViewer}'s log afterwards. The real player gets each message at the time that
 * it came, and what it checks and displays is scored and recorded as in any run. What it sends goes
 * nowhere: the witnesses are told what was really sent.
 */
public final class JudgedViewer implements Sockets, Dialer.Connection {
  private final SimulatedViewer viewer;
  private final TraceTally traces;
  private PlayerObserver witness = new PlayerObserver() {};
  private Sockets.@Nullable Receiver receiver;
  private boolean open = true;
  private long unreadUs;
  private int uploads;
  private int saved;

  // The digests in the base layer and in the sharp tile that are arriving.
  private Map<Range, Digest> base = new HashMap<>();
  private Map<Range, Digest> sharp = new HashMap<>();

  private JudgedViewer(Stage stage, ViewerScript role) {
    traces = stage.scores().traces();
    viewer = SimulatedViewer.standingIn(stage, role, this, this::showingOnlyWhatItGets);
  }

  /** Takes the roles in the order of the log's pages, and returns them played to their end. */
  public static List<Spectator> judge(Path log, Stage stage, List<ViewerScript> roles)
      throws IOException {
    List<JudgedViewer> all = roles.stream().map(role -> new JudgedViewer(stage, role)).toList();
    ArrivalLog.read(log, (page, kind, timeUs, body) -> all.get(page).take(kind, timeUs, body));
    return all.stream().map(JudgedViewer::finish).toList();
  }

  private void take(ArrivalLog.Kind kind, long timeUs, ByteBuffer body) {
    switch (kind) {
      case SENT -> sent(ViewerCodec.decode(body), timeUs);
      case SENT_LATE -> witness.sentLate(0, body.getInt(), timeUs);
      case READ_LATE -> unreadUs = timeUs;
      case MESSAGE -> arrived(SiteCodec.decode(body), timeUs);
      case PIECE -> arrived(piece(body), timeUs);
      case ENDED -> receiverAt(timeUs).closed(timeUs);
    }
  }

  private void sent(ViewerMessage message, long atUs) {
    playUntil(atUs);
    viewer.deliver(atUs);
    uploads += message instanceof ViewerMessage.Upload ? 1 : 0;
    if (open) {
      if (message instanceof ViewerMessage.Bid bid && bid.urgent()) {
        witness.posed(bid.pose(), atUs);
      }
      witness.sent(0, message, atUs);
    }
  }

  private void arrived(SiteMessage message, long atUs) {
    base = message instanceof SiteMessage.SegmentHead ? new HashMap<>() : base;
    receiverAt(atUs).received(message, atUs);
  }

  private SiteMessage piece(ByteBuffer body) {
    int length = body.getInt();
    Map<Range, Digest> ended = new HashMap<>();
    for (int tiles = body.get(); tiles > 0; tiles--) {
      ended.put(new Range(body.getInt(), body.getInt()), Digest.read(body));
    }
    SiteMessage head = SiteCodec.decode(body);
    if (head instanceof SiteMessage.BasePiece it) {
      base.putAll(ended);
      return new SiteMessage.BasePiece(
          it.segment(), it.offset(), new Logged(base, it.offset(), length));
    }
    SiteMessage.TilePiece it = (SiteMessage.TilePiece) head;
    sharp = it.offset() == 0 ? new HashMap<>() : sharp;
    sharp.putAll(ended);
    return new SiteMessage.TilePiece(
        it.grant(),
        it.segment(),
        it.tile(),
        it.level(),
        it.size(),
        it.offset(),
        it.proof(),
        new Logged(sharp, it.offset(), length));
  }

  private Sockets.Receiver receiverAt(long atUs) {
    playUntil(atUs - 1);
    return Objects.requireNonNull(receiver);
  }

  private void playUntil(long untilUs) {
    while (viewer.wakeAtUs() <= untilUs) {
      viewer.advance(viewer.wakeAtUs());
    }
  }

  private Spectator finish() {
    playUntil(Spectator.NEVER - 1);
    traces.left(saved, Math.max(0, uploads - saved));
    return viewer;
  }

  /** Only the first dial was really made. */
  @Override
  public Dialer.Connection dial(String address, String ticket, Hello hello, Sockets.Receiver from) {
    receiver = receiver == null ? from : receiver;
    return this;
  }

  /** The log's times are those at the end of that link. */
  @Override
  public boolean includeOwnLink() {
    return true;
  }

  @Override
  public long unreadUs() {
    return unreadUs;
  }

  @Override
  public void send(ViewerMessage message) {}

  @Override
  public void close() {}

  private PlayerObserver showingOnlyWhatItGets(PlayerObserver all) {
    witness = all;
    return new PlayerObserver() {
      @Override
      public void dialed(int connection, String site, Hello hello, long nowUs) {
        if (connection == 0) {
          all.dialed(connection, site, hello, nowUs);
        }
      }

      @Override
      public void closed(int connection, long nowUs) {
        if (connection == 0) {
          open = false;
          all.closed(connection, nowUs);
        }
      }

      @Override
      public void arrived(int connection, SiteMessage message, long nowUs) {
        all.arrived(connection, message, nowUs);
        if (message instanceof SiteMessage.Receipt(Digest chunk, SiteMessage.Outcome outcome)
            && outcome == SiteMessage.Outcome.SAVED) {
          saved++;
          all.saved(chunk, nowUs);
        }
      }

      @Override
      public void readLate(long mostUs) {
        all.readLate(mostUs);
      }

      @Override
      public void baseReady(List<Tile> tiles, long nowUs) {
        all.baseReady(tiles, nowUs);
      }

      @Override
      public void displayed(@Nullable Frame frame, Gaze gaze, long nowUs) {
        all.displayed(frame, gaze, nowUs);
      }

      @Override
      public void placed(long positionUs, long nowUs) {
        all.placed(positionUs, nowUs);
      }

      @Override
      public void left(long leftUs) {
        all.left(leftUs);
      }
    };
  }

  private record Range(int offset, int length) {}

  /** Stands for bytes of which the log has the digests, of whole tiles only. */
  private record Logged(Map<Range, Digest> digests, int offset, int length) implements Payload {
    @Override
    public Payload slice(int from, int count) {
      return new Logged(digests, offset + from, count);
    }

    @Override
    public Payload followedBy(List<Payload> rest) {
      return slice(0, length + rest.stream().mapToInt(Payload::length).sum());
    }

    @Override
    public Digest digest() {
      return digests.getOrDefault(new Range(offset, length), Digest.ZERO);
    }
  }
}
