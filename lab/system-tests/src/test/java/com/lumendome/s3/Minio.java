package com.lumendome.s3;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.config.Address;
import com.lumendome.config.StoreSpec.Bucket;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.lab.run.bucket.MinioServer;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import software.amazon.awssdk.services.s3.S3Client;

/** A real S3 server on loopback, with one bucket whose objects anybody may read. */
public final class Minio implements AutoCloseable {
  private static final String USER = "lumen-test";
  private static final String PASSWORD = "only-for-this-test";

  public final Bucket bucket;
  public final S3Storage storage;
  private final MinioServer server;
  private final Process process;
  private final Keys keys;

  /** Skips the test if the server is not installed. */
  public Minio(Path folder) throws IOException {
    assumeTrue(isInstalled("minio"), "minio is not on the PATH; .ci/run installs it");
    Address address = Address.loopback(LocalCluster.freePorts(1));
    bucket = new Bucket(URI.create("http://" + address), "us-east-1", "lumen", "shows/", false);
    keys = new Keys(folder.resolve("keys"));
    giveKeyTo(keys.folder());
    server = new MinioServer(bucket, folder, keys);
    process = server.start(address);
    try {
      server.createBucket();
    } catch (IOException e) {
      process.destroyForcibly();
      throw e;
    }
    storage = S3Storage.quick(bucket, keys);
  }

  public static boolean isInstalled(String program) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, program)));
  }

  public static void giveKeyTo(Path keysFolder) throws IOException {
    String json =
        "{\"access_key_id\": \"%s\", \"secret_access_key\": \"%s\"}".formatted(USER, PASSWORD);
    AtomicFiles.writePrivate(
        keysFolder.resolve("origin/s3.json"), json.getBytes(StandardCharsets.UTF_8));
  }

  /** The cluster file's line. */
  public String setting() {
    return "s3: {endpoint: '%s', region: us-east-1, bucket: lumen, prefix: shows}\n"
        .formatted(bucket.endpoint());
  }

  /** Lets unsigned requests list, write and delete too. */
  void openToAll() {
    server.allowAnybody("s3:*");
  }

  public void keepVersions() {
    try (S3Client s3 = S3Clients.of(bucket, keys, false)) {
      s3.putBucketVersioning(
          r -> r.bucket(bucket.name()).versioningConfiguration(c -> c.status("Enabled")));
    }
  }

  /** How many versions and delete markers have a path that begins so. */
  public int versions(String pathStart) throws IOException {
    return storage.versions(pathStart).size();
  }

  /** How many files have a path that begins so. */
  public int count(String pathStart) throws IOException {
    return storage.tags(pathStart).size();
  }

  @Override
  public void close() {
    storage.close();
    process.destroyForcibly().onExit().join();
  }
}
