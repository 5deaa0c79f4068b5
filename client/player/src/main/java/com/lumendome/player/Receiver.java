package com.lumendome.player;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.VideoCodec;
import com.lumendome.media.VideoFormat;
import com.lumendome.player.buffer.MediaChecker;
import com.lumendome.player.buffer.PartialBase;
import com.lumendome.player.buffer.TileBuffer;
import com.lumendome.player.connection.LinkMeter;
import com.lumendome.player.connection.SiteConnection;
import com.lumendome.player.failover.Failover;
import com.lumendome.player.report.TraceUploader;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.CrowdMap;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.MoveTo;
import com.lumendome.protocol.SiteMessage.Neighbors;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.Piece;
import com.lumendome.protocol.SiteMessage.Ready;
import com.lumendome.protocol.SiteMessage.Refuges;
import com.lumendome.protocol.SiteMessage.Renewed;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import com.lumendome.protocol.SiteMessage.TilePiece;
import com.lumendome.protocol.SiteMessage.Welcome;
import com.lumendome.protocol.SiteMessage.YourTurn;
import java.util.Optional;

/** Hands each message from a site to the part of the player that it concerns. */
final class Receiver {
  private final PlayerConfig config;
  private final Cameras cameras;
  private final PlayerListener listener;
  private final TileBuffer buffer;
  private final PartialBase partial;
  private final LinkMeter meter;
  private final Bidding bidding;
  private final Failover failover;
  private final TraceUploader uploader;

  private String ticket;
  private String site = "";
  private int connections;
  private boolean switched;
  private int rejected;

  Receiver(
      PlayerConfig config,
      Cameras cameras,
      PlayerListener listener,
      TileBuffer buffer,
      PartialBase partial,
      LinkMeter meter,
      Bidding bidding,
      Failover failover,
      TraceUploader uploader) {
    this.config = config;
    this.cameras = cameras;
    this.listener = listener;
    this.buffer = buffer;
    this.partial = partial;
    this.meter = meter;
    this.bidding = bidding;
    this.failover = failover;
    this.uploader = uploader;
    this.ticket = config.ticket();
  }

  /** The latest ticket, which a site may have renewed. */
  String ticket() {
    return ticket;
  }

  void replaceTicket(String replacement) {
    ticket = replacement;
  }

  /** The site that the player last played from. */
  String site() {
    return site;
  }

  int moves() {
    return Math.max(0, connections - 1);
  }

  /** To come back to the same site for another camera is no move. */
  void switchesCamera() {
    switched = true;
  }

  /** How much media has failed its check. */
  int rejected() {
    return rejected;
  }

  /** Returns whether the message may call for a decision, which cannot wait for the next tick. */
  boolean take(SiteConnection connection, SiteMessage message, int bytes, long nowUs) {
    try {
      return dispatch(connection, message, bytes, nowUs);
    } catch (BadInputException e) {
      reject(String.valueOf(e.getMessage()), nowUs);
      // A bad sharp tile costs only itself. Anything else leaves a hole that this site won't fill.
      if (message instanceof TilePiece) {
        connection.badTiles++;
      } else {
        partial
            .forget(); // What was in hand may have been the cause, and must not fail the next site.
        failover.failed(connection, String.valueOf(e.getMessage()), nowUs);
      }
      return false;
    }
  }

  /** The player bids on this connection from now on. */
  void play(SiteConnection connection, long nowUs) {
    connections += switched && site.equals(connection.site) ? 0 : 1;
    switched = false;
    site = connection.site;
    listener.connected(connection.socket, site, nowUs);
    if (connection.isInvited()) {
      connection.socket.send(buffer.heldTiles());
    }
    uploader.resendAll();
    bidding.restart();
  }

  private boolean dispatch(SiteConnection connection, SiteMessage message, int bytes, long nowUs) {
    if (message instanceof Neighbors neighbors) {
      failover.learnNeighbors(connection, neighbors.sites());
    } else if (message instanceof Refuges refuges) {
      failover.learnRefuges(connection, refuges.sites());
    } else if (message instanceof YourTurn) {
      failover.called(connection);
    } else if (message instanceof MoveTo move) {
      failover.moveTo(connection, move.address(), nowUs);
    } else if (message instanceof Renewed renewed) {
      ticket = renewed.ticket();
    } else if (message instanceof Pace pace) {
      failover.paced(connection, pace, nowUs);
    } else if (message instanceof Ready ready) {
      failover.ready(connection, ready, nowUs);
    } else if (message instanceof Goodbye goodbye) {
      failover.goodbye(connection, goodbye, nowUs);
    } else if (message instanceof Welcome welcome && connection.media == null) {
      welcome(connection, welcome, nowUs);
    } else {
      if (connection.media != null) {
        stream(connection, connection.media, message, bytes, nowUs);
      } else if (message instanceof Piece) {
        failover.linkBusy(nowUs);
      }
      return message instanceof BasePiece && !connection.equals(failover.playing());
    }
    return !(message instanceof Neighbors || message instanceof Refuges);
  }

  private void stream(
      SiteConnection connection, MediaChecker media, SiteMessage message, int bytes, long nowUs) {
    boolean playing = connection.equals(failover.playing());
    meter.message(
        connection.burst, bytes, message instanceof Piece, connection.socket.recordBytes(), nowUs);
    if (message instanceof Beat beat && playing) {
      connection.beat(beat, nowUs).ifPresent(meter::roundTrip);
      failover.rivalry().stands(beat.standing(), nowUs);
    } else if (message instanceof Beat beat) {
      connection.beat(beat, nowUs);
    } else if (message instanceof SegmentHead head) {
      media.head(head);
    } else if (message instanceof BasePiece piece) {
      base(connection, media, piece, nowUs);
    } else if (message instanceof TilePiece piece) {
      media.sharp(piece, nowUs);
    } else if (message instanceof CrowdMap map) {
      bidding.crowdMap(map.segment(), map.map());
    }
  }

  private void base(SiteConnection connection, MediaChecker media, BasePiece piece, long nowUs) {
    int missing = buffer.firstMissingBase();
    if (!media.base(piece, nowUs)) {
      reject("two sites' pieces of segment " + piece.segment() + " are not the show's", nowUs);
      bidding.sought();
    }
    connection.delivered = true;
    failover.baseCame(piece.payload().length(), nowUs);
    if (piece.segment() <= missing) {
      failover.fed(connection, nowUs);
    }
    if (connection.equals(failover.playing())) {
      bidding.bidIfLinkChanged(connection, nowUs);
    } else if (buffer.firstMissingBase() > missing) {
      bidding.changed(); // The playing site need not send that one.
    }
  }

  public boolean knowsLongGops() {
    Manifest manifest = buffer.show();
    VideoFormat video = manifest == null ? null : manifest.video();
    return video != null && video.baseGops().seconds() > 1;
  }

  /** Once it has begun, it keeps to one of its camera's two shows. */
  boolean prefersAv1() {
    Manifest manifest = buffer.show();
    VideoFormat video = manifest == null ? null : manifest.video();
    return cameras.wanted().twin() != null && (video == null || video.codec() == VideoCodec.AV1);
  }

  private void welcome(SiteConnection connection, Welcome welcome, long nowUs) {
    Digest id = welcome.manifest().id();
    Manifest manifest = buffer.show();
    if (!id.equals(cameras.wanted().show()) && !id.equals(cameras.wanted().twin())) {
      throw new BadInputException("site " + welcome.site() + " sent another show's manifest");
    }
    if (manifest != null && !manifest.equals(welcome.manifest())) {
      failover.goodbye(
          connection,
          Goodbye.of(
              SiteMessage.Reason.UNKNOWN_SHOW,
              "the show is no longer there in this codec; open it again"),
          nowUs);
      return;
    }
    Optional<String> unplayable = listener.whyUnplayable(welcome.manifest());
    if (unplayable.isPresent()) {
      failover.giveUp(
          new PlayerException(PlayerException.Kind.UNSUPPORTED_CODEC, unplayable.get()));
    } else if (failover.welcomed(connection, nowUs)) {
      buffer.showIs(welcome.manifest());
      bidding.welcomed(welcome.manifest());
      listener.welcomed(welcome.manifest());
      connection.media =
          new MediaChecker(welcome.manifest(), buffer, partial, listener, config.keepBytes());
      connection.site = welcome.site();
      connection.delivered = !isOwedBase(connection.hello);
    }
  }

  private void reject(String cause, long nowUs) {
    rejected++;
    listener.rejected(cause, nowUs);
  }

  /** A site sends a segment even to a full buffer, if it fits in the spare ones. */
  private boolean isOwedBase(Hello hello) {
    int playing = hello.playhead().positionMs() / Grid.SEGMENT_MS;
    int limit = playing + hello.bufferSegments() + Hello.SPARE_SEGMENTS;
    return hello.playhead().baseFrom() < Math.min(buffer.segments(), limit);
  }
}
