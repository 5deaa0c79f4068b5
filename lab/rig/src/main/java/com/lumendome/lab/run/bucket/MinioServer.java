package com.lumendome.lab.run.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.Address;
import com.lumendome.config.StoreSpec.Bucket;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.keys.Keys;
import com.lumendome.s3.S3Clients;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/**
 * A MinIO with one bucket.
 *
 * @param keys hold its administrator's key, which is also the origins'
 */
public record MinioServer(Bucket bucket, Path folder, Keys keys) {
  private static final int METRICS_TIMEOUT_MS = 30_000;

  public static Bucket bucketAt(Address address) {
    return new Bucket(URI.create("http://" + address), "us-east-1", "shows", "", false);
  }

  public static void makeKey(Path keysFolder) throws IOException {
    String json =
        "{\"access_key_id\": \"lumen\", \"secret_access_key\": \"%s\"}"
            .formatted(UUID.randomUUID());
    AtomicFiles.writePrivate(keysFolder.resolve("origin/s3.json"), json.getBytes(UTF_8));
  }

  public List<String> command(Address listen) {
    Keys.StoreKey key = keys.storeKey();
    return List.of(
        "env",
        "HOME=" + folder,
        "MINIO_ROOT_USER=" + key.id(),
        "MINIO_ROOT_PASSWORD=" + key.secret(),
        "MINIO_UPDATE=off",
        "MINIO_BROWSER=off",
        "MINIO_SCANNER_SPEED=slowest",
        "MINIO_PROMETHEUS_AUTH_TYPE=public",
        "minio",
        "server",
        "--quiet",
        "--address",
        listen.toString(),
        folder.resolve("objects").toString());
  }

  /** Starts it on this machine's own network, with its log in its folder. */
  public Process start(Address listen) throws IOException {
    return new ProcessBuilder(command(listen))
        .redirectErrorStream(true)
        .redirectOutput(Files.createDirectories(folder).resolve("log").toFile())
        .start();
  }

  /** Waits half a minute for the server. Anybody may read the bucket's objects. */
  public void createBucket() throws IOException {
    try (S3Client s3 = S3Clients.of(bucket, keys, /* patient= */ true)) {
      s3.createBucket(request -> request.bucket(bucket.name()));
      allowAnybody("s3:GetObject");
    } catch (SdkException e) {
      throw new IOException("MinIO made no bucket; is 'minio' on the PATH? " + e.getMessage(), e);
    }
  }

  public void allowAnybody(String action) {
    String policy =
        """
      {"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": {"AWS": ["*"]},
        "Action": ["%s"], "Resource": ["arn:aws:s3:::%2$s", "arn:aws:s3:::%2$s/*"]}]}"""
            .formatted(action, bucket.name());
    try (S3Client s3 = S3Clients.of(bucket, keys, /* patient= */ true)) {
      s3.putBucketPolicy(request -> request.bucket(bucket.name()).policy(policy));
    }
  }

  /** Replaces its empty bucket with a link to that of a server which has stopped. */
  public void serveObjectsOf(MinioServer other) throws IOException {
    Files.delete(folderOf(""));
    Files.createSymbolicLink(folderOf(""), other.folderOf(""));
  }

  /** Where MinIO keeps the objects whose keys begin with this prefix and a slash. */
  Path folderOf(String prefix) {
    return folder.resolve("objects").resolve(bucket.name()).resolve(bucket.prefix() + prefix);
  }

  /** All that the server of this URL has sent, by its own count. */
  public static long sentBytes(URI url) throws IOException {
    URLConnection metrics =
        url.resolve("/minio/metrics/v3/api/requests").toURL().openConnection(Proxy.NO_PROXY);
    metrics.setConnectTimeout(METRICS_TIMEOUT_MS);
    metrics.setReadTimeout(METRICS_TIMEOUT_MS);
    try (InputStream text = metrics.getInputStream()) {
      return new String(text.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith("minio_api_requests_traffic_sent_bytes"))
          .mapToLong(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .sum();
    }
  }
}
