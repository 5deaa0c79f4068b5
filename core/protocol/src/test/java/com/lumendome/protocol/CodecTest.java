package com.lumendome.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Bytes;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.media.Pose;
import com.lumendome.protocol.SiteMessage.BasePiece;
import com.lumendome.protocol.SiteMessage.Beat;
import com.lumendome.protocol.SiteMessage.CrowdMap;
import com.lumendome.protocol.SiteMessage.Goodbye;
import com.lumendome.protocol.SiteMessage.Grant;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Neighbors;
import com.lumendome.protocol.SiteMessage.Outcome;
import com.lumendome.protocol.SiteMessage.Piece;
import com.lumendome.protocol.SiteMessage.Reason;
import com.lumendome.protocol.SiteMessage.Receipt;
import com.lumendome.protocol.SiteMessage.Renewed;
import com.lumendome.protocol.SiteMessage.SegmentHead;
import com.lumendome.protocol.SiteMessage.Standing;
import com.lumendome.protocol.SiteMessage.TilePiece;
import com.lumendome.protocol.SiteMessage.Welcome;
import com.lumendome.protocol.ViewerMessage.Bid;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class CodecTest {
  @Test
  void aShareGetsTheNearestWeight() {
    float[] shares = new float[72];
    for (shares[0] = 2e-5f; shares[0] <= 1; shares[0] *= 1.0003f) {
      double steps = 16 * Math.log(Window.of(0, 1, shares).share(0) / shares[0]) / Math.log(2);
      assertThat(steps).isBetween(-0.52, 0.52);
    }
  }

  @Test
  void aNoticeThatNoSiteCouldWriteIsRefused() {
    ByteBuffer renewed = ByteBuffer.allocate(3 + 9_000).put((byte) 11).putChar((char) 9_000);
    assertThatThrownBy(() -> SiteCodec.decode(renewed.clear())).hasMessageContaining("length");
  }

  private static final Digest DIGEST = new Digest(1, -2, 3, -4);
  private static final Playhead PLAYHEAD = new Playhead(2, 5_250, Playhead.PAUSED, 9);
  private static final LinkReport LINK = new LinkReport(3_000_000, 80, 5_000_000_000L);

  static List<SiteMessage> siteMessages() {
    Bytes payload = new Bytes(ByteBuffer.wrap(new byte[] {9, 8, 7}));
    List<Digest> seven = Collections.nCopies(7, DIGEST);
    return List.of(
        new Welcome("sité", -5, new Manifest("Encore <b>", 180, 0.5, DIGEST)),
        new Beat(-7, 3, -9, Standing.CUT_OFF, true),
        new Grant(5_000_000_000L, -10, 24_990, 70_000),
        new SegmentHead(6, seven, List.of(DIGEST), IntStream.range(70_000, 70_072).toArray()),
        new BasePiece(6, 100, payload),
        new TilePiece(4, 6, 71, 5, 10, 0, seven, payload),
        new TilePiece(4, 6, 71, 5, 10, 3, List.of(), payload),
        new CrowdMap(3, new byte[] {1, 2}),
        new Neighbors(List.of(new Neighbor("wss://a:1", 400))),
        new SiteMessage.Refuges(List.of(new Neighbor("wss://b:1", 7))),
        new SiteMessage.YourTurn(),
        new SiteMessage.Padding(0),
        new SiteMessage.ShowingStart(-5),
        new SiteMessage.Directions(
            List.of("wss://a:1"), List.of(), List.of("wss://b:1"), List.of("wss://c:1")),
        new Receipt(DIGEST, Outcome.RETRY),
        new Renewed("a.b.c"),
        new SiteMessage.Psnrs(9, new byte[432]),
        new SiteMessage.ReportTaken(4),
        new SiteMessage.PartsWanted(1_800_000_000_000L),
        new SiteMessage.MoveTo("wss://a:1"),
        new SiteMessage.Pace(SiteMessage.Slowness.NO_SOURCE, 500, 400),
        new SiteMessage.Ready(7, List.of("sité", "s2")),
        new Goodbye(Reason.SUPERSEDED, 12, "newer"));
  }

  @ParameterizedTest
  @MethodSource("siteMessages")
  void aSiteMessageSurvivesTheWireAtItsStatedSize(SiteMessage message) {
    byte[] bytes = encode(message);
    SiteMessage decoded = SiteCodec.decode(ByteBuffer.wrap(bytes));
    assertThat(bytes).hasSize(SiteCodec.size(message));
    assertThat(decoded)
        .usingRecursiveComparison()
        .withEqualsForType(Bytes::equals, Bytes.class)
        .isEqualTo(message);
  }

  /** Java 17 cannot check that the codec's branches cover the sealed type. */
  @Test
  void everyKindOfSiteMessageIsTried() {
    assertThat(SiteMessage.class.getPermittedSubclasses())
        .allMatch(kind -> siteMessages().stream().anyMatch(kind::isInstance));
  }

  @Test
  void aBeatHasTheDocumentedBytes() {
    assertThat(HexFormat.of().formatHex(encode(new Beat(258, 3, 257, Standing.SEATED, false))))
        .isEqualTo("02" + "0000000000000102" + "00000003" + "0000000000000101" + "01" + "00");
  }

  @Test
  void aBidKeepsTiles64To71() {
    Bid decoded = (Bid) ViewerCodec.decode(ByteBuffer.wrap(ViewerCodec.encode(bid())));
    assertThat(decoded).usingRecursiveComparison().isEqualTo(bid());
    assertThat(decoded.windows().getFirst().share(71)).isCloseTo(0.1f, withinPercentage(2.2));
    assertThat(decoded.windows().getFirst().share(63)).isZero();
  }

  @Test
  void aHelloSurvivesTheUrl() {
    Hello hello = new Hello(7, -1, Hello.Need.DISPLACED, 10, PLAYHEAD, LINK);
    assertThat(ViewerCodec.encodeHello(hello)).matches("[A-Za-z0-9_-]{64}");
    assertThat(ViewerCodec.decodeHello(ViewerCodec.encodeHello(hello))).isEqualTo(hello);
  }

  @Test
  void aStandbysMessagesSurviveTheWire() {
    Hello hello =
        new Hello(7, -1, Hello.Need.DISPLACED, 10, PLAYHEAD, LINK, Set.of(Ability.values()));
    for (ViewerMessage message :
        List.of(
            new ViewerMessage.Ask(),
            new ViewerMessage.Start(hello),
            new ViewerMessage.Want(PLAYHEAD, LINK),
            new ViewerMessage.Report(
                -3, 2, 9_000, false, true, new Experience(1, 7, 2, 3, 4, 5, 6), Experience.NONE),
            new ViewerMessage.Report(
                1,
                2,
                9_000,
                true,
                false,
                Experience.NONE,
                Experience.NONE,
                new ViewerMessage.Played(1L << 41, List.of(new PlayedParts.Span(5, 7_000)))),
            new ViewerMessage.Rest())) {
      assertThat(ViewerCodec.decode(ByteBuffer.wrap(ViewerCodec.encode(message))))
          .isEqualTo(message);
    }
  }

  @Test
  void aBidThatIsCutShortOrTooLongNamesTheCause() {
    byte[] bytes = ViewerCodec.encode(bid());
    for (int length = 0; length < bytes.length; length++) {
      ByteBuffer cut = ByteBuffer.wrap(bytes, 0, length);
      assertThatThrownBy(() -> ViewerCodec.decode(cut)).hasMessage("a message is cut short");
    }
    ByteBuffer padded = ByteBuffer.wrap(Arrays.copyOf(bytes, bytes.length + 2));
    assertThatThrownBy(() -> ViewerCodec.decode(padded)).hasMessageContaining("2 bytes too many");
  }

  @Test
  void overlappingWindowsCannotCountTheSameTimeTwice() {
    List<Window> windows =
        List.of(new Window(0, 500, new byte[72]), new Window(499, 1, new byte[72]));
    assertThatThrownBy(() -> new Bid(1, false, PLAYHEAD, LINK, 5, Pose.FRONT, windows))
        .hasMessageContaining("not overlap");
  }

  @Test
  void aListedTileWithAWeightOfZeroIsRefused() {
    byte[] bytes = ViewerCodec.encode(bid());
    bytes[bytes.length - 1] = 0;
    assertThatThrownBy(() -> ViewerCodec.decode(ByteBuffer.wrap(bytes)))
        .hasMessageContaining("weight");
  }

  @Test
  void damagedMessagesAreReadOrRefusedButNeverCrash() {
    damage(ViewerCodec.encode(bid()), ViewerCodec::decode);
    siteMessages().forEach(message -> damage(encode(message), SiteCodec::decode));
  }

  private static void damage(byte[] clean, Function<ByteBuffer, ?> decoder) {
    Random random = new Random(clean.length);
    for (int round = 0; round < 2_000; round++) {
      byte[] bytes = Arrays.copyOf(clean, Math.max(1, clean.length + random.nextInt(-2, 3)));
      bytes[random.nextInt(Math.min(bytes.length, 60))] = (byte) random.nextInt();
      Throwable thrown =
          catchThrowable(() -> assertThat(decoder.apply(ByteBuffer.wrap(bytes))).isNotNull());
      assertThat(thrown).matches(it -> it == null || it instanceof BadInputException);
    }
  }

  private static Bid bid() {
    float[] shares = new float[72];
    shares[0] = 0.2f;
    Arrays.fill(shares, 64, 72, 0.1f);
    return new Bid(
        4,
        true,
        PLAYHEAD,
        LINK,
        5,
        new Pose(-179.5, 89.25),
        List.of(Window.of(5_250, 750, shares)));
  }

  private static byte[] encode(SiteMessage message) {
    ByteBuffer out = ByteBuffer.allocate(SiteCodec.MAX_HEAD_BYTES);
    SiteCodec.encodeHead(message, out);
    if (message instanceof Piece piece) {
      out.put(((Bytes) piece.payload()).buffer().duplicate());
    }
    return Arrays.copyOf(out.array(), out.position());
  }
}
