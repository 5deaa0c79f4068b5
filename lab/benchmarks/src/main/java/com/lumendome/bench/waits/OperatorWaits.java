package com.lumendome.bench.waits;

import com.lumendome.config.Address;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.config.Settings;
import com.lumendome.config.SiteSpec;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.keys.KeyMaker;
import com.lumendome.keys.LocalCluster;
import com.lumendome.node.ops.Table;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Times what an operator does to a cluster file, and then to a running cluster. */
record OperatorWaits(Stopwatch watch, Path file) {
  private static final int SITES_IN_FILE = 120;
  private static final int TICKETS = 500;
  private static final int SHOW_SECONDS = 6;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  static void time(Stopwatch watch, Path folder, int scale) throws Exception {
    new OperatorWaits(watch, folder.resolve("fleet/cluster.yaml")).onAFile(SITES_IN_FILE * scale);
    new OperatorWaits(watch, folder.resolve("live/cluster.yaml")).onACluster(scale);
  }

  /** Each site has a machine of its own. Nothing is started. */
  private void onAFile(int sites) throws Exception {
    ClusterFile local =
        LocalCluster.of(Settings.defaults(AtomicFiles.folderOf(file)), sites, 7_100);
    List<SiteSpec> apart =
        local.sites().stream()
            .map(
                site ->
                    new SiteSpec(
                        new Member(
                            site.id(), Role.EDGE, new Address(site.id() + ".invalid", 7_100)),
                        new Address(site.id() + ".invalid", 7_443),
                        site.linkMbps(),
                        site.neighbors()))
            .toList();
    ClusterFile fleet =
        new ClusterFile(
            local.settings(), local.origins(), local.registrarGroups(), local.traceGroups(), apart);
    fleet.write(file);
    KeyMaker.issueMissing(fleet);
    String input = Table.cell("%,d sites", sites);
    time("`validate`", input, "neighbors absorb", sites, "validate", file);
    time(
        "`keys export`, for every machine",
        input,
        "now holds",
        sites + 1,
        "keys",
        "export",
        file,
        "--out",
        file.resolveSibling("out"));
  }

  private void onACluster(int sites) throws Exception {
    watch.lumen(
        "init",
        AtomicFiles.folderOf(file),
        "--sites",
        sites,
        "--port",
        LocalCluster.freePorts(LocalCluster.ports(sites)));
    // Small links, so that ten edges fit one machine.
    Files.writeString(file, Files.readString(file).replace("link_mbps: 10000", "link_mbps: 200"));
    watch.lumen("publish", file, "encore", "--seconds", SHOW_SECONDS);
    ClusterFile cluster = ClusterFile.read(file);
    Process up = watch.begin("up", file);
    try (OperatorClient operator = new OperatorClient(cluster, Duration.ofSeconds(5))) {
      long startNs = System.nanoTime();
      while (!cluster.members().stream().map(Member::id).allMatch(operator::isReady)) {
        Stopwatch.require(
            up.isAlive() && System.nanoTime() - startNs < PATIENCE.toNanos(),
            "the cluster did not become ready");
        Thread.sleep(250);
      }
      int nodes = cluster.members().size();
      String input = "sites: " + sites;
      time("`status`", input, cluster.settingsDigest(), nodes, "status", file);
      Stream<String> viewers = IntStream.range(0, TICKETS * sites).mapToObj(i -> "v" + i);
      time(
          "`ticket --opens`",
          Table.cell("%,d viewers", TICKETS * sites),
          "eyJ",
          TICKETS * sites,
          Stream.concat(
                  Stream.of(
                      "ticket", file, "--opens", Instant.now().plus(Duration.ofDays(1)), "encore"),
                  viewers)
              .toArray());
      time(
          "`revoke --show`",
          input,
          "Revoked",
          1,
          "revoke",
          file,
          "--viewer",
          "v0",
          "--show",
          "encore");
      watch.lumen("warm", file, "encore");
      time("`warm`, the list", input, "100%", sites, "warm", file);
      Stopwatch.print(
          "`restart`",
          input + ", and 8 other nodes",
          List.of(run("is ready", nodes, "restart", file)));
    } finally {
      up.destroy();
      up.waitFor();
    }
  }

  private void time(String wait, String input, String text, int lines, Object... arguments)
      throws Exception {
    watch.repeat(wait, input, () -> run(text, lines, arguments));
  }

  /** The command must print so many lines that have this text. */
  private Stopwatch.Lap run(String text, int lines, Object... arguments)
      throws IOException, InterruptedException {
    Stopwatch.Ran ran = watch.lumen(arguments);
    Stopwatch.require(
        ran.output().lines().filter(line -> line.contains(text)).count() == lines,
        "a wrong answer:\n" + ran.output());
    return ran.lap();
  }
}
