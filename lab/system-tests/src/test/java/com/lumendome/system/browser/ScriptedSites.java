package com.lumendome.system.browser;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Security;
import com.lumendome.config.Settings;
import com.lumendome.config.SiteSpec;
import com.lumendome.edge.steering.SteeringStatus;
import com.lumendome.edge.steering.SteeringStatus.Dealings;
import com.lumendome.edge.viewings.PresentViewings;
import com.lumendome.host.Json;
import com.lumendome.keys.Identity;
import com.lumendome.keys.KeyMaker;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.node.NodeStatus;
import com.lumendome.routing.HeardSite;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import tools.jackson.databind.node.ObjectNode;

/** A cluster of servers that only answer for their status, with what a test tells them to. */
final class ScriptedSites implements AutoCloseable {
  /** Hundreds of handshakes in one process would outlast the dashboard's patience on two cores. */
  private static final int MOST_WITH_TLS = 10;

  final Path clusterFile;
  final ClusterFile cluster;
  final Map<String, Integer> viewers = new ConcurrentHashMap<>();
  final Map<String, String> problems = new ConcurrentHashMap<>();

  final Map<String, List<String>> warnings = new ConcurrentHashMap<>();

  /** The tile that most of a site's viewers look at, where that is not the stage. */
  final Map<String, Integer> sights = new ConcurrentHashMap<>();

  /** What a site has to do with others, by steering. */
  final Map<String, List<Dealings>> partners = new ConcurrentHashMap<>();

  /** Changes a site's figures, each time that it is asked. */
  final Map<String, Consumer<ObjectNode>> edits = new ConcurrentHashMap<>();

  /** Which viewings a site has, each time that it is asked. Without one it gives only a count. */
  final Map<String, Supplier<PresentViewings.Snapshot>> audiences = new ConcurrentHashMap<>();

  /** Stalls of a second each that a lost site may have counted. */
  volatile int uncertainStalls;

  /** The stalled time of each site, in stalls that began before the dashboard started. */
  volatile double stalledS;

  final AtomicInteger polls = new AtomicInteger();
  final AtomicInteger askedForReports = new AtomicInteger();

  private final long startMs = System.currentTimeMillis();
  private final Map<String, Long> crashedAtMs = new ConcurrentHashMap<>();
  private final Map<String, HttpServer> servers = new HashMap<>();

  ScriptedSites(Path folder, int sites, String prefix) throws IOException {
    this(folder, sites, text -> text.replaceAll("\\bs(?=[0-9]+\\b)", prefix));
  }

  /** {@code edit} is applied to the cluster file's text. */
  ScriptedSites(Path folder, int sites, UnaryOperator<String> edit) throws IOException {
    clusterFile = folder.resolve("cluster.yaml");
    Security security = sites <= MOST_WITH_TLS ? Security.TLS : Security.PLAIN;
    LocalCluster.of(
            Settings.defaults(folder).withSecurity(security),
            sites,
            LocalCluster.freePorts(LocalCluster.ports(sites)))
        .write(clusterFile);
    Files.writeString(clusterFile, edit.apply(Files.readString(clusterFile)));
    cluster = ClusterFile.read(clusterFile);
    KeyMaker.issueMissing(cluster);
    for (Member member : cluster.members()) {
      viewers.put(member.id(), 60 + 2_400 / (1 + servers.size() * 37 % 41));
      start(member);
    }
  }

  /** Those from the first number play, and those from the second have just moved away. */
  static PresentViewings.Snapshot viewings(int playing, int moved, int end) {
    return new PresentViewings.Snapshot(
        LongStream.range(playing, moved).toArray(), LongStream.range(moved, end).toArray(), 0);
  }

  /** After a crash. */
  void start(String id) throws IOException {
    crashedAtMs.remove(id);
    start(cluster.members().stream().filter(it -> it.id().equals(id)).findAny().orElseThrow());
  }

  private void start(Member member) throws IOException {
    HttpServer server = listen(member);
    server.createContext(NodeStatus.PATH, exchange -> answer(member, exchange));
    server.createContext(HeardSite.PATH, exchange -> send(reports(), exchange));
    server.start();
    servers.put(member.id(), server);
  }

  void crash(String id) {
    crashedAtMs.put(id, System.currentTimeMillis());
    servers.remove(id).stop(0);
  }

  @Override
  public void close() {
    servers.values().forEach(server -> server.stop(0));
  }

  private HttpServer listen(Member member) throws IOException {
    if (!cluster.settings().tls()) {
      return HttpServer.create(member.address().resolve(), 0);
    }
    Identity identity = new Keys(cluster.settings().keys()).identity(member.id());
    SslContext tls =
        SslContextBuilder.forServer(identity.key(), identity.chain())
            .sslProvider(SslProvider.JDK)
            .build();
    HttpsServer server = HttpsServer.create(member.address().resolve(), 0);
    server.setHttpsConfigurator(new HttpsConfigurator(((JdkSslContext) tls).context()));
    return server;
  }

  private void answer(Member member, HttpExchange exchange) throws IOException {
    String id = member.id();
    ObjectNode status = Json.MAPPER.createObjectNode().put("problem", problems.get(id));
    status.putPOJO("warnings", warnings.getOrDefault(id, List.of()));
    polls.incrementAndGet();
    ObjectNode detail = detail(id);
    edits.getOrDefault(id, _ -> {}).accept(detail);
    status.putPOJO("audience", audiences.getOrDefault(id, () -> null).get());
    send(status.set("detail", detail), exchange);
  }

  private List<HeardSite> reports() {
    askedForReports.incrementAndGet();
    long nowMs = System.currentTimeMillis();
    return cluster.sites().stream()
        .map(SiteSpec::id)
        .map(
            id ->
                new HeardSite(
                    id,
                    nowMs
                        - crashedAtMs.getOrDefault(id, nowMs)
                        + ThreadLocalRandom.current().nextInt(1_000, 3_000),
                    true,
                    viewers.get(id)))
        .filter(report -> report.ageMs() < 6_500)
        .toList();
  }

  private static void send(Object answer, HttpExchange exchange) throws IOException {
    byte[] body = Json.write(answer);
    try (exchange) {
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private ObjectNode detail(String id) {
    int crowd = viewers.get(id);
    int sight = sights.getOrDefault(id, 30);
    int[] gaze = new int[72];
    float[] levels = new float[72];
    gaze[sight] = crowd * 4 / 5;
    gaze[30] += crowd - gaze[sight];
    levels[30] = 2;
    levels[sight] = 3.5f;
    List<Dealings> others = partners.getOrDefault(id, List.of());
    int guests = others.stream().mapToInt(Dealings::guests).sum();
    double link = 1.1625e9;
    double base = crowd * 150e3;
    double granted = Math.min(link - base, crowd * 2e6);
    long sent = (long) ((base + granted) * (System.currentTimeMillis() - startMs) / 1e3);
    return Json.MAPPER
        .createObjectNode()
        .put("viewers", crowd)
        .put("sent_bytes", sent)
        .put("fetched_bytes", sent / 10)
        .put("capacity", 2_000)
        .put("draining", false)
        .put("link_rate", link)
        .put("base_rate", base)
        .put("granted_rate", granted)
        .put("price", crowd / 10.0)
        .putPOJO("steering", new SteeringStatus(crowd / 10_000.0, guests, 0, 0, 0, others))
        .put("recent_clearing_ms", crowd / 500.0)
        .put("base_misses", Math.max(0, crowd - 2_193))
        .putPOJO(
            "experience",
            Map.of(
                "stalls",
                24,
                "stalled_seconds",
                stalledS,
                "uncertain_stalls",
                uncertainStalls,
                "uncertain_stalled_seconds",
                uncertainStalls))
        .putPOJO("gaze", gaze)
        .putPOJO("levels", levels);
  }
}
