package com.lumendome.system.shows;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.keys.LocalCluster;
import com.lumendome.node.Node;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.storage.UnfinishedShow;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.LogMajority;
import com.lumendome.system.cluster.Origins;
import com.lumendome.tickets.NodeAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Unpublishing and publishing again while nodes are stopped, whatever the clocks say. */
class RepublishIT {
  private static final Duration WAIT = Duration.ofSeconds(60);

  @TempDir Path folder;
  private final List<Node> origins = new ArrayList<>();
  private LogMajority log;
  private Path file;
  private ClusterFile cluster;
  private String id;

  @BeforeEach
  void publishBeforeTheClusterRuns() throws IOException {
    file = folder.resolve("cluster.yaml");
    cluster = LocalCluster.create(file, 1);
    String said = publish();
    assertThat(said).contains("not on sale yet");
    id = said.lines().toList().getLast();
    log = new LogMajority(file);
    startOrigins();
  }

  @AfterEach
  void stop() {
    stopOrigins();
    log.close();
  }

  @Test
  void aShowThatWasPublishedAgainWhileNoNodeRanReturnsByTheCommandThatWasNamed()
      throws IOException {
    lumen(0, "unpublish", id);
    stop();
    assertThat(publish()).contains("publish --keep");
    log = new LogMajority(file);
    startOrigins();
    assertThat(lumen(0, "shows")).contains(id + " --keep");
    lumen(0, "publish", id, "--keep");

    stopOrigins();
    assertTheShowStays();
  }

  @Test
  void andThoughNoOriginRanForEitherCommand() throws IOException {
    stopOrigins();
    lumen(0, "unpublish", "encore");
    publish();
    assertTheShowStays();
  }

  @Test
  void anOriginThatMissedTheUnpublishingDeletesItsCopyThoughItsClockWasAhead() throws IOException {
    Files.writeString(stored().resolve("published"), Instant.now().plus(Duration.ofDays(1)) + "\n");
    lumen(0, "shows");
    stopOrigins();
    lumen(0, "unpublish", id);

    startOrigins();

    assertThat(lumen(0, "shows")).doesNotContain(id);
    await().atMost(WAIT).until(() -> !Files.exists(stored()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCopyThatMayBeOlderOrNewerThanItsUnpublishingAwaitsTheOperatorsChoice(boolean keep)
      throws IOException {
    stopOrigins();
    lumen(0, "unpublish", id);
    log.close();
    publish();
    log = new LogMajority(file);
    startOrigins();

    assertThat(lumen(0, "shows"))
        .contains(id + ") is kept off sale", id + " --keep")
        .doesNotContain("origin1,origin2  " + id);
    if (keep) {
      lumen(0, "publish", "encore", "--keep");
      assertThat(lumen(0, "shows")).contains("origin1,origin2  " + id).doesNotContain("off sale");
      lumen(2, "publish", "encore", "--keep");
    } else {
      lumen(0, "unpublish", id);
      assertThat(stored()).doesNotExist();
    }
  }

  @Test
  void publishEndsOnlyOnceRunningSitesKnowOfAReturn() throws IOException {
    try (Node site = new Node(file, cluster.sites().getFirst().id(), Role.EDGE)) {
      NodeAccess access = NodeAccess.install(site);
      site.start();
      await().atMost(WAIT).until(access::informed);
      lumen(0, "unpublish", id);
      assertThat(access.log().part(ShowCatalogue.KIND).listing(id).unpublished()).isTrue();

      publish();

      assertThat(access.log().part(ShowCatalogue.KIND).listing(id).sellable()).isTrue();
    }
  }

  /** This site does not follow the log, so only the command can tell it. */
  @Test
  void andNamesASiteThatHasNotHeardOfIt() throws IOException {
    lumen(0, "unpublish", id);
    String name = cluster.sites().getFirst().id();
    try (Node site = new Node(file, name, Role.EDGE)) {
      new NodeAccess(site, new MemoryLog());
      site.start();
      assertThat(publish()).contains("not yet known to " + name);
    }
  }

  @Test
  void withoutTheLogCommandsSayWhetherTheirChangeMayStillTakeEffect() throws IOException {
    log.close();

    assertThat(lumen(3, "unpublish", "encore")).contains("Nothing was changed");
    assertThat(lumen(3, "publish", "opener", "--seconds=1")).contains("may still take effect");
    assertThat(lumen(0, "shows"))
        .contains("what they last knew", "origin1,origin2  " + id)
        .containsPattern("'opener' .* waits for the control log");

    log = new LogMajority(file);
    await()
        .atMost(WAIT)
        .untilAsserted(
            () ->
                assertThat(lumen(0, "shows"))
                    .containsPattern("(?m)^opener")
                    .containsPattern("(?m)^encore"));
  }

  @Test
  void aShowThatAnotherToolBringsInGoesOnSaleOnlyWholeAndByACommand() throws IOException {
    Path studio = folder.resolve("studio");
    String next = new Publisher(studio).publish("encore", 2, 2, 0.01, _ -> {}).id().toString();
    Path incoming = Files.createDirectories(cluster.settings().shows().resolve(".incoming"));
    Path copy = Files.move(studio.resolve(next), incoming.resolve(next));
    Path last = Files.move(copy.resolve("1/5.pack"), folder.resolve("last"));

    assertThat(lumen(2, "publish", next, "--keep")).contains("finish copying");
    Files.move(last, copy.resolve("1/5.pack"));
    assertThat(lumen(0, "shows")).doesNotContain(next);
    lumen(0, "publish", next, "--keep");

    assertThat(lumen(0, "shows")).containsSubsequence("origin1,origin2  " + next, id);
    assertThat(incoming).isEmptyDirectory();
  }

  @Test
  void aKilledPublishIsNamedAndItsTitleRemovesIt() throws IOException {
    Path draft = Files.createDirectories(cluster.settings().shows().resolve(".draft"));
    Files.writeString(draft.resolve(UnfinishedShow.TITLE_FILE), "mistake");
    assertThat(lumen(0, "shows")).contains("'mistake' is unfinished");
    lumen(0, "unpublish", "mistake");
    assertThat(draft).doesNotExist();
  }

  @Test
  void aLocalFolderThatCannotBeReadIsNamedAndTheShowStillGoes() throws IOException {
    Files.createDirectories(
        cluster.settings().shows().resolve(".draft/" + UnfinishedShow.TITLE_FILE));

    assertThat(lumen(3, "unpublish", "encore"))
        .contains("Unpublished " + id, "may be left in " + cluster.settings().shows());
    assertThat(cluster.settings().shows().resolve(id)).doesNotExist();
    assertThat(lumen(0, "shows")).contains("lacks the unfinished shows in");
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "published"})
  void aDamagedShowIsCalledSoAndPublishingMendsIt(String part) throws IOException {
    lumen(0, "shows");
    Files.writeString(cluster.settings().shows().resolve(id).resolve(part), "rubbish");

    assertThat(lumen(0, "shows"))
        .contains("'encore' (" + id + ") is damaged")
        .doesNotContain("unfinished");
    publish();
    assertThat(lumen(0, "shows")).contains("origin1,origin2  " + id).doesNotContain("damaged");
  }

  @Test
  void aVersionThatNoOriginHoldsStopsNoSaleThoughAnOriginIsDown() throws IOException {
    origins.removeLast().close();
    Path studio =
        Files.writeString(
            folder.resolve("studio.yaml"),
            "shows: studio\n" + Files.readString(file).replaceAll("(?m)^shows:.*\n", ""));

    assertThat(InProcess.lumen(studio, 0, "publish", "encore", "--seconds=2"))
        .contains("no origin lists it");

    lumen(0, "ticket", "encore", "ann");
  }

  private void assertTheShowStays() throws IOException {
    startOrigins();
    assertThat(lumen(0, "shows")).contains("origin1,origin2  " + id);
    assertThat(cluster.settings().shows().resolve(id + "/0/5.pack")).exists();
  }

  private void startOrigins() throws IOException {
    for (Member origin : cluster.origins()) {
      origins.add(Origins.start(file, origin.id()));
    }
    origins.forEach(Origins::awaitCatalogue);
  }

  private void stopOrigins() {
    origins.forEach(Node::close);
    origins.clear();
  }

  private Path stored() {
    return cluster.settings().shows().resolve(id);
  }

  private String publish() {
    return lumen(0, "publish", "encore", "--seconds=1");
  }

  private String lumen(int status, String command, String... arguments) {
    return InProcess.lumen(file, status, command, arguments);
  }
}
