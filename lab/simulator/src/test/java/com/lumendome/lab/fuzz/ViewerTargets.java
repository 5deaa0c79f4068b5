package com.lumendome.lab.fuzz;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Bytes;
import com.lumendome.media.Catalog;
import com.lumendome.media.CrowdMap;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.Pose;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.Surge;
import com.lumendome.media.Trace;
import com.lumendome.media.TraceChunk;
import com.lumendome.player.Dialer;
import com.lumendome.player.Player;
import com.lumendome.player.PlayerConfig;
import com.lumendome.player.PlayerListener;
import com.lumendome.player.Randomness;
import com.lumendome.player.predict.CalibratedPredictor;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Experience;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.PlayedParts;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteCodec;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.ViewerCodec;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.Window;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What passes between a player and its site, and the media inside it. */
final class ViewerTargets {
  private static final SegmentIndex INDEX =
      new SegmentIndex(
          Collections.nCopies(
              Grid.LEVELS * Grid.TILES, new SegmentIndex.Entry(1, 30, Digest.of(new byte[1]))));
  static final Catalog CATALOG = Catalog.of("encore", 1, Collections.nCopies(3, INDEX.digest()));

  /** A fast turn. */
  static final byte[] CHUNK =
      new TraceChunk(
              7,
              0,
              IntStream.range(0, 30)
                  .mapToObj(
                      i -> new TraceChunk.Sample(i * 50, new Pose(Math.clamp(i, 5, 15) * 12, 10)))
                  .toList())
          .encode();

  private static final SiteMessage WELCOME = new SiteMessage.Welcome("s1", 1, CATALOG.manifest());
  private static final SiteMessage BASE = new SiteMessage.BasePiece(0, 0, zeros(Grid.TILES));
  private static final SiteMessage HEAD =
      new SiteMessage.SegmentHead(
          0, INDEX.seals(), CATALOG.proof(0), IntStream.range(0, Grid.TILES).map(_ -> 1).toArray());

  private ViewerTargets() {}

  static List<Target> all() {
    Playhead playhead = new Playhead(1, 2_500, 0, 5);
    LinkReport link = new LinkReport(1_000_000, 20, 5_000);
    String hello =
        ViewerCodec.encodeHello(new Hello(1, 2, Hello.Need.NEWCOMER, 10, playhead, link));
    float[] shares = new float[Grid.TILES];
    Arrays.fill(shares, 30, 34, 0.25f);
    List<Window> windows = List.of(Window.of(2_500, 500, shares), Window.of(3_000, 1_000, shares));
    ViewerMessage.Bid bid = new ViewerMessage.Bid(1, true, playhead, link, 5, Pose.FRONT, windows);
    ViewerMessage start =
        new ViewerMessage.Start(ViewerCodec.decodeHello(hello).with(Set.of(Ability.values())));
    Surge surge = new Surge(200_000, 500_000, 120, 10, 200, 0, 0.5, 0.8);
    byte[] map = new CrowdMap(shares, List.of(surge)).encode(0);
    return List.of(
        new Target("hello", List.of(Base64.getUrlDecoder().decode(hello)), ViewerTargets::hello),
        new Target(
            "hello-text",
            List.of(hello.getBytes(UTF_8)),
            input -> ViewerCodec.decodeHello(new String(input, UTF_8))),
        new Target(
            "viewer-message",
            Stream.of(
                    bid,
                    new ViewerMessage.Upload(CHUNK),
                    new ViewerMessage.Ask(),
                    start,
                    new ViewerMessage.Want(bid.playhead(), bid.link()),
                    new ViewerMessage.Report(
                        1, 1, 9, true, false, new Experience(1, 7, 2, 3, 4, 5, 6), Experience.NONE),
                    new ViewerMessage.Report(
                        1,
                        2,
                        9,
                        false,
                        false,
                        Experience.NONE,
                        Experience.NONE,
                        new ViewerMessage.Played(1, List.of(new PlayedParts.Span(5, 7_000)))),
                    new ViewerMessage.Rest())
                .map(ViewerCodec::encode)
                .toList(),
            input ->
                ViewerCodec.decode(
                    ByteBuffer.wrap(
                        ViewerCodec.encode(ViewerCodec.decode(ByteBuffer.wrap(input)))))),
        new Target("site-message", siteMessages(map), ViewerTargets::siteMessage),
        new Target(
            "manifest",
            List.of(CATALOG.manifest().encode()),
            input ->
                assertThat(Manifest.decode(ByteBuffer.wrap(input)).id())
                    .isEqualTo(Digest.of(input))),
        new Target(
            "catalog",
            List.of(CATALOG.encode()),
            input -> {
              Catalog.decode(CATALOG.manifest(), ByteBuffer.wrap(input));
              assertThat(input).as("the only catalog of its manifest").isEqualTo(CATALOG.encode());
            }),
        new Target(
            "index",
            List.of(INDEX.encode()),
            input ->
                assertThat(SegmentIndex.decode(ByteBuffer.wrap(input)).encode()).isEqualTo(input)),
        new Target("trace-chunk", List.of(CHUNK), ViewerTargets::chunk),
        new Target("crowd-map", List.of(map), ViewerTargets::crowdMap));
  }

  private static List<byte[]> siteMessages(byte[] map) {
    return Stream.of(
            WELCOME,
            HEAD,
            BASE,
            new SiteMessage.Beat(9, 1, 5, SiteMessage.Standing.SEATED, false),
            new SiteMessage.Grant(1, 0, 25_000, 300),
            new SiteMessage.TilePiece(1, 0, 30, 2, 1, 0, INDEX.proof(30, 2), zeros(1)),
            new SiteMessage.CrowdMap(0, map),
            new SiteMessage.Neighbors(List.of(new SiteMessage.Neighbor("wss://s2:7443", 40))),
            new SiteMessage.Refuges(List.of(new SiteMessage.Neighbor("wss://s9:7443", 40))),
            new SiteMessage.YourTurn(),
            new SiteMessage.Padding(9),
            new SiteMessage.ShowingStart(-5),
            new SiteMessage.Directions(
                List.of("wss://a:1"), List.of(), List.of("wss://b:1"), List.of("wss://c:1")),
            new SiteMessage.Receipt(Digest.of(CHUNK), SiteMessage.Outcome.SAVED),
            new SiteMessage.ReportTaken(0),
            new SiteMessage.PartsWanted(1),
            new SiteMessage.Psnrs(0, new byte[SiteMessage.Psnrs.ENTRIES]),
            new SiteMessage.Renewed("a.b.c"),
            SiteMessage.Pace.USUAL,
            new SiteMessage.Ready(40, List.of("s2", "s1")),
            new SiteMessage.Goodbye(SiteMessage.Reason.SUPERSEDED, 4, "there is a newer one"))
        .map(ViewerTargets::encode)
        .toList();
  }

  private static void hello(byte[] input) {
    String text = Base64.getUrlEncoder().withoutPadding().encodeToString(input);
    assertThat(ViewerCodec.encodeHello(ViewerCodec.decodeHello(text))).isEqualTo(text);
  }

  private static void siteMessage(byte[] input) {
    SiteMessage message = SiteCodec.decode(ByteBuffer.wrap(input));
    assertThat(SiteCodec.size(message)).isEqualTo(input.length);
    play(message, WELCOME, HEAD, message, BASE, HEAD, BASE, message);
  }

  private static void chunk(byte[] input) {
    TraceChunk chunk = TraceChunk.decode(input);
    int segment = chunk.samples().getFirst().mediaMs() / Grid.SEGMENT_MS;
    Trace trace = Trace.ofChunks(List.of(chunk));
    CrowdMap.build(segment, Collections.nCopies(CrowdMap.MIN_VIEWERS, trace))
        .ifPresent(map -> assertThat(CrowdMap.decode(segment, map)).isPresent());
  }

  private static void crowdMap(byte[] input) {
    if (CrowdMap.decode(0, input).isEmpty()) {
      throw new BadInputException("it is no map");
    }
    play(
        WELCOME,
        HEAD,
        BASE,
        new SiteMessage.CrowdMap(0, input),
        new SiteMessage.CrowdMap(1, input));
  }

  /** Hands a player the messages, and lets it play and bid. Its connection is no socket. */
  private static void play(SiteMessage... messages) {
    Dialer.Connection connection =
        new Dialer.Connection() {
          @Override
          public void send(ViewerMessage message) {
            ViewerCodec.decode(ByteBuffer.wrap(ViewerCodec.encode(message)));
          }

          @Override
          public void close() {}
        };
    PlayerConfig config =
        new PlayerConfig("a.b.c", CATALOG.manifest().id(), List.of("wss://s1:7443"), 5, true, true);
    try {
      Player player =
          new Player(
              config,
              new CalibratedPredictor(),
              (_, _, _) -> connection,
              new PlayerListener() {},
              Randomness.of(new SplittableRandom(1)),
              0,
              0);
      player.tick(0);
      for (SiteMessage message : messages) {
        player.receive(connection, message, 1_000);
      }
      for (int step = 1; step <= 4; step++) {
        player.pose(new Pose(step * 20, 0), step * 100_000L);
      }
      player.closed(connection, 500_000);
    } catch (BadInputException e) {
      throw new AssertionError("a player must survive what it has decoded", e);
    }
  }

  private static byte[] encode(SiteMessage message) {
    ByteBuffer out = ByteBuffer.allocate(SiteCodec.size(message));
    SiteCodec.encodeHead(message, out); // every payload here is zeros
    return out.array();
  }

  private static Bytes zeros(int length) {
    return new Bytes(ByteBuffer.allocate(length));
  }
}
