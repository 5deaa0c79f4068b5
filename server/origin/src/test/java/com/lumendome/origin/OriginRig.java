package com.lumendome.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Role;
import com.lumendome.keys.LocalCluster;
import com.lumendome.node.Node;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.publishing.SyntheticShow;
import com.lumendome.origin.sales.TicketOffice;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.ShowStorage;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.catalogue.Av1Rule;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.tickets.AccessClient;
import com.lumendome.tickets.NodeAccess;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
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
public final class OriginRig implements AutoCloseable {
  public static final Duration WAIT = Duration.ofSeconds(30);

  public final MemoryLog log;
  public final CatalogueClient catalogue;
  final Path file;
  public final ClusterFile cluster;
  public final Path shows;
  public final OperatorClient operator;
  public final OriginClient origins;
  private final Map<String, Node> nodes = new HashMap<>();

  public OriginRig(Path folder) throws IOException {
    this(folder, new MemoryLog());
  }

  public OriginRig(Path folder, MemoryLog log) throws IOException {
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

  public static String publish(Path to, String title, int seed) throws IOException {
    return new Publisher(to).publish(title, seed, 2, 0.01, _ -> {}).id().toString();
  }

  /** As a publish does that is about to commit the show by itself. */
  public static CatalogueChange.Copy store(Path to, String title, int seed) throws IOException {
    return new Publisher(to)
        .store(new SyntheticShow(title, seed, 2, 0.01), Av1Rule.ALWAYS, _ -> {});
  }

  /** As {@code lumen publish} does. */
  public void commit(CatalogueChange.Copy copy, boolean inBucket) {
    origins.look(copy.id());
    catalogue.commit(new CatalogueChange.Sell(copy, inBucket));
  }

  /** A storage that tells of each call before it answers. */
  public static ShowStorage watched(Path shows, BiConsumer<String, List<Object>> onCall) {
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

  public Node start(String id) throws IOException {
    return start(id, new FolderStorage(shows));
  }

  public Node start(String id, ShowStorage storage) throws IOException {
    Node node = new Node(file, id, Role.ORIGIN);
    nodes.put(id, node);
    OriginServer.install(node, storage, new NodeAccess(node, log));
    node.start();
    return node;
  }

  public void stop(String id) {
    nodes.entrySet().stream()
        .filter(node -> node.getKey().equals(id))
        .forEach(node -> node.getValue().close());
    nodes.remove(id);
  }

  /** Returns once the origins that run have done their part. */
  public AccessClient.Delivery unpublish(String id) {
    long index = catalogue.commit(new CatalogueChange.Unpublish(id, List.of())).index();
    AccessClient.Delivery delivery =
        new AccessClient(cluster, operator).confirm(log.lastEntry(), index, List.of(id));
    assertThat(delivery.inDoubt()).isEmpty();
    return delivery;
  }

  public TicketOffice.Issued sell(String origin, String show) throws IOException {
    TicketOffice.Order order = new TicketOffice.Order(show, List.of("ann"), null);
    return operator.post(origin, TicketOffice.ISSUE_PATH, order, TicketOffice.Issued.class);
  }

  public HttpError refusal(String origin, String show) {
    return catchThrowableOfType(HttpError.class, () -> sell(origin, show));
  }

  @Override
  public void close() {
    operator.close();
    nodes.values().forEach(Node::close);
  }
}
