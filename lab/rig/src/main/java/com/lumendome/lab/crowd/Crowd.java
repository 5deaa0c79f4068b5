package com.lumendome.lab.crowd;

import com.lumendome.config.ClusterFile;
import com.lumendome.lab.heads.TraceSource;
import com.lumendome.lab.policy.Policy;
import com.lumendome.lab.report.Scores;
import com.lumendome.lab.run.net.PacketPaths;
import com.lumendome.lab.run.os.Tool;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.Scenario.Viewer;
import com.lumendome.lab.viewer.BidTape;
import com.lumendome.lab.viewer.Sockets;
import com.lumendome.lab.viewer.Spectator;
import com.lumendome.lab.viewer.Stage;
import com.lumendome.lab.viewer.ViewerRecordWriter;
import com.lumendome.lab.viewer.ViewerScript;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Trace;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Some or all of a scenario's viewers, playing against a running cluster. */
public final class Crowd {
  /**
   * Which of a scenario's crowds this is. Viewers are dealt to them in turn, in order of joining.
   *
   * @param number from 1
   */
  public record Part(int number, int of) {
    public Part {
      if (number < 1 || number > of) {
        throw new BadInputException("there is no part " + number + " of " + of);
      }
    }

    /** Reads {@code K/N}. */
    public static Part parse(String text) {
      if (!text.matches("\\d{1,6}/\\d{1,6}")) {
        throw new BadInputException("a part is written like 2/5, not '" + text + "'");
      }
      int slash = text.indexOf('/');
      return new Part(
          Integer.parseInt(text.substring(0, slash)), Integer.parseInt(text.substring(slash + 1)));
    }

    public String name() {
      return "crowd" + number;
    }

    <T> List<T> dealtFrom(List<T> all) {
      return IntStream.iterate(number - 1, i -> i < all.size(), i -> i + of)
          .mapToObj(all::get)
          .toList();
    }
  }

  /** The viewers present now, and all the bytes that have come so far. */
  public record Progress(int watching, long tcpBytes) {}

  /**
   * A viewer has about five sockets while it looks for a site, and a process may have as few as
   * 20,000 files.
   */
  private static final int MAX_VIEWERS = 4_000;

  /** With 700, a firework makes a thread 100 ms late. See journal/cheaper-crowd.md. */
  private static final int VIEWERS_A_THREAD = 200;

  /** Half of what fills a thread. See journal/where-the-time-goes.md. */
  private static final double MBPS_A_THREAD = 3_000;

  /** What a viewer takes of a site that has room. */
  private static final double MOST_MBPS_A_VIEWER = 50;

  /** One that replays its bids has no player to run in a firework. */
  private static final int TAPED_VIEWERS_A_THREAD = 600;

  /** Twice what one core of an origin takes to sign a ticket. */
  private static final Duration BOOKING = Duration.ofMillis(1);

  public static final String QUICK_COMPILER_ONLY = "-XX:TieredStopAtLevel=1";

  public static final List<String> FEWER_CACHE_MISSES =
      List.of("-XX:+UseTransparentHugePages", "-XX:+UseCompactObjectHeaders");

  private final Scenario scenario;
  private final long endUs;
  private final ClusterFile cluster;
  private final Part part;
  private final SiteDialer dialer;
  private final Storefront storefront;
  private final Map<Digest, KnownTiles> known = new HashMap<>();
  private final List<ViewerScript> roles = new ArrayList<>();
  private final Map<String, InetSocketAddress> sources = new HashMap<>();
  private Map<String, BidTape> tapes = Map.of();

  /** Does all that is slow: reads traces, gets tickets and indexes, and loads the players' code. */
  public Crowd(Scenario written, ClusterFile cluster, Policy policy, Part part)
      throws IOException, InterruptedException {
    scenario = written.leavingInTurn();
    endUs = written.durationUs();
    this.cluster = cluster;
    this.part = part;
    scenario.sites().forEach(site -> cluster.site(site.id()));
    dialer = new SiteDialer(cluster);
    List<Viewer> viewers =
        part.dealtFrom(
            scenario.viewers().stream().sorted(Comparator.comparingLong(Viewer::joinUs)).toList());
    Map<String, List<Viewer>> byShow =
        viewers.stream().collect(Collectors.groupingBy(Viewer::show));
    storefront = new Storefront(cluster);
    for (List<Viewer> audience : byShow.values()) {
      cast(audience, storefront, policy);
    }
    if (scenario.backend().ticketUs().isPresent()) {
      // A storefront is open before the rush, with its connections made and its code warm.
      roles.stream().map(role -> buy(role, storefront)).toList().forEach(CompletableFuture::join);
    }
    roles.sort(Comparator.comparingLong(role -> role.viewer().joinUs()));
    if (!roles.isEmpty()) {
      FirstDial.play(scenario, cluster, roles.getFirst().with(policy.predictor()), known);
    }
  }

  /** Looks in this file for the names of sites that are added while it plays. */
  public void follow(Path clusterFile) {
    dialer.follow(clusterFile);
  }

  /** Has the viewers send the bids in this file. Their players run only after the play. */
  public void replay(Path bids) throws IOException {
    tapes =
        BidTape.read(bids, roles.stream().map(ViewerScript::player).collect(Collectors.toSet()));
  }

  /** Has each viewer dial from the address by which the packet network knows it. */
  public void usePacketNetwork() {
    for (int i = 0; i < scenario.viewers().size(); i++) {
      sources.put(
          scenario.viewers().get(i).id(), new InetSocketAddress(PacketPaths.addressOf(i), 0));
    }
  }

  private void cast(List<Viewer> audience, Storefront store, Policy policy) throws IOException {
    // A showing's tickets must wait for its start to be known. One tells the show's id.
    boolean later = scenario.showingAtUs(audience.getFirst()).isPresent();
    Storefront.Tickets tickets =
        store.ticketsFor(
            later ? audience.subList(0, 1) : audience, null, scenario.backend().routed());
    KnownTiles tiles = store.tiles(tickets.show(), scenario, audience);
    known.put(tickets.show(), tiles);
    Map<TraceSource, Trace> traces = new ConcurrentHashMap<>();
    audience.parallelStream()
        .map(
            viewer ->
                new ViewerScript(
                    viewer,
                    viewer.id(),
                    later ? "" : tickets.of(viewer.id()),
                    tickets.show(),
                    tiles::index,
                    traces.computeIfAbsent(viewer.trace(), TraceSource::load),
                    policy.predictor()))
        .forEachOrdered(roles::add);
  }

  /** How long before the run crowds must know its start, to get the tickets of its showings. */
  public static Duration timeToBook(Scenario scenario) {
    long tickets =
        scenario.viewers().stream().filter(it -> scenario.showingAtUs(it).isPresent()).count();
    return tickets == 0 ? Duration.ZERO : BOOKING.multipliedBy(tickets).plusSeconds(3);
  }

  private void bookShowings(Instant start) throws IOException {
    Map<Digest, List<Viewer>> audiences =
        roles.stream()
            .filter(role -> role.ticket().isEmpty())
            .collect(
                Collectors.groupingBy(
                    ViewerScript::show,
                    Collectors.mapping(ViewerScript::viewer, Collectors.toList())));
    for (Map.Entry<Digest, List<Viewer>> audience : audiences.entrySet()) {
      long atUs = scenario.showingAtUs(audience.getValue().getFirst()).orElseThrow();
      try (Storefront store = new Storefront(cluster)) {
        String showing = store.schedule(audience.getKey(), start.plus(atUs, ChronoUnit.MICROS));
        Storefront.Tickets tickets =
            store.ticketsFor(audience.getValue(), showing, scenario.backend().routed());
        roles.replaceAll(
            role ->
                role.withTicket(
                    tickets.byViewer().getOrDefault(role.viewer().id(), role.ticket())));
      }
      if (Instant.now().isAfter(start)) {
        throw new IOException("the run began before the origins had sold a showing's tickets");
      }
    }
  }

  /** Leaves a third of the cores to the nodes, or one if the edges have cores of their own. */
  public static int threadsFor(
      Scenario scenario, Part part, int crowdsOnMachine, boolean packets, boolean taped) {
    int all = Runtime.getRuntime().availableProcessors();
    int cores =
        scenario.sites().stream().allMatch(site -> site.cores().isPresent())
            ? Math.ceilDiv(all - 1, crowdsOnMachine)
            : all * 2 / 3 / crowdsOnMachine;
    int weight = packets ? PacketPaths.VIEWER_WEIGHT : 1;
    int each = taped ? TAPED_VIEWERS_A_THREAD : VIEWERS_A_THREAD;
    int forViewers = Math.ceilDiv(scenario.peakViewers() * weight, part.of() * each);
    int forBytes = (int) Math.ceil(mostMbps(scenario) / part.of() / MBPS_A_THREAD);
    return Math.clamp(cores, 1, Math.max(forViewers, forBytes));
  }

  private static double mostMbps(Scenario scenario) {
    return Math.min(
        scenario.sites().stream().mapToDouble(scenario::scaledMbps).sum(),
        scenario.peakViewers() * MOST_MBPS_A_VIEWER * scenario.byteScale());
  }

  /** Unless it {@code mayPause}, which shows as late tiles, the collector is concurrent. */
  public static List<String> jvmOptions(Scenario scenario, Part part, boolean mayPause) {
    if (isLight(scenario)) {
      return List.of("-XX:+UseSerialGC", "-Xms128m", "-Xmn32m", QUICK_COMPILER_ONLY);
    }
    long heapMb = 128L + scenario.peakViewers() / part.of();
    if (mayPause) {
      return Tool.concat(
          FEWER_CACHE_MISSES,
          List.of(
              "-XX:+UseParallelGC",
              "-XX:ParallelGCThreads=2",
              "-Xmn" + heapMb / 8 + "m",
              "-Xms" + heapMb / 3 + "m",
              "-Xmx" + (heapMb / 2 + 512) + "m"));
    }
    return List.of(
        "-XX:+UseZGC",
        "-XX:+AlwaysPreTouch",
        "-Xms" + heapMb + "m",
        "-XX:SoftMaxHeapSize=" + heapMb + "m",
        "-Xmx" + (4 * heapMb + 2_048) + "m");
  }

  /** Whether compiling it well would cost more CPU than playing it, which matters on two cores. */
  public static boolean isLight(Scenario scenario) {
    double linksMbps = scenario.sites().stream().mapToDouble(scenario::scaledMbps).sum();
    return scenario.peakViewers() <= 100 && linksMbps <= 200;
  }

  /** How many crowds play a scenario on one machine. */
  public static int partsFor(Scenario scenario) {
    return Math.ceilDiv(scenario.peakViewers(), MAX_VIEWERS);
  }

  /** Plays to the end, and writes the viewers' record and scores into the run's folder. */
  public CrowdFacts play(Instant start, int threads, Path runFolder, Consumer<Progress> eachSecond)
      throws IOException, InterruptedException {
    bookShowings(start);
    long startUs = ChronoUnit.MICROS.between(Instant.EPOCH, start);
    long zeroNs = System.nanoTime() + Duration.between(Instant.now(), start).toNanos();
    LongSupplier clockUs = () -> (System.nanoTime() - zeroNs) / 1_000;
    EventLoopGroup loops = Section.loops(threads);
    List<ViewerRecordWriter> records = new ArrayList<>();
    List<Stage> stages = new ArrayList<>();
    List<Section> sections = new ArrayList<>();
    List<Replay> replays = new ArrayList<>();
    List<Section.Outcome> played;
    try (storefront) {
      for (int i = 1; i <= threads; i++) {
        ViewerRecordWriter record =
            new ViewerRecordWriter(runFolder, part.name() + "-" + i, part.name(), startUs);
        Stage stage =
            new Stage(scenario, new Scores(), record, dialer::addressOf, dialer::siteAt, 0)
                .endingAt(endUs);
        records.add(record);
        stages.add(stage);
        List<ViewerScript> own = new Part(i, threads).dealtFrom(roles);
        BiFunction<ViewerScript, Sockets, Spectator> casting = Section.live(stage);
        if (!tapes.isEmpty()) {
          Path log =
              Files.createDirectories(runFolder.resolve("data"))
                  .resolve(part.name() + "-" + i + ".log");
          replays.add(new Replay(stage, own, tapes, log));
          casting = replays.getLast()::cast;
        }
        sections.add(new Section(loops.next(), casting, own, dialer, sources, known, clockUs));
        if (scenario.backend().ticketUs().isPresent()) {
          sections.getLast().buyAt(role -> buy(role, storefront), stage.scores()::sold);
        }
      }
      roles.clear(); // so that a viewer's predictor and trace are freed when it leaves
      played = playAll(sections, eachSecond);
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).await();
    }
    List<Section.Outcome> outcomes =
        replays.isEmpty()
            ? played
            : IntStream.range(0, threads)
                .parallel()
                .mapToObj(i -> replays.get(i).judge(played.get(i)))
                .toList();
    records.forEach(ViewerRecordWriter::close);
    Scores scores = new Scores();
    stages.forEach(stage -> scores.add(stage.scores()));
    scores.write(runFolder, part.name());
    CrowdFacts facts =
        new CrowdFacts(
            startUs,
            dialer.receivedBytes(),
            outcomes.stream().mapToLong(Section.Outcome::messageBytes).sum(),
            outcomes.stream().mapToLong(Section.Outcome::longestCycleUs).max().orElse(0) / 1e3,
            dialer.dialsWithoutFiles(),
            outcomes.stream().mapToLong(Section.Outcome::rejected).sum(),
            outcomes.stream().flatMap(outcome -> outcome.failures().stream()).toList());
    facts.write(runFolder, part.name());
    return facts;
  }

  /** A showing's tickets are bought beforehand in any case. */
  private CompletableFuture<ViewerScript> buy(ViewerScript role, Storefront store) {
    return scenario.showingAtUs(role.viewer()).isPresent()
        ? CompletableFuture.completedFuture(role)
        : store.sellTo(role.viewer(), scenario.backend().routed()).thenApply(role::withTicket);
  }

  private List<Section.Outcome> playAll(List<Section> sections, Consumer<Progress> eachSecond)
      throws InterruptedException {
    List<CompletableFuture<Section.Outcome>> playing =
        sections.stream().map(Section::play).toList();
    CompletableFuture<Void> all =
        CompletableFuture.allOf(playing.toArray(CompletableFuture<?>[]::new));
    for (CompletableFuture<Section.Outcome> one : playing) {
      one.whenComplete((_, e) -> Optional.ofNullable(e).ifPresent(all::completeExceptionally));
    }
    while (true) {
      try {
        all.get(1, TimeUnit.SECONDS);
        return playing.stream().map(CompletableFuture::join).toList();
      } catch (TimeoutException stillPlaying) {
        eachSecond.accept(
            new Progress(
                sections.stream().mapToInt(Section::watching).sum(),
                dialer.receivedBytes().values().stream().mapToLong(Long::longValue).sum()));
      } catch (ExecutionException e) {
        throw new IllegalStateException("a viewer failed: " + e.getCause(), e);
      }
    }
  }
}
