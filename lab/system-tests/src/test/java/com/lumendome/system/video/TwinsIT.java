package com.lumendome.system.video;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.ClusterFile;
import com.lumendome.control.client.ControlClient;
import com.lumendome.host.files.Folders;
import com.lumendome.media.Digest;
import com.lumendome.media.VideoCodec;
import com.lumendome.node.Node;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.state.catalogue.FilmCoding;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.InProcessCluster;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LogMajority;
import com.lumendome.system.cluster.Origins;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A film in two codecs stays playable on every device. */
class TwinsIT {
  private static final Duration WAIT = Duration.ofSeconds(60);

  private static final String PLAIN_FILM = "-f lavfi -i color=s=192x96:r=2:d=1 film.mp4";

  @TempDir Path folder;

  @Test
  void noPublishTakesH264FromATitleUnasked() throws Exception {
    InProcess.init(folder);
    ffmpeg(PLAIN_FILM);
    Path plain = filmFile(publish(0));
    // As version 0.5.0 stored it.
    Files.delete(plain);

    assertThat(publish(2, "--codec=av1")).contains("H.264", "--av1-only");
    publish(0);
    Path twin = filmFile(publish(0, "--codec=av1"));
    String source = Files.readString(twin).substring(0, 64);

    Files.writeString(twin, "");
    publish(0, "--codec=av1");
    assertThat(filmFile(publish(0, "--seconds=1"))).isEqualTo(plain);

    assertThat(plain).hasContent(source + " H264");
    assertThat(twin).hasContent(source + " AV1");
  }

  @Test
  void aRetaggedFileRepairsTheTwin() throws Exception {
    InProcess.init(folder);
    ffmpeg(PLAIN_FILM);
    Path plain = filmFile(publish(0));
    Path twin = filmFile(publish(0, "--codec=av1"));
    Files.delete(twin.resolveSibling("0/5.pack"));
    Files.move(folder.resolve("film.mp4"), folder.resolve("first.mp4"));
    ffmpeg("-i first.mp4 -c copy -metadata title=Encore film.mp4");

    assertThat(filmFile(publish(0))).isEqualTo(plain);
    publish(0, "--codec=av1");

    assertThat(twin.resolveSibling("0/5.pack")).exists();
    assertThat(twin).hasContent(Files.readString(plain).replace("H264", "AV1"));
  }

  @Test
  void aTwinThatIsCopiedInFirstWaitsForH264() throws Exception {
    try (InProcessCluster club = new InProcessCluster(folder, 1)) {
      ffmpeg(PLAIN_FILM);
      club.lumen(0, "publish", "encore", "--seconds=1");
      Path plain = showFolder(publish(0));
      Path twin = showFolder(publish(0, "--codec=av1"));
      Path aside = Files.move(plain, folder.resolve("aside"));
      Path twinAside = Files.move(twin, folder.resolve("twin-aside"));
      club.start("registrar1", "registrar2", "registrar3", "origin1");
      soon(this::sell);

      Files.move(twinAside, twin);

      soon(() -> assertThat(club.lumen(0, "shows")).contains("waits for its twin"));
      assertThat(publish(2, "--codec=av1")).contains("--av1-only");
      assertThat(soldClaims()).doesNotContain(twin.getFileName().toString());
      Files.move(aside, plain);
      soon(
          () ->
              assertThat(soldClaims())
                  .contains(plain.getFileName().toString(), twin.getFileName().toString()));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soItDoesIfItsTitleIsNew(boolean wasPublishedFirst) throws Exception {
    try (InProcessCluster club = new InProcessCluster(folder, 1)) {
      ffmpeg(PLAIN_FILM);
      Path first = showFolder(publish(0, wasPublishedFirst ? "--codec=av1" : "--codec=h264"));
      Path second = showFolder(publish(0, wasPublishedFirst ? "--codec=h264" : "--codec=av1"));
      Path plain = wasPublishedFirst ? second : first;
      Path aside = Files.move(plain, folder.resolve("aside"));

      club.start("registrar1", "registrar2", "registrar3", "origin1");
      Origins.awaitCatalogue(club.node("origin1"));

      assertThat(club.lumen(0, "shows")).contains("waits for its twin");
      club.lumen(2, "ticket", "encore", "ann");
      Files.move(aside, plain);
      soon(
          () ->
              assertThat(soldClaims())
                  .contains(first.getFileName().toString(), second.getFileName().toString()));
    }
  }

  @Test
  void theMarkToStandAloneEndsItsWaitUnasked() throws Exception {
    try (InProcessCluster club = new InProcessCluster(folder, 1)) {
      ffmpeg(PLAIN_FILM);
      Path plain = showFolder(publish(0));
      Path twin = showFolder(publish(0, "--codec=av1"));
      Files.move(plain, folder.resolve("aside"));
      club.start("registrar1", "registrar2", "registrar3", "origin1");
      Origins.awaitCatalogue(club.node("origin1"));
      assertThat(club.lumen(0, "shows")).contains("waits for its twin");

      Files.createFile(twin.resolve("av1-only"));

      try (ControlClient log = new ControlClient(club.cluster())) {
        soon(
            () ->
                assertThat(new CatalogueClient(log).named("encore")).anyMatch(ShowEntry::sellable));
      }
    }
  }

  @Test
  void aHalfCopiedTwinLetsNoPublishTakeH264OffSale() throws Exception {
    try (InProcessCluster club = new InProcessCluster(folder, 1)) {
      ffmpeg(PLAIN_FILM);
      Path old = showFolder(club.lumen(0, "publish", "encore", "--seconds=1"));
      Path plain = showFolder(publish(0));
      Path aside = Files.move(plain.resolve("0"), folder.resolve("aside"));
      club.start("registrar1", "registrar2", "registrar3", "origin1");
      soon(this::sell);

      assertThat(publish(3, "--codec=av1")).contains("waits for its twin");

      assertThat(soldClaims()).contains(old.getFileName().toString());
      Files.move(aside, plain.resolve("0"));
      soon(() -> assertThat(soldClaims()).contains(plain.getFileName().toString(), "twin"));
    }
  }

  @Test
  void aTitleThatWasOnlyEverInAv1IsSold() throws Exception {
    try (InProcessCluster club = new InProcessCluster(folder, 1)) {
      ffmpeg(PLAIN_FILM);
      Path alone = showFolder(publish(0, "--codec=av1"));

      club.start("registrar1", "registrar2", "registrar3", "origin1");

      soon(() -> assertThat(soldClaims()).contains(alone.getFileName().toString()));
    }
  }

  @Test
  void oneThatWasPublishedToStandAloneDoesNot() throws Exception {
    try (InProcessCluster club = new InProcessCluster(folder, 1)) {
      ffmpeg(PLAIN_FILM);
      club.lumen(0, "publish", "encore", "--seconds=1");
      Path alone = showFolder(publish(0, "--codec=av1", "--av1-only"));

      club.start("registrar1", "registrar2", "registrar3", "origin1");

      soon(() -> assertThat(soldClaims()).contains(alone.getFileName().toString()));
    }
  }

  @Test
  void keepingAnAv1CopyTakesNoH264VersionOffSaleUnasked() throws Exception {
    try (InProcessCluster club = new InProcessCluster(folder, 1)) {
      ffmpeg(PLAIN_FILM);
      club.lumen(0, "publish", "encore", "--seconds=1");
      String id = showFolder(publish(0, "--codec=av1", "--av1-only")).getFileName().toString();
      club.start("registrar1", "registrar2", "registrar3");
      soon(() -> club.lumen(0, "unpublish", id));
      club.start("origin1");
      soon(() -> assertThat(club.lumen(0, "shows")).contains("kept off sale"));

      assertThat(club.lumen(2, "publish", id, "--keep")).contains("--av1-only");
      club.lumen(0, "publish", id, "--keep", "--av1-only");

      soon(() -> assertThat(soldClaims()).contains(id));
    }
  }

  @Test
  void aSiteFallsBackFromATwinThatWasLostAfterTheSale() throws Exception {
    InProcess.init(folder);
    Path file = folder.resolve("cluster.yaml");
    Files.writeString(file, Files.readString(file).replace("security: tls", "security: plain"));
    try (LogMajority _ = new LogMajority(file);
        Node origin = Origins.start(file, "origin1");
        Node other = Origins.start(file, "origin2")) {
      Origins.awaitCatalogue(origin);
      Origins.awaitCatalogue(other);
      ClusterFile cluster = origin.cluster();
      passOffAs(VideoCodec.H264, cluster);
      String twin = passOffAs(VideoCodec.AV1, cluster);
      String ticket = sell();
      assertThat(claims(ticket)).contains(twin);
      Folders.delete(cluster.settings().shows().resolve(twin));
      String site = "ws://127.0.0.1:" + cluster.site("s1").viewerListen().resolve().getPort();

      try (Launched _ = Launched.lumen(folder, "edge", file, "s1");
          HeadsetPlayer player = new Viewing(ticket, site).codecs(VideoCodec.values()).open()) {
        player.pause();
        await().atMost(WAIT).until(() -> player.frame().isPresent());

        assertThat(InProcess.lumen(file, 0, "unpublish", twin)).contains("Connections ended: 0");
      }
    }
  }

  /** Publishes a synthetic show, which is quick to make, as one film in this codec. */
  private String passOffAs(VideoCodec codec, ClusterFile cluster) throws IOException {
    Path studio = folder.resolve("studio");
    String id =
        new Publisher(studio)
            .publish("encore", codec.name().hashCode(), 4, 0.01, _ -> {})
            .id()
            .toString();
    Instant date = new StoredCopy(new FolderStorage(studio), id).date().orElseThrow();
    FilmCoding film = new FilmCoding(Digest.ZERO.toString(), codec);
    try (ControlClient log = new ControlClient(cluster)) {
      new CatalogueClient(log)
          .commit(
              new CatalogueChange.Publish(
                  new CatalogueChange.Copy(id, "encore", 4, 0.01, date, id, film), false));
    }
    Files.move(studio.resolve(id), Files.createDirectories(cluster.settings().shows()).resolve(id));
    InProcess.lumen(folder.resolve("cluster.yaml"), 0, "shows");
    return id;
  }

  private String publish(int status, String... options) {
    Stream<String> words =
        Stream.concat(
            Stream.of("encore", "--video=" + folder.resolve("film.mp4")), Stream.of(options));
    return InProcess.lumen(
        folder.resolve("cluster.yaml"), status, "publish", words.toArray(String[]::new));
  }

  private String sell() {
    return InProcess.lumen(folder.resolve("cluster.yaml"), 0, "ticket", "encore", "ann")
        .replaceAll("(?s).*\\s", "");
  }

  private String soldClaims() {
    return claims(sell());
  }

  private static String claims(String ticket) {
    return new String(Base64.getUrlDecoder().decode(ticket.split("\\.", -1)[1]), UTF_8);
  }

  private void ffmpeg(String options) throws IOException, InterruptedException {
    TinyFilms.make(folder, options);
  }

  private Path showFolder(String said) {
    return folder.resolve("shows", said.lines().toList().getLast());
  }

  private Path filmFile(String said) {
    return showFolder(said).resolve("film");
  }
}
