package com.lumendome.system.browser;

import static com.lumendome.system.cluster.Launched.lumen;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.lab.run.net.OwnNamespace;
import com.lumendome.lab.run.os.Tool;
import com.lumendome.system.cluster.Launched;
import com.lumendome.system.runs.CrashScenarios;
import com.lumendome.system.runs.CrashedSite;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A run that is one command on each machine. A network namespace and a folder play a machine. */
class StagePlayIT {
  /** Joins three new namespaces by lines of large packets, and plays one machine in each. */
  private static final String THREE_MACHINES =
      """
      play() { "$JAVA" --sun-misc-unsafe-memory-access=allow -jar "$JAR" stage play s.yaml "$@"; }
      ip link set lo up
      if [ -n "${1:-}" ]; then
        until ip link set line up 2>/dev/null; do sleep 0.1; done
        ip address add "10.9.0.$1/24" dev line
        play "--out=m$1" "10.9.0.$1" || echo "machine $1 ended with $?"
        exit
      fi
      ip link add name hub up type bridge
      ip address add 10.9.0.1/24 dev hub
      for n in 2 3; do
        unshare --net sh -e "$0" $n &
        while [ /proc/$!/ns/net -ef /proc/$$/ns/net ]; do sleep 0.1; done
        ip link add to$n up master hub mtu 9000 type veth peer line mtu 9000 netns $!
      done
      status=0
      play --out=m1 10.9.0.1 || status=$?
      wait
      echo "left behind: [$(nft list tables)$(ip -brief link | grep lumen || true)]"
      exit $status
      """;

  @TempDir Path folder;

  @BeforeEach
  void place() throws Exception {
    assumeTrue(OwnNamespace.obstacle().isEmpty(), "Skipped: no network namespaces");
    Files.writeString(folder.resolve("s.yaml"), CrashScenarios.UNSTEERED);
    assertThat(
            lumen(
                    folder,
                    "stage",
                    "place",
                    "s.yaml",
                    "--out=m1",
                    "--hosts=10.9.0.1,10.9.0.2,10.9.0.3")
                .exitsWith(0))
        .containsPattern("10.9.0.1: .* s2")
        .containsPattern("10.9.0.2: .* s1");
    Tool.run(List.of("env", "--chdir=" + folder), "cp -a m1 m2; cp -a m1 m3");
  }

  @Test
  @Tag("alone")
  void eachMachinePlaysItsOwnCrowdAndFaultsAndTheFirstJudges() throws Exception {
    assertThat(playAll().exitsWith(0))
        .contains("apart: 7 viewers", "viewers failed over", "Every promise held.", "behind: []")
        .doesNotContain("ended with");

    JsonNode report = JsonMapper.shared().readTree(folder.resolve("m1/report.json"));
    CrashedSite.read(folder.resolve("m1"), "s1")
        .assertItsViewersNumber(report.at("/failover/moved").asInt());
    JsonNode sites = report.path("sites");
    assertThat(sites.path("s1").path("sent_gbps").asDouble()).isPositive();
    assertThat(sites.path("s2").path("peak_viewers").asInt()).isEqualTo(7);
    lumen(folder, "check", "m1", "m1/machines/10.9.0.2").exitsWith(0);
  }

  @Test
  void aNodeThatDiesOnOneMachineEndsTheRunOnAll() throws Exception {
    Tool.run(List.of("env", "--chdir=" + folder), "find m2/keys -path '*origin2*' -type f -delete");

    assertThat(playAll().exitsWith(3))
        .contains(
            "10.9.0.2: origin2 ended with status",
            "machine 2 ended with 3",
            "machine 3 ended with 3");
  }

  private Launched playAll() throws Exception {
    Path script = Files.writeString(folder.resolve("machines.sh"), THREE_MACHINES);
    ProcessBuilder builder =
        new ProcessBuilder(
            "unshare", "--net", "--user", "--map-root-user", "sh", "-e", "" + script);
    builder.environment().put("JAVA", Launched.JAVA);
    builder.environment().put("JAR", System.getProperty("lumen.jar"));
    builder.environment().merge("PATH", ":/usr/sbin", String::concat);
    return Launched.start(builder.directory(folder.toFile()), folder);
  }
}
