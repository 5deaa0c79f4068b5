package com.lumendome.node;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.DataFolder;
import com.lumendome.config.MapEdition;
import com.lumendome.config.Role;
import com.lumendome.host.Json;
import com.lumendome.keys.CertificateEnd;
import com.lumendome.keys.Keys;
import com.lumendome.keys.Tickets;
import com.lumendome.machine.Peers;
import com.lumendome.transport.FailingParts;
import com.lumendome.transport.MachineLoop;
import com.lumendome.transport.client.NodeClient;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpConnection;
import com.lumendome.transport.http.PacedLink;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.http.Routes;
import com.lumendome.transport.peers.ClusterPort;
import com.lumendome.transport.peers.Membership;
import com.lumendome.transport.peers.Network;
import com.lumendome.transport.peers.PeerLane;
import com.lumendome.transport.peers.SocketPeers;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * What every server is built on. Open it, add routes and a machine, and start it:
 *
 * <pre>
 * try (Node node = new Node(clusterFile, id, Role.REGISTRAR)) {
 *   node.start();
 *   node.loop().start(new Registrar(..., node.peers(), MachineLoop.nowUs()), 25_000);
 *   node.awaitStop();
 * }
 * </pre>
 */
public final class Node implements AutoCloseable {
  public static final String VERSION = "0.8.0";

  /** How often it looks at the cluster file and the keys. */
  public static final Duration REFRESH_PERIOD = Duration.ofSeconds(1);

  private static final int CERTIFICATE_WARNING_DAYS = 30;
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private final long openedUs = MachineLoop.nowUs();
  private final NodeMetrics exposition = new NodeMetrics();
  private final MeterRegistry metrics = exposition.registry();
  private final FailingParts failingParts = new FailingParts(metrics);
  private final Routes routes = new Routes();
  private final Deque<AutoCloseable> owned = new ConcurrentLinkedDeque<>();
  private final Path clusterFile;
  private final LiveConfig config;
  private volatile @Nullable String addressRanges;
  private final MachineLoop loop;
  private final Network network;
  private final SocketPeers peers;
  private final SocketPeers bulkPeers;
  private final NodeClient client;
  private final List<Supplier<Optional<String>>> warnings = new CopyOnWriteArrayList<>();
  private final CountDownLatch listening = new CountDownLatch(1);
  private @Nullable DataFolder dataFolder;
  private volatile Callable<Optional<String>> problem = Optional::empty;
  private volatile Callable<Object> detail = Map::of;
  private final Map<String, Supplier<Object>> extras = new ConcurrentHashMap<>();
  private volatile BiConsumer<String, byte[]> bulkReceiver = (_, _) -> {};

  public Node(Path clusterFile, String id, Role role) {
    NodeLauncher.exitWithLauncher();
    this.clusterFile = clusterFile;
    config = new LiveConfig(clusterFile, id, role);
    loop = new MachineLoop(metrics);
    // An origin's work is all network. The rest need one thread free while the other moves a pack.
    int cores = Runtime.getRuntime().availableProcessors();
    network = new Network(role == Role.ORIGIN ? Math.clamp(cores, 2, 16) : 2, config::membership);
    peers = new SocketPeers(network, PeerLane.CONTROL, loop::deliver, metrics);
    bulkPeers =
        new SocketPeers(
            network, PeerLane.BULK, (from, message) -> bulkReceiver.accept(from, message), metrics);
    client = new NodeClient(network);
    metrics.gauge(
        "lumen.config.ignored.edit", config, live -> live.ignoredEdit().isPresent() ? 1 : 0);
    metrics.gauge(
        "lumen.certificate.days.left",
        config,
        _ -> certificateDaysLeft().map(Long::doubleValue).orElse(Double.NaN));
    routes
        .get("/health", Access.PUBLIC, _ -> Response.text("alive"))
        .get("/ready", Access.PUBLIC, _ -> readiness())
        .get("/metrics", Access.METRICS, _ -> scrape())
        .get(NodeStatus.PATH, Access.NODE_OR_METRICS, this::answerStatus);
  }

  public String id() {
    return membership().self().id();
  }

  public Path clusterFile() {
    return clusterFile;
  }

  /**
   * The file's settings and the cluster's map, as last accepted. Ask each time: sites come and go.
   */
  public ClusterFile cluster() {
    return membership().cluster();
  }

  /** Ask each time: certificates are replaced. */
  public Membership membership() {
    return config.membership();
  }

  /** Ask each time: ticket keys are replaced. */
  public Tickets tickets() {
    return config.tickets();
  }

  public Keys keys() {
    return new Keys(cluster().settings().keys());
  }

  /** An origin's shows, which others may share. Any other node's folder is claimed for it alone. */
  public Path dataFolder() {
    if (membership().self().role() == Role.ORIGIN) {
      return cluster().dataFolder(id());
    }
    return claimedFolder().path();
  }

  /** See {@link DataFolder#formerOwner}. Not for an origin. */
  public Optional<String> formerId() {
    return claimedFolder().formerOwner();
  }

  private DataFolder claimedFolder() {
    synchronized (owned) {
      if (dataFolder == null) {
        dataFolder = DataFolder.claim(cluster(), id());
        owned.addLast(dataFolder);
      }
      return dataFolder;
    }
  }

  /** Logs something that the operator should mend, and shows it in the status from now on. */
  public void warn(String warning) {
    LOG.warn("{}", warning);
    warnWhile(() -> Optional.of(warning));
  }

  /** Shows a warning in the status whenever there is one. It is asked on a request's thread. */
  public void warnWhile(Supplier<Optional<String>> warning) {
    warnings.add(warning);
  }

  public FailingParts parts() {
    return failingParts;
  }

  public MeterRegistry metrics() {
    return metrics;
  }

  public Routes routes() {
    return routes;
  }

  public Peers peers() {
    return peers;
  }

  /** For the one part of a node that moves shows. {@code receiver} runs on network threads. */
  public SocketPeers bulkPeers(BiConsumer<String, byte[]> receiver) {
    bulkReceiver = receiver;
    return bulkPeers;
  }

  /** Makes the peers dial this node's id again, at the address in their cluster files. */
  public void hangUpOnPeers() {
    peers.hangUp();
    bulkPeers.hangUp();
  }

  public NodeClient client() {
    return client;
  }

  /** For a node that serves shows. It has one at most. */
  public PacedLink pacedLink(DoubleSupplier bytesPerSecond) {
    return new PacedLink(network, routes(), metrics(), bytesPerSecond);
  }

  public MachineLoop loop() {
    return loop;
  }

  /** Called on a background thread after the cluster file or a key has changed. */
  public void onChange(Consumer<ClusterFile> listener) {
    config.onChange(listener);
  }

  /** Takes up a committed map within a second, unless it has a later one. It does not block. */
  public void hear(MapEdition edition) {
    config.maps().hear(edition);
  }

  /** Takes up the log's map in place of one that a restore has lost. It does not block. */
  public void giveUpMap(MapEdition lost, MapEdition edition) {
    config.maps().giveUp(lost, edition);
  }

  public MapEdition lastMapHeard() {
    return config.maps().heard();
  }

  /** Says why the node is not ready, if it is not. Called on a request's thread, and may block. */
  public void readyUnless(Callable<Optional<String>> check) {
    problem = check;
  }

  /** See {@link NodeStatus#addressRanges}. */
  public void routesBy(String rangesDigest) {
    addressRanges = rangesDigest;
  }

  /** Gives the role's part of the status, as a record or a map. Called like the readiness check. */
  public void describeWith(Callable<Object> description) {
    detail = description;
  }

  /**
   * Gives a field of the status that is too large for all, and that {@code ?with=NAME} asks for.
   */
  public void describeOnRequest(String name, Supplier<Object> description) {
    extras.put(name, description);
  }

  private Response answerStatus(Request request) throws Exception {
    ObjectNode status = Json.MAPPER.valueToTree(status());
    String name = request.query("with").orElse("");
    Supplier<Object> extra = extras.get(name);
    return Response.json(extra == null ? status : status.putPOJO(name, extra.get()));
  }

  /** Closes this with the node, after the loop has stopped: the last added first. */
  public <T extends AutoCloseable> T own(T part) {
    owned.push(part);
    return part;
  }

  /** Opens the cluster port, and begins to follow edits. */
  public void start() throws IOException {
    ClusterPort port =
        new ClusterPort(
            peers,
            bulkPeers,
            (pipeline, bounds) ->
                HttpConnection.install(pipeline, routes, this::membership, bounds),
            metrics);
    network.listen(port::accept);
    listening.countDown();
    Thread.ofVirtual().name("config").start(this::followEdits);
    LOG.info("{} listens on {}", id(), membership().self().listen());
  }

  /** Blocks until {@link #start} has opened the cluster port. */
  public void awaitListening() throws InterruptedException {
    listening.await();
  }

  /** For a process's main thread. Blocks until the node is closed, is told to stop, or fails. */
  public void awaitStop() {
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    try {
      loop.ended().join();
    } catch (CompletionException e) {
      throw new IllegalStateException(id() + " stopped: " + e.getCause(), e);
    }
  }

  @Override
  public synchronized void close() {
    loop.close();
    for (AutoCloseable part; (part = owned.poll()) != null; ) {
      try {
        part.close();
      } catch (Exception e) {
        LOG.warn("a part did not close cleanly", e);
      }
    }
    network.close();
  }

  private void followEdits() {
    try {
      while (!loop.ended().isDone()) {
        config.refresh();
        Thread.sleep(REFRESH_PERIOD);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** It may block. A node whose check fails is not. */
  public boolean isReady() {
    try {
      return problem().isEmpty();
    } catch (Exception unanswered) {
      return false;
    }
  }

  private Response readiness() throws Exception {
    return problem().map(why -> Response.text(503, why)).orElse(Response.text("ready"));
  }

  private Optional<String> problem() throws Exception {
    Optional<CertificateEnd> ended =
        membership().certificateEnd().filter(CertificateEnd::hasPassed);
    Optional<String> cause =
        ended
            .map(end -> "its certificate " + end.file().getFileName() + " ended at " + end.at())
            .or(failingParts::problem);
    return cause.isPresent() ? cause : problem.call();
  }

  private Optional<Long> certificateDaysLeft() {
    return membership().certificateEnd().map(CertificateEnd::daysLeft);
  }

  private List<String> warnings() {
    Stream<String> ending =
        membership().certificateEnd().stream()
            .filter(end -> end.daysLeft() < CERTIFICATE_WARNING_DAYS)
            .map(end -> "the certificate in " + end.file() + " ends at " + end.at());
    return Stream.of(
            failingParts.warnings().stream(),
            ending,
            warnings.stream().map(Supplier::get).flatMap(Optional::stream))
        .flatMap(each -> each)
        .toList();
  }

  private NodeStatus status() throws Exception {
    return new NodeStatus(
        id(),
        membership().self().role().command(),
        ProcessHandle.current().pid(),
        (MachineLoop.nowUs() - openedUs) / 1_000_000,
        problem().orElse(null),
        config.ignoredEdit().orElse(null),
        certificateDaysLeft().orElse(null),
        warnings(),
        VERSION,
        config.settingsDigest(),
        config.mapUsed(),
        addressRanges,
        membership().keysInUse(tickets()),
        detail.call());
  }

  private Response scrape() throws Exception {
    return exposition.scrape(membership().self().role(), status());
  }
}
