package com.lumendome.bench.nginx;

import com.lumendome.config.Address;
import com.lumendome.keys.Keys;
import com.lumendome.lab.run.bucket.BucketFiller;
import com.lumendome.lab.run.bucket.MinioServer;
import com.lumendome.origin.storage.ShowFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A MinIO in the benchmark's own network, whose one bucket is open to all and holds the shows. */
public final class LocalBucket implements AutoCloseable {
  static final String PATH = "/shows";

  private final MinioServer server;
  private final Process process;

  public LocalBucket(Path folder, int port) throws IOException {
    Address address = Address.loopback(port);
    server =
        new MinioServer(MinioServer.bucketAt(address), folder, new Keys(folder.resolve("keys")));
    MinioServer.makeKey(server.keys().folder());
    process = server.start(address);
  }

  public void fill(Path show) throws IOException {
    server.createBucket();
    server.allowAnybody("s3:*");
    new BucketFiller(server).fill(List.of(new ShowFolder(show)));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
