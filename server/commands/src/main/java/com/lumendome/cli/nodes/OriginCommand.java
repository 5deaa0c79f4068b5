package com.lumendome.cli.nodes;

import com.lumendome.cli.common.ExitStatus;
import com.lumendome.config.Role;
import com.lumendome.node.Node;
import com.lumendome.origin.OriginServer;
import com.lumendome.s3.S3Storage;
import com.lumendome.storefront.StorefrontRoutes;
import com.lumendome.tickets.NodeAccess;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "origin", description = "Runs an origin, which serves shows and issues tickets.")
public final class OriginCommand implements Callable<Integer> {
  @Mixin private NodeArguments arguments;

  @Override
  public Integer call() throws IOException {
    try (Node node = arguments.open(Role.ORIGIN)) {
      NodeAccess access =
          node.cluster()
              .settings()
              .store()
              .s3()
              .map(
                  bucket ->
                      OriginServer.install(node, node.own(S3Storage.quick(bucket, node.keys()))))
              .orElseGet(() -> OriginServer.install(node));
      StorefrontRoutes.install(node, access);
      node.start();
      node.awaitStop();
    }
    return ExitStatus.OK;
  }
}
