package com.lumendome.system.operations;

import static com.lumendome.system.cluster.InProcessCluster.soon;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.ClusterFile;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.keys.Keys;
import com.lumendome.keys.Privilege;
import com.lumendome.media.Digest;
import com.lumendome.node.Node;
import com.lumendome.system.cluster.InProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator types is taken as it was meant, or refused with status 2 and its cause. */
class TypedInputTest {
  @TempDir Path folder;
  private final Map<String, Node> nodes = new HashMap<>();
  private Path file;

  @BeforeEach
  void create() throws IOException {
    InProcess.init(folder);
    file = folder.resolve("cluster.yaml");
  }

  @AfterEach
  void stopAll() {
    nodes.values().forEach(Node::close);
  }

  @Test
  void aTitleThatWouldPassForAnotherIsRefused() {
    for (String title : List.of("\uFEFFencore", "encore ", "encore\r", "en\u200Bcore")) {
      assertThat(lumen(2, "publish", title, "--seconds=1")).contains("pass for another title");
    }
    lumen(0, "publish", "the \uD83D\uDC69\u200D\uD83C\uDFA4", "--seconds=1");
  }

  @Test
  void aPathThatOnlyAShellWouldExpandIsRefused() throws IOException {
    assertThat(lumen(2, "keys export", "--out=~/keys")).contains("'~' is not expanded");
    Files.writeString(file, Files.readString(file).replace("shows: shows", "shows: ~/films"));

    assertThat(lumen(2, "validate")).contains("'~' is not expanded");

    Files.createDirectory(folder.resolve("~"));
    lumen(0, "validate");
  }

  @Test
  void theAdviceToIssueAMissingKeyFileWorks() throws IOException {
    Keys keys = new Keys(folder.resolve("keys"));
    String first = keys.operatorToken();
    for (String name :
        List.of("public/ticket-keys.json", "public/operator.sha256", "operator/token")) {
      Files.delete(keys.folder().resolve(name));
      lumen(0, "keys issue");
      lumen(0, "validate");
    }

    assertThat(keys.tokenDigests(Privilege.OPERATOR))
        .containsExactly(
            Digest.of(first.getBytes(UTF_8)), Digest.of(keys.operatorToken().getBytes(UTF_8)));
  }

  @Test
  void retiringNoKeyHasAReason() {
    assertThat(lumen(0, "keys retire-tickets")).contains("No key was replaced");
  }

  @Test
  void anOriginsRefusalIsBadInputAndASiteRoutesByTitleWithoutIt() throws IOException {
    lumen(0, "publish", "encore", "--seconds=1");
    start(file);
    soon(() -> lumen(0, "ticket", "encore", "ann"));

    assertThat(lumen(2, "ticket", "encore", "ann", "--opens=2001-03-01T19:30+0530"))
        .contains("origin1: ");

    nodes.remove("origin1").close();
    soon(() -> lumen(0, "route", "encore", "--ask=s1"));
    assertThat(lumen(2, "route", "opener", "--ask=s1")).contains("no show has");
  }

  @Test
  void aTableOfRangesThatTheNodesLackShowsInTheStatus() throws IOException {
    Path theirs = Files.copy(file, folder.resolve("theirs.yaml"));
    start(theirs);
    Files.writeString(folder.resolve("ranges.csv"), "192.0.2.0/24,s1\n203.0.113.0/24,s9\n");
    Files.writeString(file, "address_ranges: ranges.csv\n" + Files.readString(file));

    assertThat(lumen(3, "status")).contains("the table to origin1, s1");
    soon(
        () ->
            assertThat(lumen(3, "map apply"))
                .contains("ranges.csv:2: ", "the table to origin1, s1"));

    AtomicFiles.write(theirs, Files.readAllBytes(file));
    soon(() -> assertThat(lumen(3, "status")).doesNotContain("the table to"));
  }

  @Test
  void aTableThatCouldNotBeReadIsReadAgainThoughItsTimeAndLengthStay() throws IOException {
    byte[] good = "192.0.2.0/24,s1\n".getBytes(UTF_8);
    byte[] unreadable = good.clone();
    unreadable[0] = -1;
    Path table = Files.write(folder.resolve("ranges.csv"), unreadable);
    Path mended = Files.write(folder.resolve("mended.csv"), good);
    Files.setLastModifiedTime(mended, Files.getLastModifiedTime(table));
    Files.writeString(file, "address_ranges: ranges.csv\n" + Files.readString(file));
    start(file);

    Files.move(mended, table, StandardCopyOption.ATOMIC_MOVE);

    soon(
        () -> assertThat(lumen(0, "route", "--ask=s1", "--address=192.0.2.9")).contains("near s1"));
  }

  private void start(Path on) throws IOException {
    for (String id : List.of("registrar1", "registrar2", "origin1", "s1")) {
      nodes.put(id, InProcess.start(on, id, ClusterFile.read(on).member(id).role()));
    }
  }

  private String lumen(int status, String command, String... arguments) {
    return InProcess.lumen(file, status, command, arguments);
  }
}
