package com.lumendome.edge.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.link.PendingPayload;
import com.lumendome.media.Payload;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import com.lumendome.protocol.SiteMessage.TilePiece;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A third of what the site grants from disk is never read. */
class FailedReadsTest {
  private final SiteRig rig = new SiteRig(new Auction());

  private record Flaky(Payload bytes, Random random) implements PendingPayload {
    @Override
    public int length() {
      return bytes.length();
    }

    @Override
    public Payload slice(int offset, int length) {
      return new Flaky(bytes.slice(offset, length), random);
    }

    @Override
    public void startAll(List<PendingPayload> burst) {}

    @Override
    public boolean isReading() {
      return false;
    }

    @Override
    public @Nullable Payload take() {
      return random.nextInt(3) == 0 ? null : bytes;
    }

    @Override
    public void release() {}
  }

  @Test
  void theBaseLayerComesWholeInOrderAndInTime() {
    int segment = -1;
    int lacking = 0;
    int offset = 0;
    for (SiteMessage message : play().received) {
      if (message instanceof SegmentHead head) {
        assertThat(lacking).isZero();
        assertThat(head.segment()).isEqualTo(++segment);
        lacking = Arrays.stream(head.baseSizes()).sum();
        offset = 0;
      } else if (message instanceof BasePiece piece) {
        assertThat(List.of(piece.segment(), piece.offset())).containsExactly(segment, offset);
        offset += piece.payload().length();
        lacking -= piece.payload().length();
      }
    }
    assertThat(segment).isGreaterThan(20);
  }

  @Test
  void noTileGoesOnAfterAGapAndThoseThatWereLostAreSoldAgain() {
    Set<List<Integer>> whole = new HashSet<>();
    List<Integer> expected = List.of();
    for (TilePiece piece : play().got(TilePiece.class)) {
      if (piece.offset() > 0) {
        assertThat(List.of(piece.segment(), piece.tile(), piece.offset())).isEqualTo(expected);
      }
      int end = piece.offset() + piece.payload().length();
      expected = List.of(piece.segment(), piece.tile(), end);
      if (end == piece.size() && piece.segment() < 15) {
        whole.add(expected.subList(0, 2));
      }
    }
    // One try at each segment's 12 tiles would bring two of them.
    assertThat(whole).hasSizeGreaterThan(15 * 6);
  }

  private SiteRig.Viewer play() {
    Random random = new Random(1);
    rig.cache = bytes -> new Flaky(bytes, random);
    SiteRig.Viewer viewer = rig.join(1).getFirst();
    viewer.bytesPerSecond = 1_500_000;
    rig.run(20_000);
    return viewer;
  }
}
