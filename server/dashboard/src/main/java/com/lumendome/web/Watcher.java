package com.lumendome.web;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.MapEdition;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.config.SiteSpec;
import com.lumendome.host.files.Folders;
import com.lumendome.keys.Keys;
import com.lumendome.media.BadInputException;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the nodes in two rounds a second on one thread, and follows the cluster file, map and keys.
 */
final class Watcher implements AutoCloseable {
  private static final Duration ANSWER_WAIT = Duration.ofMillis(150);
  private static final Duration REST = Duration.ofMillis(SiteHistory.PERIOD_MS).minus(ANSWER_WAIT);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final Duration REPORT_TIMEOUT = Duration.ofSeconds(8);
  private static final Logger LOG = LoggerFactory.getLogger(Watcher.class);

  private final Path file;
  private final FleetState fleet;
  private final Thread thread = Thread.ofVirtual().name("dashboard").unstarted(this::run);
  private final FleetNews news = new FleetNews();
  private volatile Setup setup;

  // Owned by the thread.
  private final PollPlan plan = new PollPlan();
  private OperatorClient client;

  /** Of the file and the map from which the cluster was last read. */
  private List<Object> readFrom = List.of();

  private Map<String, Probe> probes = Map.of();
  private List<String> badEdit = List.of();

  private record Setup(ClusterFile cluster, Credential credential, List<X509Certificate> trusted) {
    static Setup of(ClusterFile cluster) {
      Keys keys = new Keys(cluster.settings().keys());
      return new Setup(cluster, Credential.in(keys), keys.authorities());
    }

    OperatorClient client(Duration silence) {
      return new OperatorClient(cluster, credential.operatorToken(), trusted, silence);
    }
  }

  Watcher(Path clusterFile, ClusterFile cluster) {
    file = clusterFile;
    setup = Setup.of(withSites(cluster));
    fleet = new FleetState(setup.cluster);
    client = setup.client(TIMEOUT);
    followMembers();
    thread.start();
  }

  FleetState fleet() {
    return fleet;
  }

  /** The answer of the first origin that can be reached. */
  byte[] askOrigins(String target) throws IOException {
    Setup now = setup;
    IOException failure = new IOException("the cluster has no origin");
    try (OperatorClient patient = now.client(REPORT_TIMEOUT)) {
      for (Member origin : now.cluster.origins()) {
        try {
          return patient.call(origin.id(), "GET", target, new byte[0]);
        } catch (IOException e) {
          failure = e;
        }
      }
    }
    throw failure;
  }

  Credential credential() {
    return setup.credential;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void run() {
    long startNs = System.nanoTime();
    try {
      while (true) {
        Set<String> asked = askSome();
        Thread.sleep(ANSWER_WAIT);
        long nowMs = (System.nanoTime() - startNs) / 1_000_000;
        fleet.update(
            setup.cluster,
            id -> asked.contains(id) ? probe(id).poll() : probe(id).rest(),
            asked::contains,
            nowMs);
        Thread.sleep(REST);
        followEdits();
      }
    } catch (InterruptedException closed) {
      client.close();
    }
  }

  private Set<String> askSome() {
    news.ask(setup.cluster, client);
    Set<String> watched = fleet.watched();
    Set<String> asked =
        plan.next(
            id -> watched.contains(id) || probe(id).isLate(),
            news.reports(),
            id -> probe(id).latest());
    for (Member node : setup.cluster.members()) {
      if (node.role() != Role.EDGE || asked.contains(node.id())) {
        asked.add(node.id());
        List<String> siblings =
            node.role() == Role.EDGE ? setup.cluster.site(node.id()).siblings() : List.of();
        probe(node.id()).ask(node, siblings, client);
      }
    }
    return asked;
  }

  private Probe probe(String id) {
    return Objects.requireNonNull(probes.get(id));
  }

  private void followMembers() {
    probes =
        setup.cluster.members().stream()
            .collect(
                Collectors.toMap(
                    Member::id,
                    node -> Objects.requireNonNullElseGet(probes.get(node.id()), Probe::new)));
    ClusterFile cluster = setup.cluster;
    plan.follow(
        cluster.sites().stream().map(SiteSpec::id).toList(),
        id -> cluster.site(id).neighbors().stream());
  }

  private ClusterFile readIfChanged() {
    MapEdition map = news.map();
    List<Object> from = List.of(Folders.stamp(file), map);
    ClusterFile cluster =
        from.equals(readFrom) ? setup.cluster : withSites(ClusterFile.read(file).under(map, file));
    readFrom = from;
    return cluster;
  }

  /** A bad cluster file must not keep a replaced credential alive, nor bad keys a removed node. */
  private void followEdits() {
    List<String> causes = new ArrayList<>();
    ClusterFile cluster = orElse(this::readIfChanged, setup.cluster, causes);
    Keys keys = new Keys(cluster.settings().keys());
    Setup edited =
        new Setup(
            cluster,
            orElse(() -> Credential.in(keys), setup.credential, causes),
            orElse(keys::authorities, setup.trusted, causes));
    if (!edited.equals(setup)) {
      client.close();
      client = edited.client(TIMEOUT);
      setup = edited;
      followMembers();
    }
    if (!causes.isEmpty() && !causes.equals(badEdit) && !thread.isInterrupted()) {
      LOG.warn("ignoring an edit: {}", String.join("; ", causes));
    }
    badEdit = causes;
  }

  /** As a rule, a file without sites is one that is still being copied. */
  private ClusterFile withSites(ClusterFile cluster) {
    if (cluster.sites().isEmpty()) {
      throw new BadInputException(file + ": there is no site to show");
    }
    return cluster;
  }

  private static <T> T orElse(Supplier<T> reader, T old, List<String> causes) {
    try {
      return reader.get();
    } catch (BadInputException e) {
      causes.add(String.valueOf(e.getMessage()));
      return old;
    }
  }
}
