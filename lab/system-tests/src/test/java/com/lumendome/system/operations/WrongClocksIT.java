package com.lumendome.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.cli.Lumen;
import com.lumendome.config.ClusterFile;
import com.lumendome.host.Json;
import com.lumendome.keys.LocalCluster;
import com.lumendome.lab.run.os.Children;
import com.lumendome.node.NodeLauncher;
import com.lumendome.player.headset.HeadsetPlayer;
import com.lumendome.player.headset.Viewing;
import com.lumendome.system.cluster.InProcess;
import com.lumendome.system.cluster.Launched;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tickets and showings among processes whose wall clocks disagree. */
@Timeout(180)
class WrongClocksIT {
  private static final Duration PATIENCE = Duration.ofSeconds(90);

  @TempDir Path folder;
  private final Children children = new Children();

  @AfterEach
  void stopAll() {
    children.close();
  }

  /** By their dates, the first sale comes after the revocation, and the second before it. */
  @Test
  void aRevocationEndsTheTicketsSoldBeforeItWhateverTheirDates() throws Exception {
    init();
    List<Process> fast =
        List.of(start("origin1", 20), start("registrar1", 20), start("registrar2", 20));
    start("s1", 5);
    awaitReady("origin1");
    awaitReady("s1");
    InProcess.lumen(file(), 0, "publish", "encore", "--seconds", "60");

    String before = InProcess.lumen(file(), 0, "ticket", "encore", "ann");
    try (HeadsetPlayer player = open(before)) {
      AccessIT.awaitPicture(player);
      InProcess.lumen(file(), 0, "revoke", "--viewer", "ann");
      assertThat(AccessIT.failure(player)).hasMessageContaining("revoked");
    }
    for (Process node : fast) {
      node.getOutputStream().close();
      node.waitFor();
    }
    start("registrar1", 0);
    start("registrar2", 10);
    start("origin2", 0);
    awaitReady("origin2");
    String after = InProcess.lumen(file(), 0, "ticket", "encore", "ann");

    assertThat(expiryS(before) - expiryS(after)).isBetween(17 * 60L, 20 * 60L);
    try (HeadsetPlayer player = open(before)) {
      assertThat(AccessIT.failure(player)).hasMessageContaining("revoked");
    }
    try (HeadsetPlayer player = open(after)) {
      AccessIT.awaitPicture(player);
    }
  }

  @Test
  void anOriginWhoseClockIsWrongSchedulesAndSellsByTheRegistrarsTime() throws Exception {
    init();
    start("registrar1", 0);
    start("registrar2", 0);
    start("origin1", 20);
    start("s1", 5);
    awaitReady("origin1");
    awaitReady("s1");
    InProcess.lumen(file(), 0, "publish", "encore", "--seconds", "300");
    String at = Instant.now().minusSeconds(100).toString();
    InProcess.lumen(file(), 0, "showing schedule", "encore", "--name", "gala", "--at", at);

    String ticket = InProcess.lumen(file(), 0, "ticket", "encore", "ann", "--showing", "gala");
    try (HeadsetPlayer player = open(ticket)) {
      AccessIT.awaitPicture(player);
      assertThat(player.frame().orElseThrow().segment()).isBetween(100, 200);
    }
  }

  @Test
  void aCommandWhoseClockIsWrongEndsNoOrderAndStrandsNoShowing() throws Exception {
    init();
    Stream.of("registrar1", "registrar2", "origin1", "s1").forEach(id -> start(id, 0));
    awaitReady("origin1");
    awaitReady("s1");
    InProcess.lumen(file(), 0, "publish", "encore", "--seconds", "2");
    InProcess.lumen(file(), 0, "publish", "other", "--seconds", "2");
    InProcess.lumen(file(), 0, "warm", "other", "--no-wait");
    String at = Instant.now().plusSeconds(600).toString();
    InProcess.lumen(file(), 0, "showing schedule", "encore", "--name", "gala", "--at", at);

    aDayAhead("warm", file(), "encore", "--no-wait").exitsWith(0);
    assertThat(aDayAhead("unpublish", file(), "encore").exitsWith(2)).contains("gala");

    assertThat(InProcess.lumen(file(), 0, "warm")).contains("other");
  }

  private Launched aDayAhead(Object... arguments) throws IOException {
    ProcessBuilder command = ahead(24 * 60, Launched.java(Lumen.class, arguments));
    return Launched.start(command, folder);
  }

  private void init() throws Exception {
    assumeTrue(Files.exists(Path.of("/usr/bin/faketime")), "Skipped: no faketime");
    int port = LocalCluster.freePorts(LocalCluster.ports(1));
    Launched.lumen(folder, "init", folder, "--port", port, "--sites", 1, "--byte-scale", "0.005")
        .exitsWith(0);
  }

  private Process start(String id, int minutesFast) {
    List<String> command = NodeLauncher.command(ClusterFile.read(file()), file(), id);
    return children.start(
        ahead(minutesFast, command).redirectError(ProcessBuilder.Redirect.INHERIT));
  }

  private static ProcessBuilder ahead(int minutes, List<String> program) {
    ProcessBuilder node = new ProcessBuilder(program);
    // The program faketime fails if a killed process of the same id has left its semaphore.
    node.environment().put("LD_PRELOAD", "/usr/$LIB/faketime/libfaketime.so.1");
    node.environment().put("FAKETIME", "+" + minutes + "m");
    node.environment().put("FAKETIME_DONT_FAKE_MONOTONIC", "1");
    node.environment().put("NO_FAKE_STAT", "1");
    // With that fix, the JVM's timed waits return at once.
    node.environment().put("FAKETIME_FORCE_MONOTONIC_FIX", "0");
    // Reloading the setting is not safe among threads.
    node.environment().put("FAKETIME_CACHE_DURATION", Integer.toString(Integer.MAX_VALUE));
    return node;
  }

  private void awaitReady(String id) {
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(InProcess.lumen(file(), 3, "status"))
                    .containsPattern(id + " +\\w+ +ready"));
  }

  private HeadsetPlayer open(String ticket) {
    String site = "wss://" + ClusterFile.read(file()).site("s1").viewerAddress();
    return new Viewing(ticket, site).trust(folder.resolve("keys/public/ca.pem")).open();
  }

  private static long expiryS(String ticket) {
    byte[] claims = Base64.getUrlDecoder().decode(ticket.split("\\.", 3)[1]);
    return Json.MAPPER.readTree(claims).required("exp").asLong();
  }

  private Path file() {
    return folder.resolve("cluster.yaml");
  }
}
