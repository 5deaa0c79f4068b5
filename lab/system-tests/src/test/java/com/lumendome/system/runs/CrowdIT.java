package com.lumendome.system.runs;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.cli.Lumen;
import com.lumendome.config.Role;
import com.lumendome.lab.crowd.CrowdLines;
import com.lumendome.node.Node;
import com.lumendome.origin.OriginServer;
import com.lumendome.player.Player;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.LogMajority;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.http.websocketx.WebSocketClientProtocolHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CrowdIT {
  /** Else the first viewers are so late that they begin at a neighbor. No site runs here. */
  @Test
  void aCrowdHasLoadedTheCodeOfADialBeforeItSaysThatItIsReady(@TempDir Path folder)
      throws Exception {
    InProcess.init(folder);
    Path file = folder.resolve("cluster.yaml");
    InProcess.lumen(file, 0, "publish", "show1", "--seconds=3");
    Files.writeString(
        folder.resolve("s.yaml"),
        """
        name: one
        seed: 1
        duration_s: 30
        byte_scale: 0.01
        generate: {site_viewers: [1], show_seconds: 3, history: 0}
        """);
    ProcessBuilder builder =
        new ProcessBuilder(
            Launched.java(
                Lumen.class, "crowd", "s.yaml", "--cluster", file, "--out=out", "--start-at=-"));
    builder.command().add(1, "-Xlog:class+load:file=classes.log");

    try (LogMajority _ = new LogMajority(file);
        Node origin = new Node(file, "origin1", Role.ORIGIN)) {
      OriginServer.install(origin);
      origin.start();
      try (Launched crowd = Launched.start(builder.directory(folder.toFile()), folder)) {
        crowd.awaitOutput(CrowdLines.READY + "\n");

        assertThat(Files.readAllLines(folder.resolve("classes.log")))
            .map(line -> line.replaceFirst(".*] (\\S+) .*", "$1"))
            .contains(
                Player.class.getName(),
                EpollSocketChannel.class.getName(),
                WebSocketClientProtocolHandler.class.getName());
      }
    }
  }
}
