package com.lumendome.lab.crowd;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Bytes;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Payload;
import com.lumendome.media.SegmentIndex;
import com.lumendome.protocol.SiteMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class PieceHasherTest {
  @Property(tries = 200)
  void digestsAreThoseOfTheBytesHoweverTheyAreCut(@ForAll long seed) {
    Random random = new Random(seed);
    PieceHasher hasher = new PieceHasher(KnownTiles.NONE);
    int[] sizes = random.ints(72, 1, 40).toArray();
    Bytes pack = randomBytes(random, Arrays.stream(sizes).sum());
    Bytes tile = randomBytes(random, pack.length());
    List<Payload> packPieces = new ArrayList<>();
    List<Payload> tilePieces = new ArrayList<>();

    hasher.detach(new SiteMessage.SegmentHead(0, List.of(), List.of(), sizes), 0);
    for (int at = 0, length; at < pack.length(); at += length) {
      length = Math.min(pack.length() - at, random.nextInt(1, 200));
      packPieces.add(detach(hasher, new SiteMessage.BasePiece(0, at, pack.slice(at, length))));
      tilePieces.add(detach(hasher, piece(tile.length(), at, tile.slice(at, length))));
    }

    assertThat(joined(tilePieces).digest()).isEqualTo(tile.digest());
    for (int i = 0, at = 0; i < sizes.length; at += sizes[i++]) {
      assertThat(joined(packPieces).slice(at, sizes[i]).digest())
          .isEqualTo(pack.slice(at, sizes[i]).digest());
    }
  }

  @Property(tries = 500)
  void aBaseLayerMayGoOnOnAnotherConnectionAfterAnyPiece(@ForAll long seed) {
    Random random = new Random(seed);
    int[] sizes = random.ints(72, 1, 40).toArray();
    Bytes pack = randomBytes(random, Arrays.stream(sizes).sum());
    List<Payload> pieces = new ArrayList<>();

    PieceHasher hasher = null;
    for (int at = 0, length; at < pack.length(); at += length) {
      if (hasher == null || random.nextInt(5) == 0) {
        hasher = new PieceHasher(KnownTiles.NONE);
        hasher.detach(new SiteMessage.SegmentHead(0, List.of(), List.of(), sizes), 0);
      }
      length = Math.min(pack.length() - at, random.nextInt(1, 100));
      pieces.add(detach(hasher, new SiteMessage.BasePiece(0, at, pack.slice(at, length))));
    }

    Payload joined = joined(pieces);
    for (int i = 0, at = 0; i < sizes.length; at += sizes[i++]) {
      assertThat(joined.slice(at, sizes[i]).digest()).isEqualTo(pack.slice(at, sizes[i]).digest());
    }
  }

  @Test
  void whatIsNotOneWholeTileIsVouchedForByNothing() {
    PieceHasher hasher = new PieceHasher(KnownTiles.NONE);
    Bytes tile = randomBytes(new Random(1), 10);

    Payload abandoned = detach(hasher, piece(10, 0, tile.slice(0, 4)));
    Payload start = detach(hasher, piece(10, 0, tile.slice(0, 4)));
    Payload end = detach(hasher, piece(10, 4, tile.slice(4, 6)));

    assertThat(start.followedBy(List.of(end)).digest()).isEqualTo(tile.digest());
    assertThat(List.of(start.digest(), end.digest())).containsOnly(Digest.ZERO);
    assertThatThrownBy(() -> abandoned.followedBy(List.of(end)))
        .isInstanceOf(BadInputException.class);
  }

  @Property(tries = 200)
  void aChangedCopyIsCaughtBeforeAndAfterItsTileIsKnown(@ForAll long seed) {
    Random random = new Random(seed);
    byte[] right = new byte[random.nextInt(2, 3_000)];
    random.nextBytes(right);
    byte[] wrong = right.clone();
    wrong[random.nextInt(wrong.length)] ^= (byte) random.nextInt(1, 256);
    Digest digest = Digest.of(right);
    SegmentIndex.Entry entry = new SegmentIndex.Entry(right.length, 40, digest);
    SegmentIndex index = new SegmentIndex(Collections.nCopies(Grid.LEVELS * Grid.TILES, entry));
    KnownTiles known = new KnownTiles(new KnownTiles.OfSegment[] {new KnownTiles.OfSegment(index)});

    assertThat(arrive(known, wrong, random)).isEqualTo(Digest.of(wrong));
    assertThat(arrive(known, right, random)).isEqualTo(digest);
    assertThat(arrive(known, wrong, random)).isEqualTo(Digest.ZERO);
    assertThat(arrive(known, Arrays.copyOf(right, right.length + 1), random))
        .isEqualTo(Digest.ZERO);
    assertThat(arrive(known, right, random)).isEqualTo(digest);
  }

  /** The digest that a new connection gives a tile that comes in two pieces. */
  private static Digest arrive(KnownTiles known, byte[] bytes, Random random) {
    PieceHasher hasher = new PieceHasher(known);
    Bytes tile = new Bytes(ByteBuffer.wrap(bytes));
    int cut = random.nextInt(1, bytes.length);
    Payload start = detach(hasher, piece(bytes.length, 0, tile.slice(0, cut)));
    Payload end = detach(hasher, piece(bytes.length, cut, tile.slice(cut, bytes.length - cut)));
    return start.followedBy(List.of(end)).digest();
  }

  private static SiteMessage piece(int size, int offset, Payload bytes) {
    return new SiteMessage.TilePiece(1, 0, 0, 1, size, offset, List.of(), bytes);
  }

  private static Payload detach(PieceHasher hasher, SiteMessage piece) {
    return ((SiteMessage.Piece) hasher.detach(piece, 0)).payload();
  }

  static Payload joined(List<Payload> pieces) {
    return pieces.getFirst().followedBy(pieces.subList(1, pieces.size()));
  }

  static Bytes randomBytes(Random random, int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return new Bytes(ByteBuffer.wrap(bytes));
  }
}
