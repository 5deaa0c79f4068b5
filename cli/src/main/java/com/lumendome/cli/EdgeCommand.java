package com.lumendome.cli;

import com.lumendome.edge.server.EdgeServer;
import com.lumendome.lab.policy.Policies;
import com.lumendome.lab.policy.Policy;
import com.lumendome.node.EdgeMemory;
import com.lumendome.node.Node;
import com.lumendome.node.config.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "edge", description = "Runs one site, which serves viewers.")
final class EdgeCommand implements Callable<Integer> {
  @Mixin private NodeArguments arguments;

  @Option(
      names = "--policy",
      paramLabel = "NAME",
      description = "How the site spends its link (default: ${DEFAULT-VALUE}).")
  private String policy = "lumen";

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
      return Lumen.OK;
    }
    Policy chosen = new Policies(jars).forRun(policy);
    try (Node node = arguments.open(Role.EDGE)) {
      EdgeMemory.ofThisProcess(node.cluster(), node.id())
          .shortfall(node.cluster(), node.id())
          .ifPresent(node::warn);
      EdgeServer edge = new EdgeServer(node, chosen.allocator(), recordFolder);
      edge.stopWithProcess();
      edge.rehearse(chosen::allocator);
      node.loop().ended().join();
    }
    return Lumen.OK;
  }
}
