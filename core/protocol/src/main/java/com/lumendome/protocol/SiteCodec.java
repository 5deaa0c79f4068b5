package com.lumendome.protocol;

import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.TILES;
import static java.util.stream.Collectors.toList;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Bytes;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.HashTree;
import com.lumendome.media.Manifest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.CrowdMap;
import com.lumendome.protocol.SiteMessage.Directions;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Grant;
import com.lumendome.protocol.SiteMessage.MoveTo;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Neighbors;
import com.lumendome.protocol.SiteMessage.Outcome;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.Padding;
import com.lumendome.protocol.SiteMessage.PartsWanted;
import com.lumendome.protocol.SiteMessage.Psnrs;
import com.lumendome.protocol.SiteMessage.Ready;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Receipt;
import com.lumendome.protocol.SiteMessage.Refuges;
import com.lumendome.protocol.SiteMessage.Renewed;
import com.lumendome.protocol.SiteMessage.ReportTaken;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import com.lumendome.protocol.SiteMessage.ShowingStart;
import com.lumendome.protocol.SiteMessage.Slowness;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.SiteMessage.TilePiece;
import com.lumendome.protocol.SiteMessage.Welcome;
import com.lumendome.protocol.SiteMessage.YourTurn;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The wire format of what a site sends. Decoding throws {@link BadInputException}.
 *
 * <pre>
 * welcome       1 | site text | incarnation u64 | manifest
 * beat          2 | site time i64 | echo u32 | echo time i64 | standing u8 | leave u8
 * grant         3 | number u64 | from i64 | length u32 | bytes u32
 * segment head  4 | segment u32 | 7 seals | count u8 | proof | 72 sizes u24
 * base piece    5 | segment u32 | offset u32 | bytes
 * tile piece    6 | grant u64 | segment u32 | tile u8 | level u8 | size u32 | offset u32
 *                 | proof of 7, at offset 0 | bytes
 * crowd map     7 | segment u32 | map
 * neighbors     9 | count u8 | (address text | room u32)...
 * receipt      10 | chunk digest | outcome u8
 * renewed      11 | ticket text
 * goodbye      12 | reason u8 | counter u64 | cause text
 * ready        13 | room u32 | count u8 | site text...
 * pace         14 | slowness u8 | calm bid u16 | beat u16
 * move to      16 | address text
 * psnrs        17 | segment u32 | 432 steps u8
 * report taken 18 | number u32
 * refuges      19 | as neighbors
 * your turn    20
 * showing      21 | start i64
 * directions   22 | 4 times: count u8 | address text...
 * padding      23 | any bytes
 * parts wanted 24 | time u64
 * </pre>
 */
public final class SiteCodec {
  /** The most that {@link #encodeHead} writes. */
  public static final int MAX_HEAD_BYTES = 8_192;

  public static final int MAX_PIECE_BYTES = 512 * 1024;
  public static final int MAX_MESSAGE_BYTES = MAX_HEAD_BYTES + MAX_PIECE_BYTES;

  /** What a base piece costs besides its payload. */
  public static final int BASE_HEAD_BYTES = 9;

  private static final int TILE_PROOF = HashTree.depth(TILES);
  private static final int SEALS = LEVELS + 1;

  private static final byte WELCOME = 1;
  private static final byte BEAT = 2;
  private static final byte GRANT = 3;
  private static final byte SEGMENT_HEAD = 4;
  private static final byte BASE_PIECE = 5;
  private static final byte TILE_PIECE = 6;
  private static final byte CROWD_MAP = 7;
  private static final byte NEIGHBORS = 9;
  private static final byte RECEIPT = 10;
  private static final byte RENEWED = 11;
  private static final byte GOODBYE = 12;
  private static final byte READY = 13;
  private static final byte PACE = 14;
  private static final byte MOVE_TO = 16;
  private static final byte PSNRS = 17;
  private static final byte REPORT_TAKEN = 18;
  private static final byte REFUGES = 19;
  private static final byte YOUR_TURN = 20;
  private static final byte SHOWING_START = 21;
  private static final byte DIRECTIONS = 22;
  private static final byte PADDING = 23;
  private static final byte PARTS_WANTED = 24;

  private static final List<Standing> STANDINGS =
      List.of(Standing.WAITING, Standing.SEATED, Standing.CUT_OFF);
  private static final List<Slowness> SLOWNESSES =
      List.of(Slowness.NONE, Slowness.SHORT_OF_CPU, Slowness.NO_SOURCE, Slowness.SOURCES_CROWDED);
  private static final List<Outcome> OUTCOMES =
      List.of(Outcome.SAVED, Outcome.REFUSED, Outcome.RETRY);
  private static final List<Reason> REASONS =
      List.of(
          Reason.FULL,
          Reason.BAD_TICKET,
          Reason.BAD_MESSAGE,
          Reason.UNKNOWN_SHOW,
          Reason.SUPERSEDED,
          Reason.IDLE);

  private static final ThreadLocal<byte[]> SCRATCH =
      ThreadLocal.withInitial(() -> new byte[MAX_HEAD_BYTES]);

  private SiteCodec() {}

  /** The encoded length of a message, payload included. */
  public static int size(SiteMessage message) {
    if (message instanceof TilePiece piece) {
      return tileHeadBytes(piece.offset()) + piece.payload().length();
    } else if (message instanceof Beat) {
      return 23;
    } else if (message instanceof Grant) {
      return 25;
    } else if (message instanceof BasePiece piece) {
      return BASE_HEAD_BYTES + piece.payload().length();
    } else if (message instanceof SegmentHead head) {
      return 6 + (SEALS + head.proof().size()) * Digest.BYTES + 3 * TILES;
    } else if (message instanceof CrowdMap map) {
      return 5 + map.map().length;
    } else if (message instanceof Psnrs) {
      return 5 + Psnrs.ENTRIES;
    } else if (message instanceof Padding padding) {
      return 1 + padding.bytes();
    }
    ByteBuffer scratch = ByteBuffer.wrap(SCRATCH.get());
    encodeHead(message, scratch);
    return scratch.position();
  }

  /** What a tile piece costs besides its payload. */
  public static int tileHeadBytes(int offset) {
    return 23 + (offset == 0 ? TILE_PROOF * Digest.BYTES : 0);
  }

  /** Writes all of a message but a piece's payload, which the caller sends next, uncopied. */
  public static void encodeHead(SiteMessage message, ByteBuffer out) {
    if (message instanceof Welcome welcome) {
      Wire.putText(out.put(WELCOME), welcome.site());
      out.putLong(welcome.incarnation()).put(welcome.manifest().encode());
    } else if (message instanceof Beat beat) {
      out.put(BEAT).putLong(beat.siteUs()).putInt(beat.echo()).putLong(beat.echoAtUs());
      Wire.putChoice(out, STANDINGS, beat.standing());
      out.put((byte) (beat.leave() ? 1 : 0));
    } else if (message instanceof Grant grant) {
      out.put(GRANT).putLong(grant.number()).putLong(grant.fromUs());
      out.putInt((int) (grant.untilUs() - grant.fromUs())).putInt(grant.bytes());
    } else if (message instanceof SegmentHead head) {
      Wire.putDigests(out.put(SEGMENT_HEAD).putInt(head.segment()), head.seals());
      Wire.putDigests(out.put((byte) head.proof().size()), head.proof());
      for (int size : head.baseSizes()) {
        out.put((byte) (size >> 16)).putChar((char) size);
      }
    } else if (message instanceof BasePiece piece) {
      out.put(BASE_PIECE).putInt(piece.segment()).putInt(piece.offset());
    } else if (message instanceof TilePiece piece) {
      out.put(TILE_PIECE).putLong(piece.grant()).putInt(piece.segment());
      out.put((byte) piece.tile()).put((byte) piece.level());
      Wire.putDigests(out.putInt(piece.size()).putInt(piece.offset()), piece.proof());
    } else if (message instanceof CrowdMap map) {
      out.put(CROWD_MAP).putInt(map.segment()).put(map.map());
    } else if (message instanceof Neighbors neighbors) {
      putSites(out.put(NEIGHBORS), neighbors.sites());
    } else if (message instanceof Refuges refuges) {
      putSites(out.put(REFUGES), refuges.sites());
    } else if (message instanceof Padding padding) {
      out.put(PADDING).put(new byte[padding.bytes()]);
    } else if (message instanceof YourTurn) {
      out.put(YOUR_TURN);
    } else if (message instanceof ShowingStart start) {
      out.put(SHOWING_START).putLong(start.siteUs());
    } else if (message instanceof Directions to) {
      out.put(DIRECTIONS);
      for (List<String> addresses : List.of(to.sites(), to.refuges(), to.far(), to.close())) {
        putTexts(out, addresses);
      }
    } else if (message instanceof Ready ready) {
      putTexts(out.put(READY).putInt(ready.room()), ready.hears());
    } else if (message instanceof Pace pace) {
      Wire.putChoice(out.put(PACE), SLOWNESSES, pace.slowness());
      out.putChar((char) pace.calmBidMs()).putChar((char) pace.beatMs());
    } else if (message instanceof Receipt receipt) {
      Wire.putChoice(receipt.chunk().write(out.put(RECEIPT)), OUTCOMES, receipt.outcome());
    } else if (message instanceof MoveTo move) {
      Wire.putText(out.put(MOVE_TO), move.address());
    } else if (message instanceof Psnrs psnrs) {
      out.put(PSNRS).putInt(psnrs.segment()).put(psnrs.table());
    } else if (message instanceof ReportTaken taken) {
      out.put(REPORT_TAKEN).putInt(taken.number());
    } else if (message instanceof PartsWanted wanted) {
      out.put(PARTS_WANTED).putLong(wanted.nowMs());
    } else if (message instanceof Renewed renewed) {
      Wire.putText(out.put(RENEWED), renewed.ticket());
    } else if (message instanceof Goodbye goodbye) {
      Wire.putChoice(out.put(GOODBYE), REASONS, goodbye.reason());
      Wire.putText(out.putLong(goodbye.counter()), goodbye.cause());
    } else {
      throw new IllegalArgumentException("no wire format for " + message);
    }
  }

  /** Reads all that remains in the buffer. A piece's payload is a view of it, not a copy. */
  public static SiteMessage decode(ByteBuffer message) {
    return Wire.readAll(message, in -> read(in, false));
  }

  /** The same, but a message of a type that is not known counts as padding of its length. */
  public static SiteMessage decodeOrPad(ByteBuffer message) {
    return Wire.readAll(message, in -> read(in, true));
  }

  private static SiteMessage read(ByteBuffer in, boolean padsUnknown) {
    byte type = in.get();
    int length = 1 + in.remaining();
    SiteMessage message = read(type, in);
    if (message == null && padsUnknown) {
      return new Padding(Wire.rest(in).length);
    } else if (message == null) {
      throw new BadInputException("message type " + type + " is not known");
    } else if (type != BASE_PIECE && type != TILE_PIECE) {
      Wire.inRange(length, 1, MAX_HEAD_BYTES, "length");
    }
    return message;
  }

  private static @Nullable SiteMessage read(byte type, ByteBuffer in) {
    return switch (type) {
      case WELCOME -> new Welcome(Wire.text(in), in.getLong(), Manifest.decode(in));
      case BEAT ->
          new Beat(
              in.getLong(),
              in.getInt(),
              in.getLong(),
              Wire.choice(in, STANDINGS, "standing"),
              in.get() != 0);
      case GRANT -> grant(in);
      case SEGMENT_HEAD ->
          new SegmentHead(
              segment(in), Wire.digests(in, SEALS), Wire.digests(in, Wire.u8(in)), baseSizes(in));
      case BASE_PIECE -> new BasePiece(segment(in), in.getInt(), payload(in));
      case TILE_PIECE -> tilePiece(in);
      case CROWD_MAP -> new CrowdMap(segment(in), Wire.rest(in));
      case NEIGHBORS -> new Neighbors(sites(in));
      case REFUGES -> new Refuges(sites(in));
      case PADDING -> new Padding(Wire.rest(in).length);
      case YOUR_TURN -> new YourTurn();
      case SHOWING_START -> new ShowingStart(in.getLong());
      case DIRECTIONS ->
          new Directions(
              texts(in, 1, Directions.MAX),
              texts(in, 0, Directions.MAX),
              texts(in, 0, Directions.MAX),
              texts(in, 0, Directions.MAX));
      case MOVE_TO -> new MoveTo(Wire.text(in));
      case READY -> ready(in);
      case PACE ->
          new Pace(
              Wire.choice(in, SLOWNESSES, "slowness"),
              Wire.inRange(in.getChar(), 0, Pace.MAX_CALM_BID_MS, "time between bids"),
              Wire.inRange(in.getChar(), 0, Pace.MAX_BEAT_MS, "time between beats"));
      case RECEIPT -> new Receipt(Digest.read(in), Wire.choice(in, OUTCOMES, "outcome"));
      case PSNRS -> new Psnrs(segment(in), Wire.bytes(in, Psnrs.ENTRIES));
      case REPORT_TAKEN -> new ReportTaken(in.getInt());
      case PARTS_WANTED -> new PartsWanted(in.getLong());
      case RENEWED -> new Renewed(Wire.text(in));
      case GOODBYE -> new Goodbye(Wire.choice(in, REASONS, "reason"), in.getLong(), Wire.text(in));
      default -> null;
    };
  }

  private static Grant grant(ByteBuffer in) {
    long number = in.getLong();
    long fromUs = in.getLong();
    return new Grant(number, fromUs, fromUs + in.getInt(), in.getInt());
  }

  private static int[] baseSizes(ByteBuffer in) {
    int[] sizes = new int[TILES];
    for (int tile = 0; tile < TILES; tile++) {
      sizes[tile] = Wire.u8(in) << 16 | in.getChar();
    }
    return sizes;
  }

  private static TilePiece tilePiece(ByteBuffer in) {
    long grant = in.getLong();
    int segment = segment(in);
    int tile = Wire.inRange(Wire.u8(in), 0, TILES - 1, "tile");
    int level = Wire.inRange(Wire.u8(in), 1, Grid.TOP_LEVEL, "level");
    int size = Wire.inRange(in.getInt(), 1, SegmentIndex.MAX_TILE_BYTES, "tile size");
    int offset = Wire.inRange(in.getInt(), 0, size - 1, "offset");
    List<Digest> proof = Wire.digests(in, offset == 0 ? TILE_PROOF : 0);
    return new TilePiece(grant, segment, tile, level, size, offset, proof, payload(in));
  }

  private static void putSites(ByteBuffer out, List<Neighbor> sites) {
    out.put((byte) sites.size());
    for (Neighbor site : sites) {
      Wire.putText(out, site.address());
      out.putInt(site.room());
    }
  }

  private static List<Neighbor> sites(ByteBuffer in) {
    int count = Wire.inRange(Wire.u8(in), 0, Neighbors.MAX, "number of neighbors");
    List<Neighbor> sites = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      sites.add(
          new Neighbor(Wire.text(in), Wire.inRange(in.getInt(), 0, Integer.MAX_VALUE, "room")));
    }
    return sites;
  }

  private static Ready ready(ByteBuffer in) {
    int room = Wire.inRange(in.getInt(), 0, Integer.MAX_VALUE, "room");
    return new Ready(room, texts(in, 0, Ready.MAX));
  }

  private static void putTexts(ByteBuffer out, List<String> texts) {
    out.put((byte) texts.size());
    texts.forEach(text -> Wire.putText(out, text));
  }

  private static List<String> texts(ByteBuffer in, int least, int most) {
    int count = Wire.inRange(Wire.u8(in), least, most, "number of sites");
    return Stream.generate(() -> Wire.text(in)).limit(count).collect(toList());
  }

  private static int segment(ByteBuffer in) {
    return Wire.inRange(in.getInt(), 0, Manifest.MAX_SEGMENTS - 1, "segment");
  }

  private static Bytes payload(ByteBuffer in) {
    Wire.inRange(in.remaining(), 1, MAX_PIECE_BYTES, "payload length");
    Bytes payload = new Bytes(in.slice());
    ((Buffer) in).position(in.limit());
    return payload;
  }
}
