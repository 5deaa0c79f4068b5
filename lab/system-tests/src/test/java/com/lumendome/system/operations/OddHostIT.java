package com.lumendome.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.keys.LocalCluster;
import com.lumendome.system.cluster.Launched;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The release archive on machines that are not like a developer's. */
class OddHostIT {
  /** The name Zoë in UTF-8, whatever the locale of this test. */
  private static final String ZOE = "\"$(printf 'Zo\\303\\253')\"";

  @TempDir static Path installed;
  @TempDir Path folder;

  @BeforeAll
  static void unpack() throws IOException, InterruptedException {
    String archive = System.getProperty("lumen.archive");
    ProcessBuilder tar = new ProcessBuilder("tar", "-xzf", archive, "--strip-components=1");
    Launched.start(tar.directory(installed.toFile()), installed).exitsWith(0);
  }

  @BeforeEach
  void init() throws IOException, InterruptedException {
    int port = LocalCluster.freePorts(LocalCluster.ports(1));
    shell("lumen init --sites 1 --byte-scale 0.01 --port " + port).exitsWith(0);
  }

  @Test
  void pathsAndOutputAreUtf8WithNoLocaleOrOneThatIsNotInstalled() throws Exception {
    assertThat(shell("LC_ALL=C lumen init " + ZOE + " && test -d " + ZOE).exitsWith(0))
        .contains("Wrote Zoë/cluster.yaml");
    assertThat(shell("LC_ALL= LANG=xx_YY.UTF-8 lumen init " + ZOE).exitsWith(2))
        .contains("Zoë/cluster.yaml exists already");
  }

  @Test
  void anArgumentThatCannotBeReadIsRefusedAndNotGuessed() throws Exception {
    String delete = " traces delete cluster.yaml --viewer ";
    String bare = "LC_ALL=C $JAVA_HOME/bin/java -jar " + installed.resolve("lib/lumen.jar");
    assertThat(shell(bare + delete + ZOE).exitsWith(2)).contains("LC_ALL=C.UTF-8");
    assertThat(shell("LC_ALL=C.UTF-8 lumen" + delete + "\"$(printf 'Zo\\353')\"").exitsWith(2))
        .contains("is not text in this locale");
  }

  @Test
  void outputThatCannotBeWrittenIsAFailure() throws Exception {
    assertThat(shell("lumen keys issue cluster.yaml >/dev/full").exitsWith(3))
        .contains("could not be written");
  }

  @Test
  void everyRoleStartsOnIpv6WithATemporaryFolderThatCannotBeRunFrom() throws Exception {
    String mount = "unshare -rm sh -c 'mount -t tmpfs -o ro,noexec none tmp && exec %s'";
    Files.createDirectory(folder.resolve("tmp"));
    assumeTrue(
        shell("grep -q ' lo$' /proc/net/if_inet6 && " + mount.formatted("true")).process().waitFor()
            == 0,
        "needs IPv6 on loopback, and the right to make mount namespaces");
    shell(
            "sed -i -E 's/\"?127.0.0.1:([0-9]+)\"?/\"[::1]:\\1\"/; s/link_mbps: 10000/&\\n    cache_memory_mb: 64/' cluster.yaml"
                + " && lumen keys rotate-nodes cluster.yaml")
        .exitsWith(0);
    String options = "LUMEN_JAVA_OPTS=\"-XX:TieredStopAtLevel=1 -Djava.io.tmpdir=$PWD/tmp\" ";
    try (Launched up = shell(options + "exec " + mount.formatted("lumen up cluster.yaml"))) {
      up.awaitOutput("All 9 nodes are ready");
    }
  }

  @Test
  void anEdgeGetsACollectorThatItsJdkHas() throws Exception {
    Path jdk = jdkThatRefuses("Shenandoah");
    assertThat(shell("JAVA_HOME=" + jdk + " lumen edge --jvm-options cluster.yaml s1").exitsWith(0))
        .contains("-XX:+UseG1GC")
        .doesNotContain("Shenandoah");
  }

  @Test
  void upEndsIfJavaCannotStartANode() throws Exception {
    Path jdk = jdkThatRefuses("MaxDirectMemorySize");
    assertThat(shell("JAVA_HOME=" + jdk + " exec lumen up cluster.yaml s1").exitsWith(3))
        .contains("not supported", "s1 did not start");
  }

  private Path jdkThatRefuses(String option) throws IOException {
    Path jdk = folder.resolve("jdk");
    Path java = Files.createDirectories(jdk.resolve("bin")).resolve("java");
    Files.copy(Path.of(System.getProperty("java.home"), "release"), jdk.resolve("release"));
    Files.writeString(
        java,
        "#!/bin/sh\ncase \"$*\" in *%s*) echo 'Option not supported'; exit 1;; esac\nexec %s \"$@\"\n"
            .formatted(option, Launched.JAVA));
    Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
    return jdk;
  }

  private Launched shell(String script) throws IOException {
    ProcessBuilder builder = new ProcessBuilder("sh", "-c", script).directory(folder.toFile());
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().remove("LUMEN_JAVA_OPTS"); // The JVMs run as they do for a user.
    builder.environment().merge("PATH", installed.toString(), (path, ours) -> ours + ":" + path);
    return Launched.start(builder, folder);
  }
}
