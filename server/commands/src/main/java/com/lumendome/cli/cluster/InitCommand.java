package com.lumendome.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Security;
import com.lumendome.config.Settings;
import com.lumendome.config.StarterFile;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.keys.KeyMaker;
import com.lumendome.keys.LocalCluster;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(name = "init", description = "Writes a commented cluster file and fresh keys.")
public final class InitCommand implements Callable<Integer> {
  /** Leaves each site 1 Mbps. Messages' heads do not shrink, so much less would carry nothing. */
  private static final double MIN_BYTE_SCALE = 1e-4;

  private static final int MAX_SITES = 1_200;

  @Parameters(paramLabel = "FOLDER", defaultValue = ".", description = "Where; by default, here.")
  private Path folder;

  @Option(
      names = "--sites",
      defaultValue = "2",
      description = "How many; default ${DEFAULT-VALUE}.")
  private int sites;

  @Option(
      names = "--port",
      defaultValue = "7100",
      description = "The first of the loopback ports to use; default ${DEFAULT-VALUE}.")
  private int firstPort;

  @Option(
      names = "--byte-scale",
      defaultValue = "1",
      description = "Below 1, shrinks every tile and link alike.")
  private double byteScale;

  @Option(names = "--plain", description = "No TLS, on loopback only, so that a browser can watch.")
  private boolean plain;

  @Option(
      names = "--regions",
      paramLabel = "NAME",
      split = ",",
      description =
          "Spreads the sites and each group over these. With three or more, no group dies with a region.")
  private List<String> regions = new ArrayList<>();

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    if (sites < 1 || sites > MAX_SITES) {
      throw new BadInputException("--sites must be from 1 to " + MAX_SITES + ", not " + sites);
    }
    if (!(byteScale >= MIN_BYTE_SCALE && byteScale <= 1)) {
      throw new BadInputException("--byte-scale must be from 0.0001 to 1, not " + byteScale);
    }
    for (String region : regions) {
      try {
        Member.checkId(region);
      } catch (BadInputException e) {
        throw new BadInputException("--regions has '" + region + "', but " + e.getMessage(), e);
      }
    }
    if (Set.copyOf(regions).size() < regions.size()) {
      throw new BadInputException("--regions names a region twice");
    }
    Path file = folder.resolve("cluster.yaml");
    Settings settings =
        Settings.defaults(folder)
            .withByteScale(byteScale)
            .withSecurity(plain ? Security.PLAIN : Security.TLS);
    for (Path precious : List.of(file, settings.keys())) {
      if (Files.exists(precious)) {
        throw new BadInputException(precious + " exists already; choose another folder");
      }
    }
    ClusterFile cluster = LocalCluster.of(settings, sites, firstPort, regions);
    AtomicFiles.write(file, StarterFile.text(cluster).getBytes(UTF_8));
    KeyMaker.issueMissing(cluster);
    spec.commandLine()
        .getOut()
        .printf(
            """
        Wrote %1$s, and keys in %2$s. Next:
          lumen publish %1$s encore
          lumen up %1$s
        """,
            file, settings.keys());
    return ExitStatus.OK;
  }
}
