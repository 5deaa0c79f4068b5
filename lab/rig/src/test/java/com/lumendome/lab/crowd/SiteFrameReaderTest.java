package com.lumendome.lab.crowd;

import static com.lumendome.lab.crowd.PieceHasherTest.randomBytes;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Bytes;
import com.lumendome.media.Digest;
import com.lumendome.media.Payload;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Grant;
import com.lumendome.protocol.SiteMessage.Piece;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import com.lumendome.protocol.SiteMessage.TilePiece;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class SiteFrameReaderTest {
  private static final List<Digest> SEVEN = Collections.nCopies(7, Digest.ZERO);

  @Property(tries = 200)
  void messagesComeWholeAndInOrderHoweverReadsCutThem(@ForAll long seed) {
    Random random = new Random(seed);
    Bytes tile = randomBytes(random, random.nextInt(2, 4 << random.nextInt(17)));
    int cut = random.nextInt(1, tile.length());
    List<SiteMessage> sent =
        List.of(
            new TilePiece(1, 0, 0, 1, tile.length(), 0, SEVEN, tile.slice(0, cut)),
            new Grant(2, 10, 20, 30),
            new TilePiece(
                2, 0, 0, 1, tile.length(), cut, List.of(), tile.slice(cut, tile.length() - cut)));
    List<SiteMessage> got = carry(sent, random);
    assertThat(got).map(SiteCodec::size).isEqualTo(sent.stream().map(SiteCodec::size).toList());
    assertThat(got.get(1)).isEqualTo(sent.get(1));
    assertThat(joined(got).digest()).isEqualTo(tile.digest());
  }

  @Property(tries = 200)
  void aBaseLayerMayBeCutByReadsAndByConnectionsAtOnce(@ForAll long seed) {
    Random random = new Random(seed);
    int[] sizes = random.ints(72, 1, 4_000).toArray();
    Bytes pack = randomBytes(random, Arrays.stream(sizes).sum());
    SegmentHead head = new SegmentHead(0, SEVEN, List.of(), sizes);
    List<SiteMessage> got = new ArrayList<>();
    for (int at = 0, length; at < pack.length(); at += length) {
      length = Math.min(pack.length() - at, random.nextInt(1, 40_000));
      got.addAll(carry(List.of(head, new BasePiece(0, at, pack.slice(at, length))), random));
    }
    Payload joined = joined(got);
    for (int i = 0, at = 0; i < sizes.length; at += sizes[i++]) {
      assertThat(joined.slice(at, sizes[i]).digest()).isEqualTo(pack.slice(at, sizes[i]).digest());
    }
  }

  @Test
  void aFrameThatIsMaskedOrTextOrAFragmentOrTooLongIsRefused() {
    for (String frame : List.of("82810000000014", "810114", "020114", "827f0000000000100000")) {
      assertThatThrownBy(() -> read(frame)).as(frame).isInstanceOf(BadInputException.class);
    }
  }

  @Test
  void aPingIsPassedOnAndACloseEndsTheConnection() {
    assertThat(read("89012a").<PingWebSocketFrame>readInbound().content().readByte())
        .isEqualTo((byte) 42);
    assertThat(read("8800").isOpen()).isFalse();
  }

  private static EmbeddedChannel read(String hex) {
    EmbeddedChannel viewer = new EmbeddedChannel(new SiteFrameReader(KnownTiles.NONE, _ -> {}));
    viewer.writeInbound(Unpooled.wrappedBuffer(HexFormat.of().parseHex(hex)));
    return viewer;
  }

  /** Over a new connection, in Netty's frames, and in reads of every size. */
  private static List<SiteMessage> carry(List<SiteMessage> messages, Random random) {
    EmbeddedChannel site = new EmbeddedChannel(new WebSocket13FrameEncoder(false));
    for (SiteMessage message : messages) {
      ByteBuffer out = ByteBuffer.allocate(SiteCodec.size(message));
      SiteCodec.encodeHead(message, out);
      if (message instanceof Piece piece) {
        out.put(((Bytes) piece.payload()).buffer().duplicate());
      }
      site.writeOutbound(new BinaryWebSocketFrame(Unpooled.wrappedBuffer(out.array())));
    }
    ByteBuf wire = Unpooled.wrappedBuffer(site.outboundMessages().toArray(ByteBuf[]::new));
    List<SiteMessage> got = new ArrayList<>();
    EmbeddedChannel viewer = new EmbeddedChannel(new SiteFrameReader(KnownTiles.NONE, got::add));
    while (wire.isReadable()) {
      int length = Math.min(wire.readableBytes(), 1 + random.nextInt(1 << random.nextInt(15)));
      viewer.writeInbound(wire.readBytes(length));
    }
    wire.release();
    return got;
  }

  private static Payload joined(List<SiteMessage> messages) {
    return PieceHasherTest.joined(
        messages.stream()
            .filter(Piece.class::isInstance)
            .map(it -> ((Piece) it).payload())
            .toList());
  }
}
