package com.lumendome.system.shows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.lumendome.cli.Lumen;
import com.lumendome.config.ClusterFile;
import com.lumendome.keys.LocalCluster;
import com.lumendome.node.Node;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.s3.Minio;
import com.lumendome.s3.OddGateway;
import com.lumendome.s3.OddGateway.S3Refusal;
import com.lumendome.s3.ShowUpload;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LogMajority;
import com.lumendome.system.cluster.Origins;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two origins on a bucket that keeps versions, behind a gateway that is slow, busy or strict. */
class OddBucketIT {
  private static final Duration WAIT = Duration.ofSeconds(60);
  private static final S3Refusal DENIED = new S3Refusal(403, "InvalidAccessKeyId", Map.of());
  private static final S3Refusal BUSY = new S3Refusal(503, "SlowDown", Map.of());

  @TempDir static Path folder;
  private static Minio minio;
  private static OddGateway gateway;
  private static LogMajority log;
  private static Path file;
  private static OperatorClient operator;
  private static final List<Node> ORIGINS = new ArrayList<>();

  @BeforeAll
  static void start() throws IOException {
    minio = new Minio(folder.resolve("minio"));
    minio.keepVersions();
    gateway = new OddGateway(minio);
    file = folder.resolve("cluster.yaml");
    InProcess.init(folder);
    Files.writeString(
        file,
        "s3: {endpoint: 'http://127.0.0.1:%d', region: us-east-1, bucket: lumen, prefix: shows}\n"
                .formatted(gateway.port())
            + Files.readString(file));
    Minio.giveKeyTo(folder.resolve("keys"));
    log = new LogMajority(file);
    for (String id : List.of("origin1", "origin2")) {
      ORIGINS.add(Origins.start(file, id));
    }
    ORIGINS.forEach(Origins::awaitCatalogue);
    operator = new OperatorClient(ClusterFile.read(file), WAIT);
  }

  private static void mend() {
    gateway.manner = _ -> null;
  }

  /** An origin whose delete was refused lists the bucket when it tries again, up to 15 s later. */
  @AfterEach
  void awaitEveryDelete() {
    mend();
    await().atMost(WAIT).until(() -> !lumen(3, "status").contains("deleting of unpublished show"));
  }

  @AfterAll
  static void stop() {
    if (operator != null) {
      operator.close();
      ORIGINS.forEach(Node::close);
      log.close();
      gateway.close();
      minio.close();
    }
  }

  @Test
  void aPublishSitsOutThrottlingAndUnpublishingLeavesNoVersion() throws IOException {
    long untilNs = System.nanoTime() + 3_000_000_000L;
    gateway.manner =
        request ->
            request.startsWith("POST") || (request.contains(".pack") && System.nanoTime() < untilNs)
                ? new S3Refusal(503, "SlowDown", Map.of())
                : null;
    String id = publish("throttled");
    publish("throttled");
    assertThat(lumen(0, "unpublish", "throttled")).doesNotContain("still");
    assertThat(minio.versions(id)).isZero();
  }

  @Test
  void aDeleteThatIsRefusedIsReportedAndFinishedLater() throws IOException {
    String id = publish("kept");
    gateway.manner =
        request -> request.startsWith("DELETE") && request.contains(".pack") ? DENIED : null;
    assertThat(lumen(3, "unpublish", "kept")).contains("still stored", "InvalidAccessKeyId");
    assertThat(lumen(3, "status")).contains("deleting of unpublished show " + id + " fails");
    mend();
    await().atMost(WAIT).until(() -> minio.versions(id) == 0);
  }

  @Test
  void aKeyThatMayNotDeleteVersionsIsToldSo() throws IOException {
    String id = publish("versioned");
    gateway.manner =
        request -> request.startsWith("DELETE") && request.contains("versionId") ? DENIED : null;
    String said = lumen(3, "unpublish", "versioned");
    assertThat(said).contains("the key must be able to list and delete");
    mend();
    await().atMost(WAIT).until(() -> minio.versions(id) == 0);
  }

  @Test
  void aDeleteThatIsHeldUpUntilTheShowHasReturnedTakesNoneOfIt() throws Exception {
    String id = publish("again");
    int files = minio.count(id);
    OddGateway.Hold deleting = gateway.hold(OddGateway::deletesAPack);
    CompletableFuture<String> unpublished =
        CompletableFuture.supplyAsync(() -> lumen(0, "unpublish", id), Thread::startVirtualThread);
    try {
      deleting.met.await();
      publish("again");
    } finally {
      deleting.goOn.countDown();
    }
    unpublished.join();

    await().atMost(WAIT).until(() -> minio.versions(id + "/") == 0);
    assertThat(minio.count(id + ".")).isEqualTo(files);
    assertThat(lumen(0, "shows")).containsPattern("again .* origin1,origin2");
    awaitServed(id);
  }

  @Test
  void anUnpublishingFailsUntilItsFilesAreGone() throws IOException {
    String id = publish("lingering");
    OddGateway.Hold deleting = gateway.hold(OddGateway::deletesAPack);
    try {
      assertThat(lumen(3, "unpublish", id)).contains("is still deleting");
    } finally {
      deleting.goOn.countDown();
    }

    await().atMost(WAIT).untilAsserted(() -> lumen(0, "unpublish", id));
    assertThat(minio.versions(id)).isZero();
  }

  @Test
  void aBucketThatTakesNoFileIsEmptiedAllTheSame() throws IOException {
    String id = publish("crowded");
    S3Refusal full = new S3Refusal(507, "StorageFull", Map.of());
    gateway.manner = request -> request.startsWith("PUT") && versionsOf(id) > 0 ? full : null;

    lumen(0, "unpublish", id);

    assertThat(minio.versions(id)).isZero();
  }

  private static int versionsOf(String id) {
    try {
      return minio.versions(id);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Test
  void aCopyInAPrefixThatWasUnpublishedIsKeptByMovingIt() throws IOException {
    String id = publish("moved back");
    lumen(0, "unpublish", id);
    String copied =
        new Publisher(folder.resolve("tool"))
            .publish("moved back", 1, 2, byteScale(), _ -> {})
            .id()
            .toString();
    assertThat(copied).isEqualTo(id);
    StoredCopy source = new StoredCopy(new FolderStorage(folder.resolve("tool")), id);
    new ShowUpload(source, minio.storage, id).run(_ -> {});
    assertThat(lumen(0, "shows")).contains(id + ") is kept off sale");

    lumen(0, "publish", id, "--keep");

    assertThat(sold("moved back")).isEqualTo(id);
    assertThat(minio.count(id + ".")).isEqualTo(minio.count(id + "/"));
    lumen(0, "unpublish", id);
    assertThat(minio.versions(id)).isZero();
  }

  private static double byteScale() {
    return ORIGINS.getFirst().cluster().settings().byteScale();
  }

  @Test
  void anAbandonedUploadIsNamedAndItsTitleRemovesIt() throws IOException {
    gateway.manner = request -> request.endsWith("/1/3.pack") ? DENIED : null;
    String id = lumen(3, "publish", "mistake", "--seconds=2").replaceAll("(?s).* unpublish ", "");
    mend();
    assertThat(minio.count(id)).isPositive();
    assertThat(lumen(0, "shows")).contains("(" + id + ") is unfinished in the origins'", ".upload");
    lumen(0, "unpublish", "mistake");
    assertThat(minio.versions(id)).isZero();
    assertThat(lumen(0, "shows")).doesNotContain("mistake");
  }

  @Test
  void anIdleOriginListsNothingAndYetFindsOutThatItsKeyIsDead() {
    publish("idle");
    publish("gone");
    lumen(0, "unpublish", "gone");
    // An origin is idle only once it has made the listing that follows a commit, within 2 s.
    await()
        .atMost(Duration.ofSeconds(13))
        .pollInterval(Duration.ofSeconds(3))
        .until(() -> !gateway.requests.removeIf(request -> request.contains("delimiter")));
    gateway.requests.clear();
    await()
        .atMost(WAIT)
        .until(() -> lumen(3, "status").contains("shows") && gateway.requests.size() >= 3);
    // Each origin lists once a minute.
    assertThat(gateway.requests)
        .filteredOn(request -> request.contains("delimiter"))
        .hasSizeLessThanOrEqualTo(2);

    gateway.manner = _ -> DENIED;
    await().atMost(WAIT).until(() -> !operator.isReady("origin1"));
    assertThat(lumen(3, "status"))
        .containsPattern("origin1 .*NOT READY .*the bucket .*InvalidAccessKeyId");
    mend();
    await().atMost(WAIT).until(() -> !lumen(3, "status").contains("InvalidAccessKeyId"));
  }

  @Test
  void aSlowBucketGetsOneRequestForEachReadAndManyAtOnce() throws IOException {
    String pack = publish("slow") + "/0/5.pack";
    byte[] whole = minio.storage.read(pack);
    gateway.requests.clear();
    gateway.mostAtOnce.set(0);
    gateway.manner =
        request -> {
          // No read is answered until all have arrived, with that of the whole pack to keep it.
          while (request.contains(".pack") && gateway.mostAtOnce.get() < 161) {
            Thread.sleep(20);
          }
          return null;
        };
    // One node shares connections beyond 96 requests.
    List<CompletableFuture<byte[]>> reads =
        IntStream.range(0, 160)
            .mapToObj(
                at ->
                    ORIGINS
                        .get(at % 2)
                        .client()
                        .get("origin1", "/v1/shows/" + pack, at, 100, 20_000))
            .toList();
    for (int at = 0; at < 160; at++) {
      assertThat(reads.get(at).join()).isEqualTo(Arrays.copyOfRange(whole, at, at + 100));
    }
    assertThat(gateway.requests).filteredOn(request -> request.contains(".pack")).hasSize(161);
  }

  @Test
  void salesGoOnByTheCatalogueWhileTheBucketCannotBeListed() throws IOException {
    String first = publish("unlisted");
    String second = lumen(0, "publish", "unlisted", "--seconds=1").lines().toList().getLast();
    gateway.manner = request -> request.contains("list-type") ? BUSY : null;

    assertThat(sold("unlisted")).isEqualTo(second);
    assertThat(lumen(0, "ticket", first, "ann")).isNotBlank();
  }

  @Test
  void aRequestedVersionThatCannotBeReadIsNotOnSaleYetNorCalledUnknown() throws IOException {
    String first = publish("unread");
    gateway.manner =
        request -> request.contains("/manifest") && !request.contains(first) ? BUSY : null;
    String second = publishUnseen("unread");
    lumen(0, "shows");

    assertThat(sold("unread")).isEqualTo(first);
    assertThatThrownBy(() -> sold(second)).hasMessageContaining("cannot be read");
    lumen(3, "ticket", second, "ann");
    assertThat(lumen(3, "unpublish", "unread")).contains("may be left");
    mend();
    lumen(0, "unpublish", "unread");
    await().atMost(WAIT).until(() -> minio.count(second) == 0);
  }

  @Test
  void originsSoonNoticeARequestWhichBringsBackNoUnpublishedShow() throws IOException {
    String id = publishUnseen("returning");
    await()
        .atMost(Duration.ofSeconds(20))
        .ignoreExceptions()
        .until(() -> sold("returning").equals(id));
    lumen(0, "unpublish", id);

    assertThat(saidByUnseenPublish("returning")).contains("publish --keep");
    assertThat(lumen(0, "shows")).contains(id + " --keep");
    lumen(0, "publish", id, "--keep");

    assertThat(manifest("origin1", id)).isNotNull();
  }

  @Test
  void aPublisherThatReachesNoNodeDoesNotClaimThatTheShowIsOnSale() throws IOException {
    assertThat(saidByUnseenPublish("awaited")).contains("not on sale yet");
  }

  /** No origin can read any file of the new copy, so only the log can tell them of it. */
  @Test
  void anOriginThatCannotReadAShowThatHasReturnedDoesNotCallItUnpublished() throws IOException {
    String id = publish("prompt");
    lumen(0, "unpublish", id);
    gateway.manner =
        request -> request.startsWith("GET") && request.contains("/" + id) ? BUSY : null;
    publish("prompt");

    Throwable refusal = catchThrowable(() -> manifest("origin1", id));
    mend();
    awaitServed(id);
    assertThat(refusal).hasMessageContaining("cannot read");
  }

  private static void awaitServed(String id) {
    for (String origin : List.of("origin1", "origin2")) {
      await().atMost(WAIT).ignoreExceptions().until(() -> manifest(origin, id) != null);
    }
  }

  private static Object manifest(String origin, String id) throws IOException {
    return operator.call(origin, "GET", "/v1/shows/" + id + "/manifest", new byte[0]);
  }

  private static String publishUnseen(String title) throws IOException {
    return saidByUnseenPublish(title).lines().toList().getLast();
  }

  /** Straight to the store, from a machine that reaches no node. */
  private static String saidByUnseenPublish(String title) throws IOException {
    Path studio = Files.createTempDirectory(folder, "studio").resolve("cluster.yaml");
    LocalCluster.create(studio, 1);
    Files.writeString(studio, minio.setting() + Files.readString(studio));
    Minio.giveKeyTo(studio.resolveSibling("keys"));
    return InProcess.lumen(studio, 0, "publish", title, "--seconds=1");
  }

  private static String sold(String show) throws IOException {
    return Origins.sold(operator, "origin1", show);
  }

  @Test
  void twoPublishesOfOneShowFromOneMachineBothSucceed() throws Exception {
    // Every attempt, since a publisher tries again after 10 s without an answer.
    OddGateway.Hold uploading = gateway.hold(request -> request.matches("PUT .*/catalog.*"));
    try (Launched first = Launched.lumen(folder, "publish", file, "twice", "--seconds=2")) {
      await().atMost(WAIT).until(() -> uploading.met.getCount() == 0);
      try (Launched second = Launched.lumen(folder, "publish", file, "twice", "--seconds=2")) {
        await().atMost(WAIT).until(() -> second.output().matches("(?s).*(waiting|Uploaded).*"));
        uploading.goOn.countDown();
        first.exitsWith(0);
        assertThat(second.exitsWith(0)).contains("waiting for another publish");
      }
    } finally {
      uploading.goOn.countDown();
    }
  }

  @Test
  void aRepairSendsAFileThatIsListedAndCannotBeRead() {
    publish("rotten");
    S3Refusal damaged = new S3Refusal(400, "InvalidObjectState", Map.of());
    gateway.manner = request -> request.matches("GET .*/1/5.pack") ? damaged : null;

    assertThat(lumen(0, "publish", "rotten", "--seconds=2")).contains("Uploaded 2 files");
  }

  @Test
  void aDeleteThatIsAnsweredWith404IsNotTakenForDone() {
    publish("stubborn");
    S3Refusal unknown = new S3Refusal(404, "NotFound", Map.of());
    gateway.manner = request -> request.startsWith("DELETE") ? unknown : null;

    assertThat(lumen(3, "unpublish", "stubborn")).contains("still stored");
  }

  @Test
  void aRedirectIsExplained() {
    gateway.manner =
        _ -> new S3Refusal(301, "PermanentRedirect", Map.of("x-amz-bucket-region", "eu-north-1"));
    assertThat(lumen(3, "publish", "moved")).contains("region is eu-north-1", "check the endpoint");
  }

  @Test
  void aStoreMayWantTheBucketInTheHostName() throws Exception {
    Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.1 lumen.store.test\n");
    Path other = folder.resolve("by-host.yaml");
    Files.writeString(
        other,
        Files.readString(file)
            .replace("http://127.0.0.1", "http://store.test")
            .replace("prefix: shows", "prefix: shows, addressing: host"));
    gateway.manner = request -> request.contains("lumen.store.test") ? null : DENIED;
    ProcessBuilder publish =
        new ProcessBuilder(Launched.java(Lumen.class, "publish", other, "hosted", "--seconds=1"));
    publish.command().add(1, "-Djdk.net.hosts.file=" + hosts);
    assertThat(Launched.start(publish, folder).exitsWith(0)).contains("Uploaded 9 files");
  }

  private static String publish(String title) {
    return lumen(0, "publish", title, "--seconds=2").lines().toList().getLast();
  }

  private static String lumen(int status, String command, String... arguments) {
    return InProcess.lumen(file, status, command, arguments);
  }
}
