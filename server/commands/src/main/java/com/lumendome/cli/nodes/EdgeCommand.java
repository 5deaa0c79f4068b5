package com.lumendome.cli.nodes;

import com.lumendome.auction.Allocator;
import com.lumendome.auction.Auction;
import com.lumendome.cli.common.ExitStatus;
import com.lumendome.cli.common.Extension;
import com.lumendome.config.EdgeMemory;
import com.lumendome.config.Role;
import com.lumendome.edge.server.EdgeServer;
import com.lumendome.edge.server.RecordFolder;
import com.lumendome.media.BadInputException;
import com.lumendome.node.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "edge", description = "Runs one site, which serves viewers.")
public final class EdgeCommand implements Callable<Integer> {
  private static final String OWN_POLICY = "lumen";

  @Mixin private NodeArguments arguments;

  @Option(
      names = "--policy",
      paramLabel = "NAME",
      description = "How the site spends its link (default: ${DEFAULT-VALUE}).")
  private String policy = OWN_POLICY;

  @Option(names = "--policy-jar", paramLabel = "JAR", description = "A jar with more policies.")
  private List<Path> jars = new ArrayList<>();

  @Option(
      names = "--record",
      paramLabel = "DIR",
      description = "Writes every grant to a file in this folder, for 'lumen check'.")
  private @Nullable Path recordFolder;

  @Option(
      names = "--jvm-options",
      description = "Only prints the JVM options that suit this site, which ./lumen then uses.")
  private boolean printOptions;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (printOptions) {
      arguments.jvmOptions().forEach(spec.commandLine().getOut()::println);
      return ExitStatus.OK;
    }
    Supplier<Allocator> allocators = allocators();
    try (Node node = arguments.open(Role.EDGE)) {
      EdgeMemory.ofThisProcess(node.cluster(), node.id())
          .shortfall(node.cluster(), node.id())
          .ifPresent(node::warn);
      EdgeServer edge =
          new EdgeServer(
              node,
              allocators.get(),
              recordFolder == null ? null : new RecordFolder(recordFolder, InstantSource.system()));
      edge.stopWithProcess();
      edge.rehearse(allocators);
      node.loop().ended().join();
    }
    return ExitStatus.OK;
  }

  private Supplier<Allocator> allocators() {
    if (policy.equals(OWN_POLICY) && jars.isEmpty()) {
      return Auction::new;
    }
    return Extension.installed()
        .orElseThrow(
            () -> new BadInputException("other policies are in lumen.jar, not in lumen-server.jar"))
        .allocators(policy, jars);
  }
}
