package com.lumendome.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.auction.Auction;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.edge.server.EdgeServer;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.keys.Keys;
import com.lumendome.media.Pose;
import com.lumendome.node.Node;
import com.lumendome.origin.OriginServer;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.seats.RegistrarServer;
import com.lumendome.system.cluster.InProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The manual's steps for a new authority, on nodes that read the operator's own keys folder. */
class NewAuthorityIT {
  private static final Duration WAIT = Duration.ofSeconds(60);
  private static final Path PAGE = Path.of("../../docs/tasks/security.md");
  private static final Pattern CODE = Pattern.compile("`([^`]+)`");

  @TempDir Path folder;
  private final List<Node> nodes = new ArrayList<>();

  @AfterEach
  void stop() {
    nodes.forEach(Node::close);
    nodes.clear();
  }

  @Test
  void aViewingAndTheTicketsThatAreSoldMeanwhileLast(@TempDir Path draft) throws IOException {
    InProcess.init(folder);
    Path keys = folder.resolve("keys");
    String oldAuthority = Files.readString(new Keys(keys).authoritiesFile());
    lumen("publish", "encore", "--seconds=120");
    start();
    List<String> tickets = new ArrayList<>(List.of(lumen("ticket", "encore", "ann")));

    try (HeadsetPlayer ann = playing(tickets.getFirst())) {
      Files.copy(file(), draft.resolve("cluster.yaml"));
      InProcess.lumen(draft.resolve("cluster.yaml"), 0, "keys issue");
      tickets.add(lumen("ticket", "encore", "bob"));
      for (String name : filesToKeep()) {
        copyIfThere(keys.resolve(name), draft.resolve("keys").resolve(name));
      }
      Files.move(keys, folder.resolve("keys.old"));
      Files.move(draft.resolve("keys"), keys);

      // The origin has taken up the new folder once the new credential buys a ticket.
      await().atMost(WAIT).untilAsserted(() -> tickets.add(lumen("ticket", "encore", "cy")));
      await().atMost(WAIT).untilAsserted(() -> lumen("drain", "s1", "--undo"));
      awaitFrame(ann);
    }
    lumen("keys export", "--out", folder.resolve("export").toString());
    stop();
    start();

    assertThat(new Keys(keys).authoritiesFile()).content().isNotEqualTo(oldAuthority);
    tickets.forEach(ticket -> playing(ticket).close());
  }

  private static List<String> filesToKeep() throws IOException {
    return Files.readAllLines(PAGE).stream()
        .filter(line -> line.startsWith("2. Copy "))
        .flatMap(line -> CODE.matcher(line).results())
        .map(name -> name.group(1))
        .toList();
  }

  private static void copyIfThere(Path from, Path to) throws IOException {
    if (Files.exists(from)) {
      try (Stream<Path> files = Files.walk(from)) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          AtomicFiles.writePrivate(to.resolve(from.relativize(file)), Files.readAllBytes(file));
        }
      }
    }
  }

  private void start() throws IOException {
    for (String id : List.of("registrar1", "registrar2")) {
      RegistrarServer.start(open(id, Role.REGISTRAR));
    }
    Node origin = open("origin1", Role.ORIGIN);
    OriginServer.install(origin);
    origin.start();
    new EdgeServer(open("s1", Role.EDGE), new Auction(), null);
  }

  private Node open(String id, Role role) {
    nodes.add(new Node(file(), id, role));
    return nodes.getLast();
  }

  private HeadsetPlayer playing(String ticket) {
    String site = "wss://" + ClusterFile.read(file()).site("s1").viewerAddress();
    HeadsetPlayer player =
        new Viewing(ticket, site).trust(folder.resolve("keys/public/ca.pem")).open();
    player.look(Pose.FRONT);
    awaitFrame(player);
    return player;
  }

  private static void awaitFrame(HeadsetPlayer player) {
    await().pollInSameThread().atMost(WAIT).until(() -> player.frame().isPresent());
  }

  private Path file() {
    return folder.resolve("cluster.yaml");
  }

  private String lumen(String command, String... arguments) {
    return InProcess.lumen(file(), 0, command, arguments);
  }
}
