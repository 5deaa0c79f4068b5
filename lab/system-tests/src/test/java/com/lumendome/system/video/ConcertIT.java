package com.lumendome.system.video;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.keys.Keys;
import com.lumendome.keys.Ticket;
import com.lumendome.media.Chunks;
import com.lumendome.media.Digest;
import com.lumendome.node.about.PlainAccess;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.packager.correct.OggOpus;
import com.lumendome.player.PlaybackState;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.system.cluster.InProcessCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.ShortBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.imageio.ImageIO;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One film with chapters, subtitles and a cover, as a shop publishes, edits and corrects it. */
class ConcertIT {
  private static final int FRAME_RATE = 6;
  private static final int SECONDS = 16;

  /** Its period divides no second, so a plain splice would jump. */
  private static final double PITCH = 220.07;

  /** Of the tone's height. A fade of 40 ms gives 0.025. */
  private static final double CLICK = 0.05;

  private static final String TONE =
      "-f lavfi -i aevalsrc=sin(2*PI*%s*t)/2:c=stereo:s=48000:d=" + SECONDS;

  @TempDir static Path folder;
  private static InProcessCluster club;
  private static FfmpegDecoder ffmpeg;
  private static String oslo;

  @BeforeAll
  static void start() throws Exception {
    club = InProcessCluster.madeByInit(folder, 1);
    ffmpeg = new FfmpegDecoder(folder);
    String chapter = "[CHAPTER]\nTIMEBASE=1/1\nSTART=%d\nEND=%d\ntitle=%s\n";
    Files.writeString(
        folder.resolve("chapters"),
        ";FFMETADATA1\n"
            + chapter.formatted(0, 4, "Intro")
            + chapter.formatted(4, 8, "Uncleared")
            + chapter.formatted(8, 16, "Café <3"));
    Files.writeString(
        folder.resolve("words.srt"),
        "1\n00:00:01,000 --> 00:00:02,000\nHei\n\n2\n00:00:09,000 --> 00:00:10,000\nOslo\n");
    make("cover.png", "-f lavfi -i testsrc2=64x64 -frames:v 1 -c:v png -f image2pipe");
    make(
        "film.mkv",
        "-f lavfi -i smptebars=384x192:rate=%d:duration=%d,drawbox=w=8:h=8:t=fill:c=white:enable=lt(t\\,8) %s -i words.srt -i chapters -map 0 -map 1 -map 2 -map_chapters 3"
                .formatted(FRAME_RATE, SECONDS, TONE.formatted(PITCH))
            + " -attach cover.png -metadata:s:t mimetype=image/png -metadata:s:s language=nor"
            + " -c:v libx264 -qp 0 -preset ultrafast -c:a pcm_s16le -f matroska");
    // Before the cluster runs, so that an origin has to find the notes.
    oslo = publish("oslo", "--video=" + folder.resolve("film.mkv"), "--plain");
    club.start("registrar1", "registrar2", "registrar3", "origin1", "s1");
    soon(() -> assertThat(club.lumen(0, "about", "oslo")).contains("Intro"));
  }

  @AfterAll
  static void stop() {
    club.close();
  }

  @Test
  void aTicketForASongBringsOnlyThatSongsNotes() throws Exception {
    String ticket = club.lumen(0, "ticket", "oslo", "ann", "--song=Cafe\u0301 <3");

    soon(
        () ->
            assertThat(text("", ticket))
                .contains(
                    "\"songs\":[{\"title\":\"Café <3\",\"from_s\":8,\"until_s\":16}]",
                    "/v1/about/captions/no"));
    assertThat(text("/captions/no", ticket))
        .isEqualTo("WEBVTT\n\n00:00:09.000 --> 00:00:10.000\nOslo\n");
    assertThat(widthOf(get("/poster", ticket))).isEqualTo(64);
    assertThat(widthOf(get("/thumbnail", ticket + "&at_s=15"))).isEqualTo(160);
    assertThat(get("/thumbnail", ticket + "&at_s=16").statusCode()).isEqualTo(404);

    club.lumen(0, "revoke", "--viewer=ann");
    assertThat(get("/poster", ticket).statusCode()).isEqualTo(403);
  }

  @Test
  void editsOutlastAPublishFollowACorrectionAndGoWithTheShow() throws Exception {
    String id = publish("olso", "--from=oslo");
    Path songs =
        Files.writeString(
            folder.resolve("songs.txt"), "0:02 Ein\r\n0:09 Zwei\r\n", StandardCharsets.UTF_16);
    club.lumen(
        0,
        "about",
        "olso",
        "--songs=" + songs,
        "--captions=pt-br=" + folder.resolve("words.srt"),
        "--remove=no",
        "--remove=poster");
    assertThat(publish("olso", "--from=oslo")).isEqualTo(id);
    publish("bergen", "--from=olso");

    for (String title : List.of("olso", "bergen")) {
      assertThat(club.lumen(0, "about", title))
          .contains("captions: pt-BR\n", "poster: none", "0:00:02-0:00:09 Ein");
    }
    String ticket = club.lumen(0, "ticket", "bergen", "bob");
    soon(() -> assertThat(text("/captions/pt-BR", ticket)).contains("Hei"));
    assertThat(club.lumen(3, "publish", "oslo", "--from=bergen"))
        .as("the way back leads to the first show, whose notes lack the edits")
        .contains("other notes", "Unpublish " + oslo);
    publish("narvik", "--from=oslo");
    assertThat(publish("oslo", "--from=narvik"))
        .as("a retitled show has the id of a whole publish")
        .isEqualTo(oslo);

    club.lumen(0, "unpublish", "olso");
    assertThat(folder.resolve("shows/" + id)).doesNotExist();
    publish("olso", "--from=oslo");
    assertThat(club.lumen(0, "about", "olso")).contains("Intro").doesNotContain("Ein");
  }

  @Test
  void aCutKeepsThePictureAndHasNoClick() throws Exception {
    ShowFolder whole = show(oslo);
    assertThat(whole.readManifest().baseKeyOf(1)).as("the base layer has long GOPs").isZero();
    assertThat(club.lumen(2, "publish", "cut", "--from=oslo", "--keep-seconds=0-5,9-"))
        .contains("key frame every");

    ShowFolder cut = show(publish("cut", "--from=oslo", "--keep-seconds=0-4,8-"));

    assertThat(Files.isSameFile(cut.pack(4, 5), whole.pack(8, 5))).isTrue();
    assertThat(ffmpeg.planes(chunks(cut, IntStream.range(0, 12), 0, FRAME_RATE)))
        .isEqualTo(ffmpeg.planes(chunks(whole, keptSeconds(), 0, FRAME_RATE)));
    assertThat(worstJolt(sound(whole, keptSeconds()))).as("a plain splice").isGreaterThan(CLICK);
    assertThat(worstJolt(sound(cut, IntStream.range(0, 12)))).isLessThan(CLICK);
    assertThat(club.lumen(0, "about", "cut"))
        .contains("0:00:04-0:00:12 Café <3")
        .doesNotContain("Uncleared");
    assertPlaysToItsEnd("cut");

    String frames = " -map 0:v:2 -fps_mode passthrough -pix_fmt gray -f rawvideo";
    byte[] all = ffmpeg.run("-i " + club.lumen(0, "ticket", "oslo", "dan", "--plain") + frames);
    String plain = "-xerror -i " + club.lumen(0, "ticket", "cut", "dan", "--plain");
    assertThat(ffmpeg.run(plain + frames))
        .hasSize(all.length * 3 / 4)
        .startsWith(Arrays.copyOf(all, all.length / 4))
        .endsWith(Arrays.copyOfRange(all, all.length / 2, all.length));
    ShortBuffer heard =
        ByteBuffer.wrap(ffmpeg.run(plain + " -map 0:a:0 -af pan=mono|c0=c0 -f s16be"))
            .asShortBuffer();
    assertThat(heard.limit() / 48_000.0).isCloseTo(12, Offset.offset(0.5));
    assertThat(worstJolt(heard)).isLessThan(CLICK);
  }

  @Test
  void thePlainRenditionPlaysWithinItsTicket() throws Exception {
    publish("tromso", "--from=oslo");
    URI whole = URI.create(club.lumen(0, "ticket", "tromso", "eve", "--plain"));
    URI part =
        URI.create(club.lumen(0, "ticket", "oslo", "fay", "--plain", "--from-s=3", "--until-s=13"));

    assertThat(
            ffmpeg.run(
                "-xerror -i "
                    + whole
                    + " -map 0:v:2 -fps_mode passthrough -vf scale=2:2 -pix_fmt gray -f rawvideo"))
        .hasSize(4 * FRAME_RATE * SECONDS);
    ShortBuffer sound =
        ByteBuffer.wrap(
                ffmpeg.run("-xerror -i " + part + " -map 0:a:0 -af pan=mono|c0=c0 -f s16be"))
            .asShortBuffer();
    assertThat(sound.limit() / 48_000.0).isCloseTo(8, Offset.offset(0.5));
    assertThat(worstJolt(sound)).isLessThan(CLICK);

    URI rung = part.resolve(new String(fetch(part).body(), UTF_8).lines().toList().getLast());
    assertThat(IntStream.range(0, 4).mapToObj(it -> statusOf(rung.resolve("384-" + it + ".m4s"))))
        .containsExactly(403, 302, 302, 403);
    URI signed =
        rung.resolve(
            fetch(rung.resolve("384-1.m4s")).headers().firstValue("location").orElseThrow());
    assertThat(fetch(signed).headers().firstValue("cache-control").orElseThrow())
        .startsWith("public");
    assertThat(fetch(signed).headers().map()).containsKeys("date", "etag", "accept-ranges");
    for (URI address : List.of(rung, signed)) {
      HttpResponse<byte[]> preflight = send("OPTIONS", address);
      assertThat(preflight.statusCode()).isEqualTo(200);
      assertThat(preflight.headers().map())
          .containsKeys("access-control-allow-origin", "access-control-allow-headers");
    }
    assertThat(statusOf(signed.resolve("384-0.m4s")))
        .as("a signature is for one file")
        .isEqualTo(403);

    club.lumen(0, "revoke", "--viewer=fay");
    assertThat(Stream.of(part, rung, rung.resolve("384-1.m4s")).map(ConcertIT::statusOf))
        .containsOnly(403);
    club.lumen(0, "unpublish", "tromso");
    assertThat(statusOf(whole)).isEqualTo(403);

    assertThat(statusOf(signed)).as("a signed path names no viewer").isEqualTo(200);
    club.lumen(0, "keys rotate-tickets", "--after-s=0");
    soon(() -> club.lumen(0, "keys retire-tickets", "--idle-s=0"));
    soon(() -> assertThat(statusOf(signed)).as("a path of a leaked key").isEqualTo(403));
  }

  @Test
  void anExpiredTicketGetsNoPlainRenditionAndNorDoesAShowings() {
    URI brief = URI.create(club.lumen(0, "ticket", "oslo", "gus", "--plain", "--life-s=2"));
    club.lumen(
        0,
        "showing schedule",
        "oslo",
        "--name=gala",
        "--at=" + Instant.now().plusSeconds(30),
        "--lobby-s=600");
    String ofShowing = club.lumen(0, "ticket", "oslo", "hal", "--showing=gala");

    soon(() -> assertThat(new String(fetch(brief).body(), UTF_8)).contains("expired"));
    assertThat(statusOf(brief)).isEqualTo(403);
    soon(
        () ->
            assertThat(
                    new String(
                        fetch(URI.create(PlainAccess.url(club.cluster(), ofShowing, 0))).body(),
                        UTF_8))
                .contains("keep step"));
    club.lumen(0, "showing cancel", "gala");
  }

  private static int statusOf(URI address) {
    return Assertions.assertDoesNotThrow(() -> fetch(address)).statusCode();
  }

  @Test
  void aNewMixReachesBothTwins() throws Exception {
    make("short.mkv", "-i film.mkv -t 2 -map 0:v:0 -c copy -f matroska");
    publish("twins", "--video=" + folder.resolve("short.mkv"));
    publish("twins", "--video=" + folder.resolve("short.mkv"), "--codec=av1");
    make("long.flac", TONE.formatted(440) + " -f flac");
    make("mix.flac", TONE.formatted(440) + " -t 2 -ar 44100 -f flac");
    assertThat(
            club.lumen(
                2,
                "publish",
                "twins",
                "--from=twins",
                "--new-sound=" + folder.resolve("long.flac")))
        .contains("as long as the show");

    String id = publish("twins", "--from=twins", "--new-sound=" + folder.resolve("mix.flac"));

    Ticket ticket =
        club.node("s1").tickets().verifySignature(club.lumen(0, "ticket", "twins", "cat"));
    assertThat(ticket.show()).hasToString(id);
    for (Digest encoding : List.of(ticket.show(), ticket.extras().twin().orElseThrow())) {
      ShortBuffer sound = sound(show(encoding.toString()), IntStream.range(0, 2));
      for (int at = 48_000; at < 48_200; at++) {
        assertThat(sound.get(at) / 32_768.0)
            .isCloseTo(Math.sin(2 * Math.PI * 440 * at / 48_000) / 2, Offset.offset(0.03));
      }
    }
  }

  @Test
  void aMixOfTheWholeFilmFollowsEarlierCuts() throws Exception {
    publish("remix", "--from=oslo", "--keep-seconds=0-4,8-");
    publish("remix", "--from=remix", "--keep-seconds=4-");
    // Only the seconds from 12 on are heard, which are the show's from 4 on.
    make("late.flac", TONE.formatted(PITCH) + " -af volume=0:enable=lt(t\\,12) -f flac");

    String id = publish("remix", "--from=remix", "--new-sound=" + folder.resolve("late.flac"));

    ShortBuffer heard = sound(show(id), IntStream.range(0, 8));
    assertThat(
            IntStream.range(0, 8)
                .filter(
                    second ->
                        IntStream.range(24_000, 25_000)
                            .anyMatch(at -> heard.get(second * 48_000 + at) > 8_000)))
        .containsExactly(4, 5, 6, 7);
  }

  /**
   * How far the sound strays, within half a millisecond, from a steady tone of the film's pitch.
   */
  private static double worstJolt(ShortBuffer sound) {
    double turn = 2 * Math.cos(2 * Math.PI * PITCH * 24 / 48_000);
    // The tone begins and ends abruptly.
    return IntStream.range(4_800, sound.limit() - 4_800)
        .mapToDouble(
            at -> Math.abs(sound.get(at - 24) - turn * sound.get(at) + sound.get(at + 24)) / 16_384)
        .max()
        .orElseThrow();
  }

  private static IntStream keptSeconds() {
    return IntStream.range(0, SECONDS).filter(it -> it < 4 || it >= 8);
  }

  private static ShortBuffer sound(ShowFolder show, IntStream segments) throws Exception {
    Files.write(
        folder.resolve("heard.ogg"),
        OggOpus.of(chunks(show, segments, FRAME_RATE, FRAME_RATE + 50)));
    return ByteBuffer.wrap(ffmpeg.run("-xerror -i heard.ogg -af pan=mono|c0=c0 -f s16be"))
        .asShortBuffer();
  }

  private static List<ByteBuffer> chunks(ShowFolder show, IntStream segments, int from, int until)
      throws IOException {
    List<ByteBuffer> all = new ArrayList<>();
    for (int segment : segments.toArray()) {
      all.addAll(
          Chunks.split(ByteBuffer.wrap(Files.readAllBytes(show.pack(segment, 0))), until)
              .subList(from, until));
    }
    return all;
  }

  private static void assertPlaysToItsEnd(String title) {
    Viewing viewing =
        new Viewing(club.lumen(0, "ticket", title, "dan", "--from-s=3", "--until-s=6"), site());
    try (HeadsetPlayer player = viewing.trust(authority()).uploadTrace(false).open()) {
      soon(() -> assertThat(player.state()).isEqualTo(PlaybackState.ENDED));
      assertThat(player.stats().rejected()).isZero();
    }
  }

  private static void make(String name, String arguments) throws Exception {
    Files.write(folder.resolve(name), ffmpeg.run(arguments));
  }

  private static String publish(String... arguments) {
    return club.lumen(0, "publish", arguments).lines().toList().getLast();
  }

  private static ShowFolder show(String id) {
    return new ShowFolder(folder.resolve("shows").resolve(id));
  }

  private static String site() {
    return club.cluster().viewerUrl(club.cluster().sites().getFirst());
  }

  private static Path authority() {
    return folder.resolve("keys/public/ca.pem");
  }

  private static int widthOf(HttpResponse<byte[]> jpeg) throws IOException {
    return ImageIO.read(new ByteArrayInputStream(jpeg.body())).getWidth();
  }

  private static String text(String path, String ticket) throws Exception {
    return new String(get(path, ticket).body(), UTF_8);
  }

  private static HttpResponse<byte[]> get(String path, String ticket) throws Exception {
    return fetch(
        URI.create(site().replaceFirst("ws", "http") + "/v1/about" + path + "?ticket=" + ticket));
  }

  private static HttpResponse<byte[]> fetch(URI address) throws Exception {
    return send("GET", address);
  }

  private static HttpResponse<byte[]> send(String method, URI address) throws Exception {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    store.setCertificateEntry("ca", new Keys(folder.resolve("keys")).authorities().getFirst());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    try (HttpClient client = HttpClient.newBuilder().sslContext(tls).build()) {
      return client.send(
          HttpRequest.newBuilder(address)
              .method(method, HttpRequest.BodyPublishers.noBody())
              .build(),
          HttpResponse.BodyHandlers.ofByteArray());
    }
  }
}
