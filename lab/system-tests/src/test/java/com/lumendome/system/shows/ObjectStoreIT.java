package com.lumendome.system.shows;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.StoreSpec.Bucket;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.lab.run.os.LocalNginx;
import com.lumendome.media.Pose;
import com.lumendome.origin.about.AboutFolder;
import com.lumendome.origin.plain.PlainFolder;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.s3.Minio;
import com.lumendome.s3.S3Storage;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LiveCluster;
import com.lumendome.system.video.FfmpegDecoder;
import com.lumendome.system.video.VideoCommandsIT;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cluster whose shows are in a real S3 server, with nginx before it as a cache. */
class ObjectStoreIT {
  private static final Duration WAIT = Duration.ofSeconds(60);
  private static final int AHEAD = 30;
  private static final Deque<AutoCloseable> STARTED = new ArrayDeque<>();

  @TempDir static Path folder;
  private static Path file;
  private static Minio minio;
  private static LocalNginx nginx;
  private static LiveCluster cluster;

  @BeforeAll
  static void start() throws Exception {
    assumeTrue(Minio.isInstalled("nginx"), "nginx is not on the PATH; .ci/run installs it");
    minio = new Minio(folder.resolve("minio"));
    STARTED.push(minio);
    int cachePort = LocalCluster.freePorts(1);

    int storePort = minio.bucket.endpoint().getPort();
    nginx =
        new LocalNginx(
            folder.resolve("nginx"),
            cachePort,
            LocalNginx.cacheConfiguration(cachePort, storePort, "/lumen/shows/"));
    STARTED.push(nginx);
    Path club = folder.resolve("club");
    int port = LocalCluster.freePorts(LocalCluster.ports(1));
    Launched.lumen(folder, "init", club, "--port", port, "--sites", 1, "--byte-scale", "0.02")
        .exitsWith(0);
    file = club.resolve("cluster.yaml");
    Files.writeString(
        file,
        minio.setting()
            + "show_urls: ['http://127.0.0.1:"
            + cachePort
            + "']\n"
            + Files.readString(file));
    assertThat(lumen(2, "publish", "encore")).contains("origin/s3.json: no such file");
    Minio.giveKeyTo(club.resolve("keys"));
    cluster = new LiveCluster(club, Launched.lumen(club, "up", "cluster.yaml"));
    STARTED.push(cluster);
    cluster.up().awaitOutput("nodes are ready");
  }

  @AfterAll
  static void stop() throws Exception {
    for (AutoCloseable part : STARTED) {
      part.close();
    }
  }

  @Test
  void aKilledUploadIsNotListedAndResumesAndADamagedFileIsReplaced() throws Exception {
    int before = minio.count("");
    try (Launched killed = Launched.lumen(folder, "publish", file, "long", "--seconds", 200)) {
      await()
          .pollInterval(Duration.ofMillis(20))
          .atMost(WAIT)
          .until(() -> minio.count("") > before + 20);
      killed.process().destroyForcibly().waitFor();
    }
    assertThat(lumen(0, "shows"))
        .doesNotContainPattern("(?m)^long")
        .containsPattern("'long' .* is unfinished");

    String resumed = lumen(0, "publish", "long", "--seconds", "200");
    assertThat(resumed).containsPattern("Uploaded [1-9][0-9]* files; [1-9][0-9]+ were there");
    assertThat(lumen(0, "shows")).containsPattern("long +200 .* origin1,origin2");
    String pack = id(resumed) + "/7/3.pack";
    byte[] right = minio.storage.read(pack);
    minio.storage.write(pack, new byte[right.length]);
    assertThat(lumen(0, "publish", "long", "--seconds", "200")).contains("Uploaded 2 files");
    assertThat(minio.storage.read(pack)).isEqualTo(right);
    assertThat(file.resolveSibling("shows/.upload/" + id(resumed))).doesNotExist();
  }

  @Test
  void aVideoIsUploadedLikeAnyShow() throws Exception {
    Path film = VideoCommandsIT.film(folder);
    String id = id(lumen(0, "publish", "film", "--video", film.toString(), "--plain"));
    assertThat(lumen(0, "shows")).containsPattern("film +1 .* origin1,origin2");
    assertThat(minio.storage.read(id + "/manifest"))
        .asString()
        .contains("film\0video3 h264 5 none");

    new FfmpegDecoder(folder).run("-f lavfi -i sine=d=1 -f wav");
    String mixed =
        id(lumen(0, "publish", "mixed", "--from=film", "--new-sound=" + folder.resolve("decoded")));
    String renamed = id(lumen(0, "publish", "renamed", "--from=film"));

    assertThat(
            new StoredCopy(minio.storage, mixed).requireIntact(_ -> {}).manifest().video().sound())
        .isTrue();
    assertThat(new StoredCopy(minio.storage, renamed).requireIntact(_ -> {}).manifest().title())
        .isEqualTo("renamed");
    for (String show : List.of(mixed, renamed)) {
      assertThat(new PlainFolder(new StoredCopy(minio.storage, show)).checked()).isPresent();
    }
    assertThat(lumen(0, "about", "renamed")).contains("every 4 s", "plain rendition: yes");

    // The show returns from another tool's copy, and so moves to a new prefix.
    Map<String, byte[]> backup = new HashMap<>();
    for (String name : minio.storage.names(renamed)) {
      List<String> inside = minio.storage.names(renamed + "/" + name);
      for (String path :
          inside.isEmpty() ? List.of(name) : inside.stream().map(it -> name + "/" + it).toList()) {
        backup.put(path, minio.storage.read(renamed + "/" + path));
      }
    }
    lumen(0, "unpublish", renamed);
    StoredCopy returned = new StoredCopy(minio.storage, renamed);
    for (Map.Entry<String, byte[]> each : backup.entrySet()) {
      if (!each.getKey().equals(StoredCopy.DATE_FILE)) {
        returned.write(each.getKey(), each.getValue());
      }
    }
    lumen(0, "publish", renamed, "--keep");
    StoredCopy moved =
        new StoredCopy(minio.storage, Collections.max(minio.storage.foldersOf(renamed)));
    assertThat(moved).isNotEqualTo(returned);
    assertThat(new PlainFolder(moved).checked()).isPresent();
    assertThat(new AboutFolder(moved).offer().thumbnails()).isNotNull();
  }

  @Test
  void aShowPlaysThroughTheCacheIsUnpublishedAndThenPlaysThroughTheOrigins() throws Exception {
    String id = id(lumen(0, "publish", "encore", "--seconds", "20"));
    playSharply("encore");
    assertThat(fetched("store:1")).isPositive();
    assertThat(folder.resolve("nginx/cache")).isNotEmptyDirectory();

    lumen(0, "unpublish", "encore");
    assertThat(lumen(0, "shows")).doesNotContain("encore");
    await().atMost(WAIT).until(() -> minio.count(id) == 0);

    double fromCache = fetched("store:1");
    lumen(0, "publish", "encore", "--seconds", "20");
    playSharply("encore");
    assertThat(fetched("store:1")).as("from its new prefix").isGreaterThan(fromCache);
    assertThat(minio.count(id + "/")).isZero();
    lumen(0, "unpublish", "encore");

    nginx.close();
    double fromOrigins = fetched("origin1") + fetched("origin2");
    lumen(0, "publish", "encore", "--seconds", "20");
    playSharply("encore");
    assertThat(fetched("origin1") + fetched("origin2")).isGreaterThan(fromOrigins);
  }

  /** An origin would pass that on as status 404, which ends viewings. */
  @Test
  void aBucketThatIsMissingDoesNotSayThatAShowIsGone() throws IOException {
    Bucket wrong = new Bucket(minio.bucket.endpoint(), "us-east-1", "no-such-bucket", "", false);
    try (S3Storage storage = S3Storage.quick(wrong, new Keys(file.resolveSibling("keys")))) {
      assertThatThrownBy(() -> storage.read("a/manifest"))
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("bucket does not exist");
    }
    assertThatThrownBy(() -> minio.storage.read("a/manifest"))
        .isInstanceOf(NoSuchFileException.class);
  }

  private static void playSharply(String show) {
    Viewing viewing = new Viewing(lumen(0, "ticket", show, "ann"), cluster.address("s1"));
    try (HeadsetPlayer player = viewing.trust(cluster.authority()).open()) {
      await()
          .pollInSameThread()
          .atMost(WAIT)
          .until(
              () -> {
                player.look(new Pose(10, 10));
                return player
                    .frame()
                    .filter(frame -> frame.segment() > 0 && frame.tiles().get(AHEAD).level() > 0)
                    .isPresent();
              });
    }
  }

  private static double fetched(String source) throws IOException {
    String name = "lumen_cache_fetched_bytes_total{source=\"" + source + "\"} ";
    try (OperatorClient operator = new OperatorClient(ClusterFile.read(file), WAIT)) {
      return new String(operator.call("s1", "GET", "/metrics", new byte[0]), UTF_8)
          .lines()
          .filter(line -> line.startsWith(name))
          .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
          .sum();
    }
  }

  private static String id(String published) {
    return published.lines().toList().getLast();
  }

  private static String lumen(int status, String command, String... arguments) {
    return InProcess.lumen(file, status, command, arguments);
  }
}
