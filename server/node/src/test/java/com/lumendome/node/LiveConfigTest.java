package com.lumendome.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.keys.CertificateEnd;
import com.lumendome.keys.KeyMaker;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.Privilege;
import com.lumendome.transport.peers.Membership;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LiveConfigTest {
  private final List<ClusterFile> changes = new ArrayList<>();
  private TestCluster cluster;
  private LiveConfig config;

  @BeforeEach
  void open(@TempDir Path folder) throws IOException {
    cluster = new TestCluster(folder);
    config = new LiveConfig(cluster.path, "s1", Role.EDGE);
    config.onChange(changes::add);
  }

  @Test
  void aBadEditIsIgnoredUntilItIsMended() throws IOException {
    Files.writeString(cluster.path, "sites: [");
    config.refresh();
    assertThat(config.ignoredEdit()).get().asString().contains("cluster.yaml:1: not valid YAML");
    assertThat(config.membership().cluster()).isEqualTo(cluster.file);

    cluster.save(LocalCluster.of(cluster.file.settings(), 2, cluster.firstPort));
    config.refresh();
    config.refresh();
    assertThat(config.ignoredEdit()).isEmpty();
    assertThat(changes).containsExactly(cluster.file);
  }

  @Test
  void anEditThatAPromiseRestsOnWaitsForARestart() throws IOException {
    Files.writeString(
        cluster.path, Files.readString(cluster.path).replace("lease_ms: 1200", "lease_ms: 600"));
    config.refresh();
    assertThat(config.ignoredEdit()).contains("a change of lease_ms needs a restart of s1");
    assertThat(config.membership().cluster().settings().leaseMs()).isEqualTo(1_200);
  }

  @ParameterizedTest
  @CsvSource({
    "lease_ms: 1200, lease_ms: 1200",
    "lease_ms: 1200, lease_ms: 600",
    "link_mbps: 10000, link_mbps: 400",
    "security: tls, security: plain",
    "sites:, sights:"
  })
  void aNewOperatorCredentialReplacesTheOldWhateverTheFileSays(String before, String after)
      throws IOException {
    edit(before, after);
    assertTheCredentialCanBeReplaced();
  }

  @ParameterizedTest
  @ValueSource(strings = {"nodes/s1.pem", "public/ca.pem", "public/ticket-keys.json"})
  void aBadKeyFileHoldsUpNoOther(String name) throws IOException {
    Files.writeString(keys().folder().resolve(name), "");
    assertTheCredentialCanBeReplaced();
    assertThat(config.ignoredEdit()).get().asString().contains(name);
  }

  @ParameterizedTest
  @CsvSource({"origin1, ORIGIN", "traces1, TRACES"})
  void aNodeThatHasNoPartInSeatsFollowsTheRegistrarsAtOnce(String id, Role role)
      throws IOException {
    config = new LiveConfig(cluster.path, id, role);
    edit("lease_ms: 1200", "lease_ms: 600");
    edit("registrar3", "registrar9");

    assertThat(config.ignoredEdit()).isEmpty();
    assertThat(config.membership().find("registrar9")).isPresent();
    assertThat(config.membership().cluster()).isEqualTo(ClusterFile.read(cluster.path));
  }

  @Test
  void aLinkThatOutgrowsTheEdgeHoldsAtOnceAndAsksForARestart() throws IOException {
    edit("link_mbps: 10000", "link_mbps: 20000");
    assertThat(config.ignoredEdit()).isEmpty();

    edit("link_mbps: 20000", "link_mbps: 100000");
    assertThat(config.membership().cluster().site("s1").linkMbps()).isEqualTo(100_000);
    assertThat(config.ignoredEdit()).get().asString().endsWith("double needs a restart of s1");
  }

  @Test
  void aRemovedNodeIsAStrangerWhileOtherEditsWait() throws IOException {
    edit("link_mbps: 10000", "link_mbps: 400");
    edit("cache_disk_mb: 20000", "cache_disk_mb: 400");
    edit("s2", "s9");
    edit("registrar3", "registrar9");
    Membership known = config.membership();
    assertThat(known.find("s2")).isEmpty();
    assertThat(known.find("registrar3")).isEmpty();
    assertThat(known.cluster().site("s1").neighbors()).containsExactly("s9");
    assertThat(known.cluster().site("s1").linkMbps()).isEqualTo(400);
    assertThat(known.cluster().site("s1").cacheDiskMb()).isEqualTo(20_000);
    assertThat(known.cluster().registrarIds()).isEqualTo(cluster.file.registrarIds());
    assertThat(config.ignoredEdit())
        .contains("a change of registrar_groups, cache_disk_mb needs a restart of s1");

    cluster.save(cluster.file);
    config.refresh();
    assertThat(config.ignoredEdit()).isEmpty();
    assertThat(config.membership().find("registrar3")).isPresent();
  }

  @Test
  void aViewerCertificateIsTakenUpOnlyWithItsOwnKeyAndInDate() throws IOException {
    Path file = keys().viewerIdentityFile("s1");
    String soon = certificateEndingIn(Duration.ofHours(80));
    AtomicFiles.write(file, soon.getBytes(UTF_8));
    config.refresh();
    assertThat(config.membership().certificateEnd())
        .get()
        .returns(file, CertificateEnd::file)
        .returns(3L, CertificateEnd::daysLeft);

    Optional<SslContext> good = config.membership().viewerTls();
    String renewed = certificateEndingIn(Duration.ofDays(90));
    String key = "-----BEGIN PRIVATE";
    Map.of(
            renewed.substring(0, renewed.indexOf(key)) + soon.substring(soon.indexOf(key)),
            "the key does not belong",
            certificateEndingIn(Duration.ofDays(-1)),
            "out of date")
        .forEach(
            (text, cause) -> {
              assertThatCode(() -> Files.writeString(file, text)).doesNotThrowAnyException();
              config.refresh();
              assertThat(config.ignoredEdit()).get().asString().contains(cause);
              assertThat(config.membership().viewerTls()).isEqualTo(good);
            });

    Files.delete(file);
    Files.createSymbolicLink(file, file.resolveSibling("gone"));
    config.refresh();
    assertThat(config.ignoredEdit()).get().asString().contains("a broken link");
    assertThat(config.membership().viewerTls()).isEqualTo(good);
  }

  @Test
  void keysAreKeptWhileTheirFolderIsEmptyAndFollowedWhenItIsSwappedForALink() throws IOException {
    Membership before = config.membership();
    String token = keys().operatorToken();
    Path moved = Files.move(keys().folder(), keys().folder().resolveSibling("moved"));
    config.refresh();
    assertThat(config.ignoredEdit()).get().asString().contains("no such file");
    assertThat(config.membership().viewerTls()).isEqualTo(before.viewerTls());
    assertThat(config.membership().privilegeOf(token)).hasValue(Privilege.OPERATOR);

    Files.createSymbolicLink(keys().folder(), moved);
    assertTheCredentialCanBeReplaced();
    assertThat(config.ignoredEdit()).isEmpty();
  }

  @Test
  void aKeyFileThatIsALinkIsReplacedAtItsTarget() throws IOException {
    Path link = keys().folder().resolve("public/operator.sha256");
    Path target = Files.move(link, cluster.path.resolveSibling("shared.sha256"));
    Files.createSymbolicLink(link, target);
    assertTheCredentialCanBeReplaced();
    assertThat(link).isSymbolicLink().hasSameTextualContentAs(target);
  }

  @Test
  void aNodeWhoseClockIsBehindItsCertificateWaitsForIt() throws IOException {
    Instant start = Instant.now().plusSeconds(2).truncatedTo(ChronoUnit.SECONDS);
    new KeyMaker(cluster.file, () -> start.plus(Duration.ofDays(1)))
        .issue(cluster.file.member("s1"));
    config.refresh();
    assertThat(config.ignoredEdit()).get().asString().contains("this machine's clock says");

    assertThat(new LiveConfig(cluster.path, "s1", Role.EDGE).ignoredEdit()).isEmpty();
    assertThat(Instant.now()).isAfter(start);
    config.refresh();
    assertThat(config.ignoredEdit()).isEmpty();
  }

  private String certificateEndingIn(Duration left) throws IOException {
    Instant issued = Instant.now().plus(left).minus(Duration.ofDays(365));
    new KeyMaker(cluster.file, () -> issued).issue(cluster.file.member("s2"));
    return Files.readString(keys().identityFile("s2"));
  }

  private void assertTheCredentialCanBeReplaced() throws IOException {
    String old = keys().operatorToken();
    new KeyMaker(cluster.file, InstantSource.system()).replaceToken(Privilege.OPERATOR);
    config.refresh();
    assertThat(config.membership().privilegeOf(old)).isEmpty();
    assertThat(config.membership().privilegeOf(keys().operatorToken()))
        .hasValue(Privilege.OPERATOR);
  }

  private void edit(String before, String after) throws IOException {
    String text = Files.readString(cluster.path);
    assertThat(text).containsPattern("\\b" + before);
    Files.writeString(cluster.path, text.replaceAll("\\b" + before, after));
    config.refresh();
  }

  @Test
  void theKeysOfAnEarlierReleaseWorkAndGainTheOtherCredentialsWithNoRestart() throws IOException {
    String operator = keys().operatorToken();
    for (Privilege newer : List.of(Privilege.METRICS, Privilege.TICKETS)) {
      Files.delete(keys().tokenFile(newer));
      Files.delete(keys().folder().resolve("public/" + newer + ".sha256"));
    }
    LiveConfig config = new LiveConfig(cluster.path, "s1", Role.EDGE);
    assertThat(config.membership().privilegeOf(operator)).hasValue(Privilege.OPERATOR);

    KeyMaker.issueMissing(cluster.file);
    config.refresh();

    String metrics = Files.readString(keys().tokenFile(Privilege.METRICS)).strip();
    assertThat(config.membership().privilegeOf(metrics)).hasValue(Privilege.METRICS);
    assertThat(config.membership().privilegeOf(operator)).hasValue(Privilege.OPERATOR);
    assertThat(keys().tokenDigests(Privilege.OPERATOR))
        .as("all that an earlier node reads")
        .hasSize(1);
  }

  private Keys keys() {
    return new Keys(cluster.file.settings().keys());
  }
}
