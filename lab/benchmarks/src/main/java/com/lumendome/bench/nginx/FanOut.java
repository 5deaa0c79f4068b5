package com.lumendome.bench.nginx;

import com.lumendome.bench.Bench;
import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.lab.run.net.OwnNamespace;
import com.lumendome.lab.run.net.StoreLink;
import com.lumendome.lab.run.os.LocalNginx;
import com.lumendome.media.Digest;
import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.LocalCluster;
import com.lumendome.node.config.Settings;
import com.lumendome.node.files.Folders;
import com.lumendome.node.keys.KeyMaker;
import com.lumendome.origin.Publisher;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Many empty caches play one show together, in real time. The store's link counts its bytes. */
@Command(name = "fan-out", description = "Counts what a store sends for a showing at cold sites.")
public final class FanOut implements Callable<Integer> {
  private static final Duration TICK = Duration.ofMillis(25);

  /** Sites have been running, and have measured their sources, before a showing. */
  private static final Duration SETTLE = Duration.ofSeconds(4);

  // The benchmark has a network of its own.
  private static final int STORE_PORT = 7000;
  private static final int ORIGIN_PORT = 7001;
  private static final int FIRST_CACHE_PORT = 7200;
  private static final int FIRST_NODE_PORT = 8000;

  private static final Pattern SITE_ID = Pattern.compile("(?m)^( *)- id: \"?s([0-9]+)\"?$");

  /** What stands between the sites and the store. */
  enum Tier {
    NONE,
    CACHE,
    CACHE_WITHOUT_LOCK,
    /** The sites feed each other. 120 of them need about 17,000 open files in this process. */
    OWNERS
  }

  @Option(names = "--sites", split = ",", description = "How many; a row for each.")
  private List<Integer> siteCounts = List.of(120);

  @Option(names = "--tiers", split = ",", description = "Of ${COMPLETION-CANDIDATES}.")
  private List<Tier> tiers = List.of(Tier.NONE, Tier.CACHE);

  @Option(names = "--regions", description = "Among which the owners are spread.")
  private int regions = 12;

  @Option(names = "--minio", description = "The store is a MinIO bucket, and not a web server.")
  private boolean minio;

  @Option(names = "--warm", description = "Times the warming of every site, in place of a showing.")
  private boolean warm;

  @Option(
      names = "--failing",
      description = "So many owners have crashed, hang, are slow or send wrong bytes, in turn.")
  private int failing;

  @Option(names = "--caches", description = "Each is an nginx of its own.")
  private int caches = 1;

  @Option(
      names = "--store-rates",
      split = ",",
      description = "The store's link, in copies of the show as it plays; a row for each.")
  private List<Double> storeRates = List.of(500.0);

  @Option(names = "--viewers", split = ",", description = "At each site, in turn.")
  private List<Integer> viewers = List.of(333);

  @Option(names = "--spread-ms", description = "Of the viewers' playheads.")
  private int spreadMs;

  @Option(names = "--seconds", description = "The show's length.")
  private int seconds = 60;

  @Option(names = "--byte-scale", description = "Of the show.")
  private double byteScale = 0.05;

  @Spec private CommandSpec spec;

  private record Row(int sites, Tier tier, double storeRate, int seconds) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (!OwnNamespace.entered()) {
      List<String> arguments = spec.root().commandLine().getParseResult().originalArgs();
      return OwnNamespace.enter(Bench.class, arguments);
    }
    StoreLink link = new StoreLink(STORE_PORT);
    Path scratch = Files.createTempDirectory("lumen-fan-out");
    try (LocalBucket bucket =
        minio ? new LocalBucket(scratch.resolve("minio"), STORE_PORT) : null) {
      Path shows = scratch.resolve("shows");
      Digest show = new Publisher(shows).publish("bench", 1, seconds, byteScale, _ -> {}).id();
      if (bucket != null) {
        bucket.fill(shows.resolve(show.toString()));
      }
      // Unprinted, so that the first row does not meet a cold compiler.
      for (Tier tier : tiers) {
        play(new Row(8, tier, 500, Math.min(seconds, 8)), shows, show, link);
      }
      for (int sites : siteCounts) {
        for (Tier tier : tiers) {
          for (double rate : storeRates) {
            System.out.println(play(new Row(sites, tier, rate, seconds), shows, show, link));
          }
        }
      }
    } finally {
      Folders.delete(scratch);
    }
    return 0;
  }

  private String play(Row row, Path shows, Digest show, StoreLink link)
      throws IOException, InterruptedException {
    Path folder = shows.resolveSibling("row");
    double showBytes = (double) PathUtils.sizeOfDirectory(shows.resolve(show.toString()));
    link.limit(row.storeRate() * showBytes / seconds);
    ColdViewer.Shown shown = new ColdViewer.Shown();
    List<LocalNginx> servers = new ArrayList<>();
    List<ColdSite> sites = new ArrayList<>();
    try {
      if (!minio) {
        servers.add(new LocalNginx(folder.resolve("store"), STORE_PORT, store(shows)));
      }
      boolean owners = row.tier() == Tier.OWNERS;
      servers.add(new LocalNginx(folder.resolve("origin"), ORIGIN_PORT, origin()));
      URI origin = URI.create(url(ORIGIN_PORT) + LocalBucket.PATH);
      URI bucket = URI.create(url(STORE_PORT) + LocalBucket.PATH);
      List<URI> stores = new ArrayList<>(owners ? List.of(bucket) : List.of());
      while (row.tier() != Tier.NONE && !owners && stores.size() < caches) {
        int port = FIRST_CACHE_PORT + stores.size();
        servers.add(new LocalNginx(folder.resolve("cache" + port), port, cache(row.tier(), port)));
        stores.add(url(port));
      }
      while (sites.size() < row.sites()) {
        int count = warm ? 0 : viewers.get(sites.size() % viewers.size());
        ColdSite.Audience audience = new ColdSite.Audience(show, count, spreadMs, byteScale);
        Path own = folder.resolve("s" + sites.size());
        sites.add(new ColdSite(own, stores, origin, audience, shown));
      }
      if (owners) {
        join(sites, folder);
      }
      Thread.sleep(SETTLE);
      for (int i = 0; owners && i < Math.min(failing, sites.size() / 2); i++) {
        sites.get(i).failOthers(OwnerFailure.inTurn(i));
      }
      long sentBefore = link.sentBytes();
      if (warm) {
        double tookS = warm(sites);
        return "%d sites, %s, rate %.1f: warm after %.1f s; the store sent %.2f copies"
            .formatted(
                row.sites(),
                row.tier(),
                row.storeRate(),
                tookS,
                (double) (link.sentBytes() - sentBefore) / showBytes);
      }
      long startNs = System.nanoTime();
      long endMs = spreadMs + ColdViewer.lastsMs(row.seconds());
      for (long ms = 0; ms < endMs; ms = (System.nanoTime() - startNs) / 1_000_000) {
        for (ColdSite site : sites) {
          site.bookLink(SETTLE.toMillis() + ms);
          site.tick(ms, row.seconds());
        }
        Thread.sleep(TICK);
      }
      return "%d sites, %s, rate %.1f: the store sent %.2f copies and sites fetched %.1f; %d of %d base layers late; %.1f%% of sharp bytes in time, %.1f%% of the view at base, mean level %.2f"
          .formatted(
              row.sites(),
              row.tier(),
              row.storeRate(),
              (double) (link.sentBytes() - sentBefore) / showBytes,
              (double) sites.stream().mapToLong(ColdSite::fetchedBytes).sum() / showBytes,
              shown.lateBases,
              shown.bases,
              100.0 * (double) shown.sharpBytes / (double) shown.wantedBytes,
              100.0 * shown.baseTiles / shown.tiles,
              (double) shown.levels / shown.tiles);
    } finally {
      sites.forEach(ColdSite::close);
      servers.forEach(LocalNginx::close);
      Folders.delete(folder);
    }
  }

  private void join(List<ColdSite> sites, Path folder) throws IOException {
    ClusterFile local = LocalCluster.of(Settings.defaults(folder), sites.size(), FIRST_NODE_PORT);
    Path file = Files.createDirectories(folder).resolve("cluster.yaml");
    local.write(file);
    KeyMaker.issueMissing(local);
    Files.writeString(
        file,
        SITE_ID
            .matcher(Files.readString(file))
            .replaceAll(it -> "$0\n$1  region: r" + Integer.parseInt(it.group(2)) % regions));
    List<Runnable> meetings = new ArrayList<>();
    for (int i = 0; i < sites.size(); i++) {
      meetings.add(sites.get(i).join(file, local.sites().get(i).id(), byteScale));
    }
    meetings.forEach(Runnable::run);
  }

  /** Returns the seconds until the last site holds the whole show. */
  private static double warm(List<ColdSite> sites) throws InterruptedException {
    long startNs = System.nanoTime();
    List<CompletableFuture<Optional<Answer.Failed>>> jobs =
        sites.stream().map(ColdSite::warm).toList();
    while (!jobs.stream().allMatch(CompletableFuture::isDone)) {
      long ms = (System.nanoTime() - startNs) / 1_000_000;
      sites.forEach(site -> site.bookLink(ms));
      Thread.sleep(TICK);
    }
    jobs.forEach(
        job ->
            job.join()
                .ifPresent(
                    failed -> {
                      throw new IllegalStateException(failed.cause());
                    }));
    return (double) (System.nanoTime() - startNs) / 1e9;
  }

  private static String store(Path shows) {
    return """
        keepalive_requests 1000000;
        server { listen 127.0.0.1:%d backlog=4096; root %s; sendfile on; log_not_found off; }
        """
        .formatted(STORE_PORT, shows.getParent());
  }

  /** It stands for an origin: it answers pings, and passes the rest to the store. */
  private static String origin() {
    return """
        keepalive_requests 1000000;
        server {
          listen 127.0.0.1:%d backlog=4096;
          location = /shows/ping { return 204; }
          location / { proxy_pass http://127.0.0.1:%d; proxy_buffering off; }
        }
        """
        .formatted(ORIGIN_PORT, STORE_PORT);
  }

  private String cache(Tier tier, int port) throws IOException {
    return LocalNginx.cacheConfiguration(port, STORE_PORT, LocalBucket.PATH + "/")
        .replace("lock on", tier == Tier.CACHE ? "lock on" : "lock off");
  }

  private static URI url(int port) {
    return URI.create("http://127.0.0.1:" + port);
  }
}
