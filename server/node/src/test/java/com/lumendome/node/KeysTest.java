package com.lumendome.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.config.Settings;
import com.lumendome.host.files.Folders;
import com.lumendome.keys.KeyMaker;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.NewerKeyException;
import com.lumendome.keys.NodeTls;
import com.lumendome.keys.Privilege;
import com.lumendome.keys.Ticket;
import com.lumendome.keys.TicketAlgorithm;
import com.lumendome.keys.TicketIssuer;
import com.lumendome.keys.TicketKeys;
import com.lumendome.keys.Tickets;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.nimbusds.jose.jwk.JWK;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class KeysTest {
  private static final Digest SHOW = new Digest(1, 2, 3, 4);
  private static final Duration HOUR = Duration.ofHours(1);

  @TempDir Path folder;
  private ClusterFile cluster;
  private Keys keys;
  private KeyMaker maker;
  private Instant now;

  @BeforeEach
  void makeKeys() throws IOException {
    cluster = clusterIn(folder);
    keys = new Keys(cluster.settings().keys());
    now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    maker = new KeyMaker(cluster, () -> now);
  }

  @Test
  void aTicketHoldsUntilTheInstantThatItExpires() {
    String jwt = issue("Zoë <b>/..");
    Instant expires = now.plus(HOUR);
    now = expires.minusMillis(1);
    assertThat(verify(jwt))
        .extracting(Ticket::viewer, Ticket::show, Ticket::expires)
        .containsExactly("Zoë <b>/..", SHOW, expires);
    now = expires;
    assertThatThrownBy(() -> verify(jwt)).hasMessageContaining("expired");
  }

  @Test
  void aTicketHoldsOnAClockThatIsBehindTheOrigins() {
    String jwt = issue("ann");
    now = now.minusSeconds(120);
    assertThat(verify(jwt).viewer()).isEqualTo("ann");
  }

  @Test
  void aNewClusterSignsWithEs256AndARotationKeepsTheAlgorithm() throws IOException {
    TicketKeys ticketKeys = new TicketKeys(keys, () -> now);
    ticketKeys.add(Duration.ZERO);
    ticketKeys.add(Duration.ZERO, TicketAlgorithm.RS256);
    ticketKeys.add(Duration.ZERO);

    assertThat(keys.ticketKeys().getKeys())
        .map(key -> TicketAlgorithm.of(key).name())
        .containsExactly("ES256", "ES256", "RS256", "RS256");
  }

  @ParameterizedTest
  @EnumSource
  void aChangedUnsignedOrMalformedTicketIsRefused(TicketAlgorithm algorithm) throws IOException {
    new TicketKeys(keys, () -> now).add(Duration.ZERO, algorithm);
    String[] ann = issue("ann").split("\\.", -1);
    String[] bob = issue("bob").split("\\.", -1);
    String header = new String(Base64.getUrlDecoder().decode(ann[0]), UTF_8);
    List<String> bad =
        List.of(
            ann[0] + "." + bob[1] + "." + ann[2],
            encode(header.replace(algorithm.name(), "none")) + "." + ann[1] + ".",
            encode(header.replace(algorithm.name(), "HS256")) + "." + ann[1] + "." + ann[2],
            encode("{\"alg\":\"" + algorithm + "\"}") + "." + ann[1] + "." + ann[2],
            encode("null") + "." + ann[1] + "." + ann[2],
            encode("[]") + "." + ann[1] + "." + ann[2],
            ann[0] + "." + ann[1],
            "",
            "..",
            "x".repeat(Tickets.MAX_LENGTH + 1));
    for (String jwt : bad) {
      assertThatThrownBy(() -> verify(jwt), jwt).isInstanceOf(BadInputException.class);
    }
  }

  @Test
  void anotherClustersTicketIsRefused(@TempDir Path other) throws IOException {
    Keys otherKeys = new Keys(clusterIn(other).settings().keys());
    String jwt = new TicketIssuer(otherKeys, () -> now).issue("ann", SHOW, HOUR);
    assertThatThrownBy(() -> verify(jwt)).hasMessageContaining("key is unknown");
    assertThat(otherKeys.operatorToken()).isNotEqualTo(keys.operatorToken());
  }

  @Test
  void aViewersNameIsBoundedText() {
    assertThat(verify(issue("\"".repeat(Ticket.MAX_VIEWER_BYTES))).viewer()).hasSize(128);
    for (String name : List.of(" ", "a\nb", "\uD800", "é".repeat(65))) {
      assertThatThrownBy(() -> issue(name)).hasMessageContaining("a viewer's name");
    }
  }

  @Test
  void aNewTicketKeySignsOnlyAfterItsDelayAndTheOldOneOutlivesItsTickets() throws IOException {
    Tickets notYetTold = new Tickets(keys, () -> now);
    TicketKeys ticketKeys = new TicketKeys(keys, () -> now);
    ticketKeys.add(Duration.ofMinutes(5));
    now = now.plusSeconds(299);
    String last = issue("ann");
    assertThat(notYetTold.verify(last).viewer()).isEqualTo("ann");
    now = now.plusSeconds(1);
    assertThatThrownBy(() -> notYetTold.verify(issue("bob"))).isInstanceOf(NewerKeyException.class);

    now = now.plusSeconds(3_598);
    assertThat(ticketKeys.retire(HOUR, _ -> false).retired()).isEmpty();
    assertThat(verify(last).viewer()).isEqualTo("ann");
    now = now.plusSeconds(2);
    assertThat(ticketKeys.retire(HOUR, _ -> false).retired()).hasSize(1);
    now = now.plus(Ticket.VIEWING).plusSeconds(1);
    ticketKeys.retire(HOUR, _ -> false);
    assertThatThrownBy(() -> verify(last)).hasMessageContaining("retired");
    assertThat(verify(issue("bob")).viewer()).isEqualTo("bob");
  }

  @Test
  void secretsAreForTheOwnerAloneAndPublicFilesHoldNone() throws IOException {
    for (String name : files(keys.folder())) {
      Path file = keys.folder().resolve(name);
      if (name.startsWith("public/")) {
        assertThat(file).content().doesNotContain("PRIVATE KEY", "\"d\"", keys.operatorToken());
      } else {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .isEqualTo("rw-------");
      }
    }
  }

  @Test
  void anExportHoldsJustWhatTheNodeNeeds(@TempDir Path machine) throws IOException {
    maker.export(List.of(cluster.member("s1")), machine.resolve("keys"));
    assertThat(files(machine.resolve("keys")))
        .containsExactlyInAnyOrder(
            "nodes/s1.pem",
            Keys.AUTHORITIES,
            Keys.TICKET_KEYS,
            Privilege.OPERATOR.digestsFile(),
            Privilege.METRICS.digestsFile(),
            Privilege.TICKETS.digestsFile(),
            Privilege.REPORTS.digestsFile(),
            Keys.FIRST_REGISTRARS);
    Path file = machine.resolve("cluster.yaml");
    LocalCluster.of(Settings.defaults(machine), 1, 7100).write(file);
    try (Node there = new Node(file, "s1", Role.EDGE)) {
      assertThat(there.membership().privilegeOf(keys.operatorToken())).hasValue(Privilege.OPERATOR);
    }
  }

  @Test
  void anExportToAUsedFolderLeavesNoKeyOfTheEarlierNodes(@TempDir Path machine) throws IOException {
    maker.export(List.of(cluster.member("origin1")), machine);
    assertThat(maker.export(List.of(cluster.member("s1")), machine))
        .containsExactlyInAnyOrder(
            machine.resolve("nodes/origin1.pem"), machine.resolve(Keys.TICKET_SIGNING_KEYS));
    assertThat(files(machine))
        .filteredOn(name -> !name.startsWith("public/"))
        .containsExactly("nodes/s1.pem");
    assertThatThrownBy(() -> maker.export(List.of(cluster.member("s1")), keys.folder()))
        .hasMessageContaining("an operator's keys");
    assertThat(keys.identityFile("origin1")).exists();
  }

  @Test
  void anExportDeletesOnlyCopiesOfTheClustersKeys(@TempDir Path machine) throws IOException {
    List<Member> site = List.of(cluster.member("s1"));
    maker.export(List.of(cluster.member("origin1")), machine);
    maker.issue(cluster.member("origin1"));
    new TicketKeys(keys, () -> now).add(Duration.ZERO);
    Path notes = Files.writeString(machine.resolve("nodes/inventory.txt"), "the only copy");
    assertThat(maker.export(site, machine)).hasSize(2).doesNotContain(notes);

    Path bought = Files.createDirectory(machine.resolve("viewers")).resolve("wildcard.pem");
    Files.writeString(bought, "the only copy");
    assertThatThrownBy(() -> maker.export(site, machine)).hasMessageContaining("wildcard.pem");
    assertThat(List.of(notes, bought)).allMatch(Files::exists);
  }

  @Test
  void anExportOverwritesNoForeignKey(@TempDir Path other, @TempDir Path machines)
      throws IOException {
    Path foreign = clusterIn(other).settings().keys();
    for (Path each : List.of(foreign, keys.folder())) {
      Files.writeString(each.resolve(Keys.STORE_KEY), "the secret of " + each);
    }
    for (String name : List.of("nodes/origin1.pem", Keys.TICKET_SIGNING_KEYS, Keys.STORE_KEY)) {
      Path machine = Files.createTempDirectory(machines, "keys");
      Files.createDirectories(machine.resolve(name).getParent());
      Path only = Files.copy(foreign.resolve(name), machine.resolve(name));

      assertThatThrownBy(() -> maker.export(List.of(cluster.member("origin1")), machine))
          .hasMessageContaining(name + " is no copy");
      assertThat(only).hasSameBinaryContentAs(foreign.resolve(name));
      assertThat(files(machine)).containsExactly(name);
    }
  }

  @Test
  void anExportReplacesItsOwnOutdatedCopies(@TempDir Path machine, @TempDir Path other)
      throws IOException {
    List<Member> origin = List.of(cluster.member("origin1"));
    Path bucketKey = Files.writeString(keys.folder().resolve(Keys.STORE_KEY), "a secret");
    maker.export(origin, machine);
    Files.writeString(bucketKey, "a new secret");
    maker.issue(cluster.member("origin1"));
    // No ticket key is left of those that were exported.
    Path fresh = clusterIn(other).settings().keys();
    for (String name : List.of(Keys.TICKET_SIGNING_KEYS, Keys.TICKET_KEYS)) {
      Files.write(keys.folder().resolve(name), Files.readAllBytes(fresh.resolve(name)));
    }

    maker.export(origin, machine);
    for (String name : List.of("nodes/origin1.pem", Keys.TICKET_SIGNING_KEYS, Keys.STORE_KEY)) {
      assertThat(machine.resolve(name)).hasSameBinaryContentAs(keys.folder().resolve(name));
    }
  }

  @Test
  void anExportTakesBackAKeyThatWasWithdrawn(@TempDir Path machine) throws IOException {
    List<Member> origin = List.of(cluster.member("origin1"));
    Path bucketKey = Files.writeString(keys.folder().resolve(Keys.STORE_KEY), "a secret");
    maker.export(origin, machine);
    Files.delete(bucketKey);
    Files.delete(keys.digestsFile(Privilege.METRICS));
    assertThat(maker.export(origin, machine))
        .containsExactlyInAnyOrder(
            machine.resolve(Keys.STORE_KEY), machine.resolve(Privilege.METRICS.digestsFile()));
  }

  @Test
  void issuingBuildsOnSecretsThatWerePutBack() throws IOException {
    String ticket = issue("ann");
    Folders.delete(keys.folder().resolve("public"));
    Folders.delete(keys.folder().resolve("nodes"));
    Map<String, String> secrets = new HashMap<>();
    for (String name : files(keys.folder())) {
      secrets.put(name, Files.readString(keys.folder().resolve(name)));
    }

    KeyMaker.issueMissing(cluster);

    secrets.forEach((name, text) -> assertThat(keys.folder().resolve(name)).hasContent(text));
    assertThat(verify(ticket).viewer()).isEqualTo("ann");
    assertThat(keys.tokenDigests(Privilege.OPERATOR))
        .containsExactly(Digest.of(keys.operatorToken().getBytes(UTF_8)));
    maker.check(cluster.member("s1"));
  }

  @Test
  void anEmptyFileOfTheOperatorsDigestsIsRefused() throws IOException {
    Files.writeString(keys.digestsFile(Privilege.OPERATOR), "");
    assertThatThrownBy(() -> keys.tokenDigests(Privilege.OPERATOR))
        .hasMessageContaining("it is empty");
  }

  @Test
  void aKeyOfTheFirstReleaseIsKeptForTheLongestTicket() throws IOException {
    for (String name : List.of(Keys.TICKET_KEYS, Keys.TICKET_SIGNING_KEYS)) {
      Path file = keys.folder().resolve(name);
      Files.writeString(file, Files.readString(file).replace("\"kid\":\"1-", "\"kid\":\""));
    }
    TicketKeys ticketKeys = new TicketKeys(keys, () -> now);
    ticketKeys.add(Duration.ZERO);
    now = now.plus(Duration.ofDays(7)).minusSeconds(1);
    assertThat(ticketKeys.retire(HOUR, _ -> false).keptForTickets()).hasSize(1);
    now = now.plusSeconds(1);
    assertThat(ticketKeys.retire(HOUR, _ -> false).retired()).hasSize(1);
  }

  @Test
  void keysThatAreMadeAgainFromTheSecretsKeepRetiredKeysButNoLeakedOne() throws IOException {
    TicketKeys ticketKeys = new TicketKeys(keys, () -> now);
    ticketKeys.add(Duration.ZERO);
    now = now.plus(HOUR);
    assertThat(ticketKeys.retire(HOUR, _ -> false).retired()).hasSize(1);
    assertThat(keysMadeAgain()).hasSize(2);

    ticketKeys.dropIdle();
    assertThat(keysMadeAgain()).hasSize(1);
  }

  private List<JWK> keysMadeAgain() throws IOException {
    List<JWK> before = keys.ticketKeys().getKeys();
    Folders.delete(keys.folder().resolve("public"));
    Folders.delete(keys.folder().resolve("nodes"));
    KeyMaker.issueMissing(cluster);
    assertThat(keys.ticketKeys().getKeys()).isEqualTo(before);
    return before;
  }

  @Test
  void issuingAgainReplacesNothing() throws IOException {
    String before = Files.readString(keys.identityFile("s1")) + keys.operatorToken();
    assertThat(KeyMaker.issueMissing(LocalCluster.of(cluster.settings(), 2, 7100)))
        .extracting(Member::id)
        .containsExactly("s2");
    Files.delete(keys.authoritiesFile());
    assertThatThrownBy(() -> KeyMaker.issueMissing(cluster)).hasMessageContaining("restore it");
    assertThat(Files.readString(keys.identityFile("s1")) + keys.operatorToken()).isEqualTo(before);
  }

  @Test
  void aNodeRefusesToStartOnAWrongOrOldCertificate(@TempDir Path other) throws IOException {
    Files.copy(
        keys.identityFile("s1"), keys.identityFile("origin1"), StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(() -> NodeTls.read(keys, cluster.member("origin1")))
        .hasMessageContaining("is for CN=s1");
    Files.writeString(keys.identityFile("origin1"), "-----BEGIN CERT");
    assertThatThrownBy(() -> NodeTls.read(keys, cluster.member("origin1")))
        .hasMessageContaining("not a usable key file");
    Files.copy(
        new Keys(clusterIn(other).settings().keys()).identityFile("origin1"),
        keys.identityFile("origin1"),
        StandardCopyOption.REPLACE_EXISTING);
    assertThatThrownBy(() -> NodeTls.read(keys, cluster.member("origin1")))
        .hasMessageContaining("another cluster's");
    now = now.minus(Duration.ofDays(366));
    maker.issue(cluster.member("origin1"));
    assertThatThrownBy(() -> NodeTls.read(keys, cluster.member("origin1")))
        .hasMessageContaining("out of date");
  }

  private String issue(String viewer) {
    return new TicketIssuer(keys, () -> now).issue(viewer, SHOW, HOUR);
  }

  private Ticket verify(String jwt) {
    return new Tickets(keys, () -> now).verify(jwt);
  }

  private static String encode(String json) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(json.getBytes(UTF_8));
  }

  private static ClusterFile clusterIn(Path folder) throws IOException {
    ClusterFile cluster = LocalCluster.of(Settings.defaults(folder), 1, 7100);
    KeyMaker.issueMissing(cluster);
    return cluster;
  }

  private static List<String> files(Path root) throws IOException {
    try (Stream<Path> tree = Files.walk(root)) {
      return tree.filter(Files::isRegularFile)
          .map(file -> root.relativize(file).toString())
          .toList();
    }
  }
}
