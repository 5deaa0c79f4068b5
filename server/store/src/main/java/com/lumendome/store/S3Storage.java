package com.lumendome.store;

import com.lumendome.media.Digest;
import com.lumendome.node.config.StoreSpec.Bucket;
import com.lumendome.node.keys.Keys;
import com.lumendome.origin.ShowStorage;
import com.lumendome.origin.UnpublishMarks;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Shows in a bucket, laid out as in a folder. Any thread may use it. */
public final class S3Storage implements ShowStorage, AutoCloseable {
  /** A request costs a round trip, so most packs take one. */
  private static final int PIECE_BYTES = 2 << 20;

  private static final int SPANS_AT_ONCE = 16;

  /** The most that S3 takes. */
  private static final int DELETE_BATCH = 1_000;

  private final Bucket bucket;
  private final S3Client s3;

  public S3Storage(Bucket bucket, Keys keys) {
    this.bucket = bucket;
    s3 = S3Clients.of(bucket, keys);
  }

  @Override
  public List<String> names(String folder) throws IOException {
    String prefix = key(folder.isEmpty() ? "" : folder + "/");
    return call(
        () -> {
          List<String> names = new ArrayList<>();
          s3.listObjectsV2Paginator(r -> r.bucket(bucket.name()).prefix(prefix).delimiter("/"))
              .forEach(
                  page -> {
                    page.contents().forEach(file -> names.add(file.key()));
                    page.commonPrefixes().forEach(sub -> names.add(sub.prefix()));
                  });
          return names.stream()
              .map(key -> key.substring(prefix.length()).replace("/", ""))
              .toList();
        });
  }

  @Override
  public long size(String path) throws IOException {
    return find(path, () -> s3.headObject(r -> r.bucket(bucket.name()).key(key(path))))
        .contentLength();
  }

  @Override
  public byte[] read(String path) throws IOException {
    return find(path, () -> s3.getObjectAsBytes(r -> r.bucket(bucket.name()).key(key(path))))
        .asByteArrayUnsafe();
  }

  @Override
  public void read(List<Span> spans, ByteBuffer out) throws IOException {
    try {
      spans.stream()
          .filter(span -> span.length() > 0)
          .gather(Gatherers.mapConcurrent(SPANS_AT_ONCE, this::readUnchecked))
          .forEach(out::put);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  @Override
  public int pieceBytes() {
    return PIECE_BYTES;
  }

  /** The store refuses bytes that were damaged on the way. */
  @Override
  public void write(String path, byte[] bytes) throws IOException {
    String md5 = Base64.getEncoder().encodeToString(md5(bytes));
    call(
        () ->
            s3.putObject(
                r -> r.bucket(bucket.name()).key(key(path)).contentMD5(md5),
                RequestBody.fromBytes(bytes)));
  }

  @Override
  public void withdraw(Digest show) throws IOException {
    for (String file : List.of("manifest", UnpublishMarks.SEEN_FILE)) {
      call(() -> s3.deleteObject(r -> r.bucket(bucket.name()).key(key(show + "/" + file))));
    }
  }

  /** Stops if somebody begins to publish the show again, which writes that one file first. */
  @Override
  public void erase(Digest show) throws IOException {
    String newCopy = show + "/" + UnpublishMarks.SEEN_FILE;
    List<String> paths = List.copyOf(tags(show + "/").keySet());
    for (List<String> batch : paths.stream().gather(Gatherers.windowFixed(DELETE_BATCH)).toList()) {
      if (tags(newCopy).containsKey(newCopy)) {
        return;
      }
      List<ObjectIdentifier> keys =
          batch.stream().map(path -> ObjectIdentifier.builder().key(key(path)).build()).toList();
      DeleteObjectsResponse answer =
          call(
              () ->
                  s3.deleteObjects(
                      r -> r.bucket(bucket.name()).delete(d -> d.objects(keys).quiet(true))));
      if (!answer.errors().isEmpty()) {
        throw new IOException(this + ": " + answer.errors().getFirst().message());
      }
    }
  }

  /** The ETag of every file whose path begins so. As a rule it is the MD5, in hex. */
  Map<String, String> tags(String pathStart) throws IOException {
    return call(
        () -> {
          Map<String, String> tags = new HashMap<>();
          for (S3Object file :
              s3.listObjectsV2Paginator(r -> r.bucket(bucket.name()).prefix(key(pathStart)))
                  .contents()) {
            tags.put(file.key().substring(bucket.prefix().length()), file.eTag().replace("\"", ""));
          }
          return tags;
        });
  }

  static byte[] md5(byte[] bytes) {
    try {
      return MessageDigest.getInstance("MD5").digest(bytes);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java runtime has MD5", e);
    }
  }

  @Override
  public void close() {
    s3.close();
  }

  @Override
  public String toString() {
    return bucket.endpoint() + "/" + bucket.name() + "/" + bucket.prefix();
  }

  private byte[] readUnchecked(Span span) {
    String range = "bytes=" + span.offset() + "-" + (span.offset() + span.length() - 1);
    try {
      byte[] bytes =
          find(
                  span.path(),
                  () ->
                      s3.getObjectAsBytes(
                          r -> r.bucket(bucket.name()).key(key(span.path())).range(range)))
              .asByteArrayUnsafe();
      if (bytes.length != span.length()) {
        throw new EOFException(span.path() + " is too short");
      }
      return bytes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * A missing bucket or a sick gateway says 404 too, so a file is gone only if a listing agrees.
   */
  private <T> T find(String path, Supplier<T> request) throws IOException {
    try {
      return call(request);
    } catch (IOException e) {
      if (e.getCause() instanceof S3Exception refusal
          && refusal.statusCode() == 404
          && !tags(path).containsKey(path)) {
        throw new NoSuchFileException(path);
      }
      throw e;
    }
  }

  private <T> T call(Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (SdkException e) {
      throw new IOException(this + ": " + e.rawMessage(), e);
    }
  }

  private String key(String path) {
    return bucket.prefix() + path;
  }
}
