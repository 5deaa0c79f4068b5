package com.lumendome.system.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Pose;
import com.lumendome.player.Frame;
import com.lumendome.player.PlaybackState;
import com.lumendome.player.PlayerException;
import com.lumendome.player.Tile;
import com.lumendome.player.headset.HeadsetListener;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.MediaSample;
import com.lumendome.player.headset.Quaternion;
import com.lumendome.player.headset.SegmentMedia;
import com.lumendome.player.headset.ShowInfo;
import com.lumendome.player.headset.VideoClip;
import com.lumendome.player.headset.Viewing;
import com.lumendome.protocol.Hello;
import com.lumendome.sample.Watch;
import com.lumendome.system.cluster.JdkTransport;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import com.sun.net.httpserver.HttpServer;
import java.io.File;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ShortBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kotlin.Unit;
import okhttp3.OkHttpClient;
import okio.ByteString;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The player library, as an application uses it, against a running cluster. */
class HeadsetIT {
  private static final int SECONDS = 12;
  private static final int BEHIND = 24;

  @TempDir static Path folder;
  private static LiveCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    cluster = LiveCluster.start(folder, SECONDS);
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  /** On Java 17 where Debian's is installed, as it is with Maven. */
  @Test
  void theSamplePlaysAShowWithOnlyThePlayersJarsAndMissesNothingWhileItSleeps() throws Exception {
    String classPath =
        Stream.of(
                Watch.class,
                HeadsetPlayer.class,
                Hello.class,
                Pose.class,
                OkHttpClient.class,
                ByteString.class,
                Unit.class)
            .map(type -> type.getProtectionDomain().getCodeSource().getLocation().toString())
            .map(location -> Path.of(URI.create(location)).toString())
            .collect(Collectors.joining(File.pathSeparator));
    Path java17 = Path.of("/usr/lib/jvm/java-17-openjdk-amd64/bin/java");
    ProcessBuilder command =
        new ProcessBuilder(
            Files.isExecutable(java17) ? java17.toString() : Launched.JAVA,
            "-cp",
            classPath,
            Watch.class.getName(),
            cluster.ticket("ann"),
            cluster.address("s1"),
            cluster.authority().toString());
    Launched sample = Launched.start(command, folder);
    sample.awaitOutput("segment 1:");
    LiveCluster.pause(sample.process().toHandle(), Duration.ofSeconds(3));
    assertThat(sample.exitsWith(0))
        .containsSubsequence(
            IntStream.range(0, SECONDS).mapToObj(n -> "segment " + n + ":").toList())
        .containsPattern("level [1-5] ahead")
        .contains("rejected=0");
  }

  @Test
  void aListenerFollowsAViewingOverTheApplicationsOwnTransport() throws Exception {
    JdkTransport transport = new JdkTransport(cluster.authority());
    List<Object> heard = new CopyOnWriteArrayList<>();
    HeadsetListener listener =
        new HeadsetListener() {
          @Override
          public void stateChanged(PlaybackState state) {
            heard.add(state);
          }

          @Override
          public void showKnown(ShowInfo show) {
            heard.add(show);
          }

          @Override
          public void ticketChanged(String ticket) {
            heard.add(ticket);
          }
        };
    String first = cluster.ticket("gus");
    String others = cluster.ticket("hal");
    String second = await().until(() -> cluster.ticket("gus"), ticket -> !ticket.equals(first));
    Viewing viewing = new Viewing(first, cluster.address("s2")).transport(transport);
    try (HeadsetPlayer player = viewing.listener(listener).open()) {
      awaitFrame(player, _ -> true);
      player.pause();
      assertThat(player.media(0)).as("of a synthetic show").isEmpty();
      assertThatThrownBy(() -> player.replaceTicket(others)).hasMessageContaining("another viewer");
      // The site hands out a pass.
      await(() -> !player.ticket().equals(first));
      int moves = player.stats().moves();
      player.replaceTicket(second);
      await(() -> player.stats().moves() > moves && transport.hasDialedWith(second));
      player.seek(Duration.ofSeconds(SECONDS - 1));
      player.resume();
      await(() -> player.state() == PlaybackState.ENDED);
    }
    await(() -> heard.contains(PlaybackState.STOPPED));
    assertThat(heard)
        .startsWith(PlaybackState.CONNECTING)
        .containsSubsequence(
            new ShowInfo("encore", Duration.ofSeconds(SECONDS), Optional.empty()),
            PlaybackState.PLAYING,
            PlaybackState.PAUSED,
            second)
        .endsWith(PlaybackState.ENDED, PlaybackState.STOPPED);
  }

  @Test
  void aRealShowDecodesFromWhatThePlayerHandsOver() throws Exception {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/ffmpeg")), "needs ffmpeg");
    FfmpegDecoder ffmpeg = new FfmpegDecoder(folder);
    // The tone of second n has 400 (n + 1) Hz.
    ffmpeg.run(
        "-f lavfi -i testsrc2=768x384:rate=10:duration=3,noise=alls=10"
            + " -f lavfi -i aevalsrc=sin(2*PI*400*ceil(t)*t)/2:d=3:s=48000"
            + " -c:v libx264 -qp 0 -preset ultrafast -c:a pcm_s16le -f matroska");
    Files.move(folder.resolve("decoded"), folder.resolve("film.mkv"));
    Launched.lumen(folder, "publish", "cluster.yaml", "film", "--video", "film.mkv").exitsWith(0);
    String ticket = cluster.ticket("film", "jo");
    SegmentMedia media;
    VideoClip firstBase;
    List<MediaSample> sound = new ArrayList<>();
    Viewing viewing = new Viewing(ticket, cluster.address("s1")).trust(cluster.authority());
    // Before its start, a player has the first seconds in hand, for decoders to work ahead.
    try (HeadsetPlayer player = viewing.startAt(Duration.ZERO, Duration.ofHours(1)).open()) {
      await(() -> player.media(1).isPresent());
      assertThat(player.state()).isEqualTo(PlaybackState.WAITING);
      assertThat(player.show().orElseThrow().video().orElseThrow().frameRate()).isEqualTo(10);
      sound.addAll(player.media(0).orElseThrow().sound());
      firstBase = player.media(0).orElseThrow().base();
      player.seek(Duration.ZERO);
      media =
          await()
              .until(
                  () -> {
                    player.look(new Pose(100, 20));
                    if (player.stats().positionUs() >= 2_000_000) {
                      player.seek(Duration.ZERO);
                    }
                    return player.media(1).orElse(null);
                  },
                  held -> held != null && !held.tiles().isEmpty());
      sound.addAll(media.sound());
    }

    for (VideoClip clip : List.of(media.base(), media.tiles().getFirst())) {
      VideoClip.Area area = clip.area();
      String source =
          "-ss 1 -t 1 -i film.mkv -vf crop=iw*%d/360:ih*%d/180:iw*%d/360:ih*%d/180,scale=%d:%d,format=yuv420p,extractplanes=y -f rawvideo"
              .formatted(
                  area.widthDeg(),
                  area.heightDeg(),
                  area.leftDeg() + 180,
                  90 - area.topDeg(),
                  clip.width(),
                  clip.height());
      byte[] luma = ffmpeg.decode(clip.level() == 0 ? List.of(firstBase) : List.of(), clip);
      assertThat(psnrDb(luma, ffmpeg.run(source))).isGreaterThan(28);
      assertThat(clip.frames().stream().mapToLong(MediaSample::timeUs).max()).hasValue(1_900_000);
    }
    assertThat(sound.get(51).timeUs()).isEqualTo(1_020_000);
    ShortBuffer pcm = ffmpeg.decode(sound);
    assertThat(pcm.remaining()).isEqualTo(96_000);
    assertThat(IntStream.range(48_000, 95_999).filter(i -> pcm.get(i) < 0 && pcm.get(i + 1) >= 0))
        .hasSizeBetween(795, 805);
  }

  private static double psnrDb(byte[] decoded, byte[] source) {
    assertThat(decoded.length).isEqualTo(source.length);
    return Grid.psnrDb(
        IntStream.range(0, source.length)
            .mapToDouble(i -> Math.pow((decoded[i] & 0xff) - (source[i] & 0xff), 2))
            .average()
            .orElseThrow());
  }

  @Test
  void aPausedPictureSharpensWhereTheViewWidens() throws Exception {
    int right = 32;
    try (HeadsetPlayer player = viewing("ivy", "s1").fieldOfView(10, 10).open()) {
      // The first tile shows that the player has its seat.
      awaitSharperInPlay(player, 0, 30, BEHIND);
      player.pause();
      await(() -> player.state() == PlaybackState.PAUSED);
      player.fieldOfView(170, 10);
      await(() -> isSharper(player, 0, right, BEHIND));
    }
  }

  @Test
  void aPlayerSeeksPausesFailsOverAndSavesItsTrace() throws Exception {
    HeadsetPlayer player = viewing("bob", "s2").open();
    try (player) {
      player.seek(Duration.ofSeconds(2));
      Frame sharp = awaitFrame(player, frame -> frame.tiles().get(BEHIND).level() > 0);
      Tile tile = sharp.tiles().get(BEHIND);
      assertThat(sharp.segment()).isGreaterThanOrEqualTo(2);
      assertThat(Digest.of(tile.bytes())).isEqualTo(tile.digest());
      player.pause();
      cluster.kill("s2");
      await(() -> player.stats().moves() > 0 && !player.stats().site().isEmpty());
      assertThat(player.frame().orElseThrow().positionUs() - sharp.positionUs())
          .isBetween(0L, 1_000_000L);
      player.seek(Duration.ZERO);
      player.resume();
      awaitFrame(player, frame -> frame.segment() == 1);
    }
    assertThat(player.stats().pendingChunks()).isZero();
    assertThat(player.stats().lostChunks()).isZero();
  }

  @Test
  void aWideViewIsSharpAtItsEndsHoweverItRolls() throws Exception {
    int right = 32;
    int above = 6;
    try (HeadsetPlayer player = viewing("dan", "s1").fieldOfView(170, 10).open()) {
      awaitSharperInPlay(player, 0, right, above);
      awaitSharperInPlay(player, 90, above, right);
    }
  }

  /** The show is short, and a test takes as long as its machine needs. */
  private static void awaitSharperInPlay(
      HeadsetPlayer player, double rollDeg, int tile, int other) {
    await(
        () -> {
          if (player.stats().positionUs() >= 6_000_000) {
            player.seek(Duration.ZERO);
          }
          return isSharper(player, rollDeg, tile, other);
        });
  }

  private static boolean isSharper(HeadsetPlayer player, double rollDeg, int tile, int other) {
    player.look(Pose.FRONT, rollDeg);
    return player
        .frame()
        .filter(frame -> frame.tiles().get(tile).level() > frame.tiles().get(other).level())
        .isPresent();
  }

  @Test
  void aForgedTicketIsATypedError() throws Exception {
    String real = cluster.ticket("eve");
    String forged = real.substring(0, real.length() - 8) + "AAAAAAAA";
    try (HeadsetPlayer player =
        new Viewing(forged, cluster.address("s1")).trust(cluster.authority()).open()) {
      await(() -> catchThrowableOfType(PlayerException.class, player::frame) != null);
      assertThat(catchThrowableOfType(PlayerException.class, player::frame).kind())
          .isEqualTo(PlayerException.Kind.BAD_TICKET);
      assertThat(player.state()).isEqualTo(PlaybackState.STOPPED);
    }
  }

  @Test
  void anUntrustedSiteIsNamedAsTheTrouble() throws Exception {
    try (HeadsetPlayer player = new Viewing(cluster.ticket("cat"), cluster.address("s1")).open()) {
      // Until a slow handshake has failed, all that is known is that no site answers.
      await(() -> player.trouble().filter(it -> !it.equals("no site answers")).isPresent());
      assertThat(player.trouble().orElseThrow()).contains("certification path");
    }
  }

  @Test
  void aProxysRefusalIsNamedAsTheTrouble() throws Exception {
    HttpServer proxy =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    proxy.createContext("/", exchange -> exchange.sendResponseHeaders(502, -1));
    proxy.start();
    String address = "ws://localhost:" + proxy.getAddress().getPort();
    try (HeadsetPlayer player = new Viewing(cluster.ticket("dan"), address).open()) {
      await(() -> player.trouble().orElse("").contains("HTTP 502"));
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void aLatecomerStartsLaterAndCanReplayFromTheEnd() throws Exception {
    try (HeadsetPlayer player =
        viewing("fay", "s1").startAt(Duration.ofSeconds(5), Duration.ofSeconds(-5)).open()) {
      assertThat(awaitFrame(player, _ -> true).segment()).isGreaterThanOrEqualTo(10);
      await(player::ended);
      assertThat(player.stats().stalledUs()).isLessThan(1_000_000);
      player.seek(Duration.ZERO);
      assertThat(player.ended()).isFalse();
      awaitFrame(player, frame -> frame.segment() < 10);
    }
  }

  private static Viewing viewing(String viewer, String site) throws Exception {
    return new Viewing(cluster.ticket(viewer), cluster.address(site)).trust(cluster.authority());
  }

  /** Looks straight behind until such a frame is displayed. */
  private static Frame awaitFrame(HeadsetPlayer player, Predicate<Frame> wanted) {
    Frame[] found = new Frame[1];
    await(
        () -> {
          player.look(new Quaternion(0, 1, 0, 0));
          found[0] = player.frame().filter(wanted).orElse(null);
          return found[0] != null;
        });
    return found[0];
  }

  private static void await(Callable<Boolean> condition) {
    await().until(condition);
  }

  private static ConditionFactory await() {
    return Awaitility.await()
        .pollInSameThread()
        .pollInterval(Duration.ofMillis(10))
        .atMost(Duration.ofSeconds(60));
  }
}
