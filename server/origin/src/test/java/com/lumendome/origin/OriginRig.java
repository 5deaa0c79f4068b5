package com.lumendome.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.lumendome.node.Node;
import com.lumendome.node.catalogue.Av1Rule;
import com.lumendome.node.catalogue.CatalogueChange;
import com.lumendome.node.catalogue.CatalogueClient;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Role;
import com.lumendome.node.control.MemoryLog;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.OperatorClient;
import com.lumendome.node.tickets.AccessChange;
import com.lumendome.node.tickets.AccessClient;
import com.lumendome.node.tickets.NodeAccess;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Origins that share a control log in memory. */
final class OriginRig implements AutoCloseable {
  static final Duration WAIT = Duration.ofSeconds(30);

  final MemoryLog log;
  final CatalogueClient catalogue;
  final Path file;
  final ClusterFile cluster;
  final Path shows;
  final OperatorClient operator;
  final OriginClient origins;
  private final Map<String, Node> nodes = new HashMap<>();

  OriginRig(Path folder) throws IOException {
    this(folder, new MemoryLog());
  }

  OriginRig(Path folder, MemoryLog log) throws IOException {
    this.log = log;
    catalogue = new CatalogueClient(log);
    file = folder.resolve("cluster.yaml");
    cluster = LocalCluster.create(file, 1);
    shows = cluster.settings().shows();
    operator = new OperatorClient(cluster, WAIT);
    origins = new OriginClient(cluster, operator);
    cluster
        .registrarGroups()
        .getFirst()
        .forEach(each -> new AccessChange.RegistrarMerged(each.id()).proposeTo(log).join());
  }

  static String publish(Path to, String title, int seed) throws IOException {
    return new Publisher(to).publish(title, seed, 2, 0.01, _ -> {}).id().toString();
  }

  /** As a publish does that is about to commit the show by itself. */
  static CatalogueChange.Copy store(Path to, String title, int seed) throws IOException {
    return new Publisher(to)
        .store(new SyntheticShow(title, seed, 2, 0.01), Av1Rule.ALWAYS, _ -> {});
  }

  /** As {@code lumen publish} does. */
  void commit(CatalogueChange.Copy copy, boolean inBucket) {
    origins.look(copy.id());
    catalogue.commit(new CatalogueChange.Sell(copy, inBucket));
  }

  /** A storage that tells of each call before it answers. */
  static ShowStorage watched(Path shows, BiConsumer<String, List<Object>> onCall) {
    return (ShowStorage)
        Proxy.newProxyInstance(
            OriginRig.class.getClassLoader(),
            new Class<?>[] {ShowStorage.class},
            (_, method, arguments) -> {
              onCall.accept(method.getName(), arguments == null ? List.of() : List.of(arguments));
              try {
                return method.invoke(new FolderStorage(shows), arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  Node start(String id) throws IOException {
    return start(id, new FolderStorage(shows));
  }

  Node start(String id, ShowStorage storage) throws IOException {
    Node node = new Node(file, id, Role.ORIGIN);
    nodes.put(id, node);
    OriginServer.install(node, storage, new NodeAccess(node, log));
    node.start();
    return node;
  }

  void stop(String id) {
    nodes.entrySet().stream()
        .filter(node -> node.getKey().equals(id))
        .forEach(node -> node.getValue().close());
    nodes.remove(id);
  }

  /** Returns once the origins that run have done their part. */
  AccessClient.Delivery unpublish(String id) {
    long index = catalogue.commit(new CatalogueChange.Unpublish(id, List.of())).index();
    AccessClient.Delivery delivery =
        new AccessClient(cluster, operator).confirm(index, List.of(id));
    assertThat(delivery.inDoubt()).isEmpty();
    return delivery;
  }

  TicketOffice.Issued sell(String origin, String show) throws IOException {
    TicketOffice.Order order = new TicketOffice.Order(show, List.of("ann"), null);
    return operator.post(origin, TicketOffice.ISSUE_PATH, order, TicketOffice.Issued.class);
  }

  HttpError refusal(String origin, String show) {
    return catchThrowableOfType(HttpError.class, () -> sell(origin, show));
  }

  @Override
  public void close() {
    operator.close();
    nodes.values().forEach(Node::close);
  }
}
