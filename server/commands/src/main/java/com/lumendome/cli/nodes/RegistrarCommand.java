package com.lumendome.cli.nodes;

import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.Role;
import com.lumendome.node.Node;
import com.lumendome.seats.RegistrarServer;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "registrar", description = "Runs a registrar, which votes on viewers' seats.")
public final class RegistrarCommand implements Callable<Integer> {
  @Mixin private NodeArguments arguments;

  @Override
  public Integer call() throws IOException {
    try (Node node = arguments.open(Role.REGISTRAR)) {
      RegistrarServer.start(node);
      node.awaitStop();
    }
    return ExitStatus.OK;
  }
}
