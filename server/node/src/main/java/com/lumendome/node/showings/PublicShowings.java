package com.lumendome.node.showings;

import com.lumendome.node.Causes;
import com.lumendome.node.Node;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.Member;
import com.lumendome.node.control.ControlLog;
import com.lumendome.node.http.Access;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.http.Response;
import com.lumendome.node.ops.NodePoll;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** The list of public showings. The log's members give it too, so that it needs no origin. */
public final class PublicShowings {
  public static final String PATH = "/v1/showings";

  private PublicShowings() {}

  public static void serveAtMember(Node node, ControlLog log) {
    node.routes().get(PATH, Access.OPERATOR, _ -> Response.json(current(log)));
  }

  /** Empty if no node says, as when origins are down and the registrars are of 0.6.0. */
  public static Optional<List<Showing>> ask(ClusterFile cluster, OperatorClient client) {
    List<Member> nodes =
        Stream.concat(cluster.origins().stream(), cluster.registrarGroups().getFirst().stream())
            .toList();
    try {
      return Optional.of(
          List.of(NodePoll.<Showing[]>any(nodes, id -> client.get(id, PATH, Showing[].class))));
    } catch (IOException silent) {
      return Optional.empty();
    }
  }

  private static List<Showing> current(ControlLog log) {
    try {
      log.read().join();
    } catch (CompletionException e) {
      throw new HttpError(503, Causes.describe(e));
    }
    return log.part(Showings.KIND).toPlace();
  }
}
