package com.lumendome.lab.fuzz;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.check.Checker;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Settings;
import com.lumendome.config.StarterFile;
import com.lumendome.host.Json;
import com.lumendome.keys.KeyMaker;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.NewerKeyException;
import com.lumendome.keys.Ticket;
import com.lumendome.keys.TicketIssuer;
import com.lumendome.keys.Tickets;
import com.lumendome.lab.heads.TraceFiles;
import com.lumendome.lab.policy.LumenPolicy;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.lab.sim.Simulation;
import com.lumendome.lab.sim.media.Assets;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.origin.PackRangesDoor;
import com.lumendome.player.headset.TicketTextDoor;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.KeyUse;
import com.lumendome.state.access.RevocationKey;
import com.lumendome.tickets.Denial;
import com.lumendome.tickets.TicketJudge;
import com.lumendome.transport.http.ByteRange;
import com.lumendome.transport.http.Request;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.HttpHeaders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Files that people write, headers, tickets, and a run's record. No socket is opened. */
final class TextTargets {
  private static final String TRACE = "t_ms,yaw_deg,pitch_deg\n0,178.5,10\n50,-179,\"-90\"\n99,,\n";
  private static final String VIEWERS =
      """
      viewer,site,show,join_s,start_s,watch_s,link_mbps,rtt_ms,trace
      ann,s1,encore,0.5,0,5,50,20,head.csv
      """;
  private static final String SCENARIO =
      """
      name: example
      seed: 7
      duration_s: 6
      byte_scale: 0.01
      shows:
        - {id: encore, seconds: 6, seed: 3}
      sites:
        - {id: s1, link_mbps: 100, neighbors: [s2]}
        - {id: s2, link_mbps: 100, neighbors: [s1]}
      viewers: viewers.csv
      faults:
        - {at_s: 2, do: crash, target: s1}
        - {at_s: 4, do: restart, target: s1}
        - {at_s: 1, do: pause, target: s2, for_s: 0.1}
        - {at_s: 5, do: isolate, target: s1, for_s: 0.5, from: all, direction: in}
      """;
  private static final String GENERATED =
      """
      name: generated
      seed: 1
      duration_s: 9
      cache: {memory_mb: 64, disk_mb: 64, warm: true}
      generate: {viewers: 3, sites: 2, shows: 2, history: 1, timing: spread, rtt_ms: [10, 80]}
      """;

  private TextTargets() {}

  static List<Target> all(Path folder) throws IOException {
    Path head = Files.writeString(folder.resolve("head.csv"), TRACE);
    Path viewers = Files.writeString(folder.resolve("viewers.csv"), VIEWERS);
    Path scenario = Files.writeString(folder.resolve("scenario.yaml"), SCENARIO);
    ClusterFile cluster = LocalCluster.of(Settings.defaults(folder), 2, 7_000);
    Path clusterFile = folder.resolve("cluster.yaml");
    cluster.write(clusterFile);
    List<Target> targets = new ArrayList<>();
    targets.add(file("trace-csv", head, TraceFiles::read, "\uFEFFYaw_deg;t_ms;pitch_deg\r\n1;0;2"));
    targets.add(file("viewers-csv", viewers, _ -> ScenarioReader.read(scenario)));
    targets.add(file("scenario", scenario, ScenarioReader::read, GENERATED));
    targets.add(
        file(
            "cluster-file",
            clusterFile,
            path -> ClusterFile.read(path).settingsDigest(),
            StarterFile.text(cluster),
            "keep_traces_days: 30.5\n" + StarterFile.text(cluster)));
    targets.add(new Target("range", utf8("bytes=5-9", "bytes=-7", "bytes=3-"), TextTargets::range));
    targets.add(
        new Target(
            "pack-ranges",
            utf8("0:0:100,5:4000:139000"),
            input -> PackRangesDoor.parse(new String(input, UTF_8))));
    targets.addAll(tickets(cluster));
    targets.addAll(record(scenario, folder.resolve("run")));
    return targets;
  }

  private static List<Target> tickets(ClusterFile cluster) throws IOException {
    KeyMaker.issueMissing(cluster);
    Keys keys = new Keys(cluster.settings().keys());
    String jwt =
        new TicketIssuer(keys, InstantSource.system())
            .issue("ann", Digest.ZERO, Duration.ofDays(1));
    Tickets tickets = new Tickets(keys, InstantSource.system());
    Ticket genuine = tickets.verify(jwt);
    Consumer<String> check =
        text -> {
          try {
            assertThat(tickets.verify(text)).as("all that was ever signed").isEqualTo(genuine);
          } catch (NewerKeyException refusal) {
            throw new BadInputException(refusal.getMessage(), refusal);
          }
        };
    String[] parts = jwt.split("\\.", -1);
    Base64.Encoder base64 = Base64.getUrlEncoder().withoutPadding();
    List<AccessChange> changes =
        List.of(
            new AccessChange.Sales(Map.of(genuine.keyId(), new KeyUse("0".repeat(64), 9)), 40),
            new AccessChange.Revocation(List.of(RevocationKey.of("bob"))),
            new AccessChange.OldRevocations(Map.of(RevocationKey.of("cy"), 8L), Map.of("r", 7L)),
            new AccessChange.HourPassed(0, 9));
    MemoryLog log = new MemoryLog();
    changes.forEach(change -> change.proposeTo(log).join());
    TicketJudge judge =
        new TicketJudge(tickets, log, _ -> Optional.empty(), Optional.of(tickets.now()));
    String pass = judge.pass(judge.admit(jwt)).orElseThrow();
    String[] passParts = pass.split("\\.", -1);
    Consumer<String> admit =
        text -> {
          try {
            assertThat(judge.admit(text).ticket()).isEqualTo(genuine);
          } catch (Denial denial) {
            throw new BadInputException(denial.getMessage(), denial);
          }
        };
    return List.of(
        new Target("pass", utf8(pass), input -> admit.accept(new String(input, UTF_8))),
        new Target(
            "pass-claims",
            List.of(Base64.getUrlDecoder().decode(passParts[1])),
            input ->
                admit.accept(
                    passParts[0] + "." + base64.encodeToString(input) + "." + passParts[2])),
        new Target(
            "access-change",
            changes.stream().map(Json::write).toList(),
            input -> new AccessState(new MemoryLog()).apply(1, input)),
        new Target("ticket", utf8(jwt), input -> check.accept(new String(input, UTF_8))),
        new Target(
            "ticket-header",
            List.of(Base64.getUrlDecoder().decode(parts[0])),
            input -> check.accept(base64.encodeToString(input) + "." + parts[1] + "." + parts[2])),
        new Target(
            "ticket-at-player", utf8(jwt), input -> TicketTextDoor.show(new String(input, UTF_8))));
  }

  private static List<Target> record(Path scenario, Path run) throws IOException {
    var settings = new com.lumendome.lab.sim.SimulationSettings(new LumenPolicy(), 1, 1);
    new Simulation(ScenarioReader.read(scenario), settings, new Assets()).check(run);
    List<Target> targets = new ArrayList<>();
    for (String ending : List.of("txt", "viewers", "site", "store")) {
      try (Stream<Path> files = Files.list(run.resolve("record"))) {
        Path last =
            files.filter(file -> file.toString().endsWith(ending)).sorted().toList().getLast();
        targets.add(file("record-" + ending, last, _ -> Checker.check(List.of(run))));
      }
    }
    return targets;
  }

  private static void range(byte[] input) {
    HttpHeaders headers =
        DefaultHttpHeadersFactory.headersFactory().withValidation(false).newHeaders();
    headers.set("range", new String(input, ISO_8859_1));
    ByteRange range = ByteRange.of(new Request(Map.of(), Map.of(), headers, new byte[0]), 100);
    assertThat(range.start()).isBetween(0L, 99L);
    assertThat(range.length()).isBetween(1L, 100 - range.start());
  }

  /** The input stands in for the file while it is read. The file itself is the first seed. */
  private static Target file(String name, Path path, Consumer<Path> reader, String... moreSeeds)
      throws IOException {
    byte[] original = Files.readAllBytes(path);
    return new Target(
        name,
        Stream.concat(Stream.of(original), utf8(moreSeeds).stream()).toList(),
        input -> {
          try {
            reader.accept(Files.write(path, input));
          } finally {
            Files.write(path, original);
          }
        });
  }

  private static List<byte[]> utf8(String... texts) {
    return Stream.of(texts).map(text -> text.getBytes(UTF_8)).toList();
  }
}
