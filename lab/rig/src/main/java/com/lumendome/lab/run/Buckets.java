package com.lumendome.lab.run;

import static com.lumendome.lab.scenario.Scenario.Backend.BUCKET_CACHE;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.StoreSpec;
import com.lumendome.keys.Keys;
import com.lumendome.lab.run.bucket.BucketFiller;
import com.lumendome.lab.run.bucket.MinioServer;
import com.lumendome.lab.run.net.NodeLocation;
import com.lumendome.lab.run.net.RunNetwork;
import com.lumendome.lab.run.os.Children;
import com.lumendome.lab.run.os.LocalNginx;
import com.lumendome.lab.run.os.Tool;
import com.lumendome.lab.run.shows.SegmentPool;
import com.lumendome.lab.run.shows.ShowCache;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.Digest;
import com.lumendome.origin.storage.ShowFolder;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** A scenario's {@code bucket_servers}. Each holds every show; origins use the first. */
record Buckets(
    Scenario scenario,
    RunFolder folder,
    ClusterFile cluster,
    RunNetwork network,
    Children children,
    Alarm alarm) {
  static StoreSpec settings(Scenario scenario, Function<String, NodeLocation> places) {
    List<StoreSpec.Bucket> buckets =
        scenario.backend().buckets().stream()
            .map(id -> MinioServer.bucketAt(places.apply(id).cluster()))
            .toList();
    List<URI> urls =
        scenario.backend().bucketCache()
            ? List.of(URI.create("http://" + places.apply(BUCKET_CACHE).cluster()))
            : buckets.stream().map(Buckets::url).toList();
    return new StoreSpec(
        scenario.backend().bucketPrivate() ? List.of() : urls, buckets.stream().findFirst());
  }

  private static URI url(StoreSpec.Bucket bucket) {
    return bucket.endpoint().resolve("/" + bucket.name());
  }

  /** Returns once these servers hold the shows. */
  Map<String, NodeProcess> start(List<String> ids, ShowCache shows, RunListener listener)
      throws IOException {
    Map<String, NodeProcess> started = new LinkedHashMap<>();
    for (String id : ids) {
      if (id.equals(BUCKET_CACHE)) {
        started.put(id, startCache());
        continue;
      }
      MinioServer filled = filled(id, shows, listener);
      MinioServer server = server(id, folder.data(id));
      started.put(id, start(id, server));
      server.serveObjectsOf(filled);
    }
    return started;
  }

  /** A bucket of long shows takes a minute to fill, so it is cached as they are. */
  private MinioServer filled(String id, ShowCache shows, RunListener listener) throws IOException {
    List<ShowFolder> published = new ArrayList<>();
    List<Digest> ids = new ArrayList<>();
    for (Scenario.Show show : scenario.shows()) {
      published.add(new ShowFolder(shows.get(scenario, show, listener::step)));
      ids.add(published.getLast().readManifest().id());
    }
    return server(
        id,
        shows.obtain(
            Digest.of(ids) + "-" + SegmentPool.diskBytes(scenario),
            draft -> {
              listener.step("Filling a bucket");
              MinioServer server = server(id, draft);
              NodeProcess process = start(id, server);
              new BucketFiller(server).fill(published);
              process.stop();
            }));
  }

  private NodeProcess startCache() throws IOException {
    String http =
        LocalNginx.cacheConfiguration(
            network.place(BUCKET_CACHE).clusterListen().toString(),
            url(
                MinioServer.bucketAt(
                    network.place(scenario.backend().buckets().getFirst()).cluster())));
    // Workers would outlive a master that is killed.
    List<String> command =
        Tool.concat(
            LocalNginx.command(folder.data(BUCKET_CACHE), http),
            List.of("-g", "master_process off;"));
    NodeProcess process =
        new NodeProcess(BUCKET_CACHE, command, folder, network, null, children, alarm::raise);
    process.start();
    return process;
  }

  private MinioServer server(String id, Path home) {
    return new MinioServer(
        MinioServer.bucketAt(network.place(id).cluster()),
        home,
        new Keys(cluster.settings().keys()));
  }

  private NodeProcess start(String id, MinioServer server) throws IOException {
    List<String> command = server.command(network.place(id).clusterListen());
    NodeProcess process =
        new NodeProcess(id, command, folder, network, null, children, alarm::raise);
    process.start();
    server.createBucket();
    return process;
  }
}
