package com.lumendome.lab.crowd;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Bytes;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Payload;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import com.lumendome.protocol.SiteMessage.TilePiece;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.zip.Adler32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Hashes one connection's tiles as their pieces come off the socket, and keeps only the digests. A
 * viewer holds each message for as long as its own link would take to carry it, and holding the
 * bytes of a 10 Gbps link that long costs a copy and more than a gigabyte of garbage a second.
 *
 * <p>A tile that is {@link KnownTiles known} is compared by two checksums of all its bytes.
 */
final class PieceHasher {
  private final KnownTiles known;
  private final Sums baseSums = new Sums();
  private final Sums sharpSums = new Sums();
  private Tiles base = new Tiles(baseSums, null, 0, 0);
  private Tiles sharp = new Tiles(sharpSums, null, 0, 0);
  private @Nullable Span arriving;

  PieceHasher(KnownTiles known) {
    this.known = known;
  }

  /**
   * The same message, which no longer refers to the buffer that it was decoded from.
   *
   * @param bytesToCome what a piece's payload still lacks, and {@link #addRest} will be given
   */
  SiteMessage detach(SiteMessage message, int bytesToCome) {
    return switch (message) {
      case SegmentHead head -> {
        base = new Tiles(baseSums, known.of(head.segment()), 0, Grid.BASE_LEVEL, head.baseSizes());
        yield head;
      }
      case BasePiece piece ->
          new BasePiece(
              piece.segment(),
              piece.offset(),
              begin(base.nextBase(piece.offset(), piece.payload().length() + bytesToCome), piece));
      case TilePiece piece -> {
        List<Digest> proof = piece.proof();
        if (piece.offset() == 0) {
          KnownTiles.OfSegment segment = known.of(piece.segment());
          sharp = new Tiles(sharpSums, segment, piece.tile(), piece.level(), piece.size());
          proof = segment == null ? proof : segment.sameProof(piece.tile(), piece.level(), proof);
        }
        yield new TilePiece(
            piece.grant(),
            piece.segment(),
            piece.tile(),
            piece.level(),
            piece.size(),
            piece.offset(),
            proof,
            begin(sharp.next(piece.payload().length() + bytesToCome), piece));
      }
      default -> message;
    };
  }

  /** Takes more bytes of the piece that was detached last. */
  void addRest(ByteBuffer bytes) {
    Span span = Objects.requireNonNull(arriving);
    if (span.loose != null) {
      span.loose.keep(bytes, span.tiles.received - span.offset, span.length);
    }
    span.tiles.add(bytes);
  }

  private Span begin(Span span, SiteMessage.Piece piece) {
    arriving = span;
    addRest(((Bytes) piece.payload()).buffer().duplicate());
    return span;
  }

  /** The sums of the tile that is arriving. */
  private static final class Sums {
    private final MessageDigest sha = Digest.sha256();
    private final Adler32 adler = new Adler32();
    private final CRC32C crcC = new CRC32C();
    private boolean hashing;

    void start(boolean hash) {
      hashing = hash;
      if (hash) {
        sha.reset();
      }
      adler.reset();
      crcC.reset();
    }

    void add(ByteBuffer bytes) {
      int from = bytes.position();
      adler.update(bytes);
      crcC.update(bytes.position(from));
      if (hashing) {
        sha.update(bytes.position(from));
      }
    }

    /** The two are unrelated, so together they miss about one change in 2^60. */
    long checksum() {
      return adler.getValue() << Integer.SIZE | crcC.getValue();
    }
  }

  /** Tiles of one level and of known sizes, that arrive end to end. */
  private static final class Tiles {
    private final Sums sums;
    private final KnownTiles.@Nullable OfSegment known;
    private final int firstTile;
    private final int level;
    private final int[] ends;
    private final Digest[] digests;
    private int received;
    private int complete;

    /** The tile whose beginning came on another connection, if there is one. */
    private int cut = -1;

    Tiles(Sums sums, KnownTiles.@Nullable OfSegment known, int firstTile, int level, int... sizes) {
      this.sums = sums;
      this.known = known;
      this.firstTile = firstTile;
      this.level = level;
      ends = sizes.clone();
      for (int tile = 1; tile < ends.length; tile++) {
        ends[tile] += ends[tile - 1];
      }
      digests = new Digest[ends.length];
      Arrays.fill(digests, Digest.ZERO);
      startTile();
    }

    /** A site may begin a base layer in the middle, where another has left off. */
    Span nextBase(int offset, int length) {
      if (received == 0 && offset > 0) {
        received = offset;
        complete = tileAt(received);
        cut = received > start(complete) ? complete : -1;
        startTile();
      }
      int from = received;
      int to = from + length;
      int first = tileAt(from);
      int lead =
          first == ends.length || from == start(first) ? 0 : Math.min(to, ends[first]) - from;
      int trail = Math.clamp(to - start(tileAt(to)), 0, to - from - lead);
      return new Span(this, from, length, new Loose(new byte[lead], new byte[trail]));
    }

    Span next(int length) {
      return new Span(this, received, length, null);
    }

    void add(ByteBuffer bytes) {
      int end = received + bytes.remaining();
      while (received < end && complete < ends.length) {
        int length = Math.min(end, ends[complete]) - received;
        sums.add(bytes.limit(bytes.position() + length));
        received += length;
        if (received == ends[complete]) {
          digests[complete] = complete == cut ? Digest.ZERO : endTile();
          complete++;
          startTile();
        }
      }
      received = end;
    }

    private void startTile() {
      if (complete < ends.length) {
        sums.start(known == null || !known.knows(firstTile + complete, level));
      }
    }

    private Digest endTile() {
      int tile = firstTile + complete;
      if (known != null && !sums.hashing) {
        int size = ends[complete] - start(complete);
        return known.digestOf(tile, level, size, sums.checksum());
      }
      Digest digest = Digest.read(ByteBuffer.wrap(sums.sha.digest()));
      if (known != null) {
        known.hashed(tile, level, digest, sums.checksum());
      }
      return digest;
    }

    /** Bytes that are not exactly one whole tile get a digest that no index vouches for. */
    Digest digest(int offset, int length) {
      int tile = Arrays.binarySearch(ends, offset + length);
      return tile >= 0 && offset == start(tile) ? digests[tile] : Digest.ZERO;
    }

    /** The base layer that these pieces make up, which came on more than one connection. */
    Tiles spliced(List<Span> pieces) {
      int[] sizes = IntStream.range(0, ends.length).map(tile -> ends[tile] - start(tile)).toArray();
      Tiles whole = new Tiles(new Sums(), null, 0, level, sizes);
      for (int tile = 0; tile < ends.length; tile++) {
        int from = start(tile);
        int to = ends[tile];
        List<Span> parts = pieces.stream().filter(it -> it.offset < to && it.end() > from).toList();
        MessageDigest sha = Digest.sha256();
        for (Span part : parts) {
          if (part.loose != null) {
            sha.update(part.offset > from ? part.loose.lead : part.loose.trail);
          }
        }
        whole.digests[tile] =
            parts.size() == 1
                ? parts.getFirst().tiles.digest(from, to - from)
                : Digest.read(ByteBuffer.wrap(sha.digest()));
      }
      return whole;
    }

    private int start(int tile) {
      return tile == 0 ? 0 : ends[tile - 1];
    }

    /** The tile that holds this byte, or the number of tiles. */
    private int tileAt(int offset) {
      int found = Arrays.binarySearch(ends, offset);
      return found >= 0 ? found + 1 : -found - 1;
    }
  }

  /** The bytes of a base piece before its first whole tile and after its last, which are kept. */
  private record Loose(byte[] lead, byte[] trail) {
    /** Takes bytes that begin so far into a piece of this length. */
    void keep(ByteBuffer bytes, int offset, int pieceLength) {
      copyOverlap(bytes, offset, lead);
      copyOverlap(bytes, offset - (pieceLength - trail.length), trail);
    }

    private static void copyOverlap(ByteBuffer bytes, int offset, byte[] into) {
      int from = Math.max(0, offset);
      int to = Math.min(into.length, offset + bytes.remaining());
      if (from < to) {
        bytes.get(bytes.position() + from - offset, into, from, to - from);
      }
    }
  }

  /** Stands for bytes that have been hashed and dropped. */
  private record Span(Tiles tiles, int offset, int length, @Nullable Loose loose)
      implements Payload {
    int end() {
      return offset + length;
    }

    @Override
    public Payload slice(int from, int count) {
      return count == length ? this : new Span(tiles, offset + from, count, null);
    }

    @Override
    public Payload followedBy(List<Payload> rest) {
      List<Span> pieces = new ArrayList<>(List.of(this));
      for (Payload part : rest) {
        if (!(part instanceof Span next)
            || next.offset != pieces.getLast().end()
            || !(next.tiles.equals(tiles) || tiles.level == Grid.BASE_LEVEL)) {
          throw new BadInputException("pieces of different tiles cannot be joined");
        }
        pieces.add(next);
      }
      Span last = pieces.getLast();
      Tiles whole = last.tiles.equals(tiles) ? tiles : tiles.spliced(pieces);
      return new Span(whole, offset, last.end() - offset, null);
    }

    @Override
    public Digest digest() {
      return tiles.digest(offset, length);
    }
  }
}
