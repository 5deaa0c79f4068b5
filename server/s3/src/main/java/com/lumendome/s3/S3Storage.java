package com.lumendome.s3;

import com.lumendome.config.StoreSpec.Bucket;
import com.lumendome.keys.Keys;
import com.lumendome.origin.storage.ShowStorage;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.transport.http.ByteRange;
import com.lumendome.transport.http.HttpError;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Shows in a bucket, laid out as in a folder. Any thread may use it. */
public final class S3Storage implements ShowStorage, AutoCloseable {
  /** S3 gives a prefix 5,500 reads a second. At 100 ms each, these are 5,120. */
  private static final int READS_AT_ONCE = 512;

  private static final int RUNS_AT_ONCE = 16;

  /** So many names fill a page of a listing. */
  static final int PAGE = 1_000;

  private static final List<String> FIRST_DIGITS = List.of("0123456789abcdef".split("", 16));

  /** An ETag is not the MD5 under SSE-KMS or after a multipart copy, so each file says its own. */
  private static final String MD5_METADATA = "lumen-md5";

  /** One stored version of a file. The version is null for whichever is the current one. */
  record Stored(String path, @Nullable String version) {
    /** A bucket that keeps no versions lists each file with the version "null". */
    boolean isVersion() {
      return version != null && !version.equals("null");
    }
  }

  private final Bucket bucket;
  private final SdkHttpClient http;
  private final S3Client s3;
  private final SignedGets gets;

  /** Pages come one after another, so the top is then listed by the ids' first digits at once. */
  private volatile boolean manyShows;

  private S3Storage(Bucket bucket, Keys keys, boolean patient) {
    this.bucket = bucket;
    S3ClientBuilder client = S3Clients.builder(bucket, keys, patient);
    http = S3Clients.http().build();
    s3 = client.httpClient(http).build();
    gets = new SignedGets(bucket, keys, http);
  }

  /** For an origin: a call fails within a second if the store refuses it. */
  public static S3Storage quick(Bucket bucket, Keys keys) {
    return new S3Storage(bucket, keys, false);
  }

  /** For an upload: a call is tried for half a minute. */
  public static S3Storage patient(Bucket bucket, Keys keys) {
    return new S3Storage(bucket, keys, true);
  }

  @Override
  public String name() {
    return "the bucket " + bucket.endpoint() + "/" + bucket.name() + "/" + bucket.prefix();
  }

  @Override
  public int readsAtOnce() {
    return READS_AT_ONCE;
  }

  @Override
  public boolean isBucket() {
    return true;
  }

  @Override
  public List<String> names(String folder) throws IOException {
    if (!folder.isEmpty()) {
      return names(folder + "/", "");
    }
    List<String> names =
        SideBySide.map(
                manyShows ? FIRST_DIGITS : List.of(""),
                FIRST_DIGITS.size(),
                start -> names("", start))
            .stream()
            .flatMap(List::stream)
            .toList();
    manyShows = names.size() > PAGE;
    return names;
  }

  @Override
  public List<String> foldersOf(String id) throws IOException {
    return StoredCopy.among(names("", id));
  }

  /** To list them all is slow, and {@code publish} sends the manifest last. */
  @Override
  public OptionalInt shortSegment(String folder, int from, int count, int topLevel) {
    return OptionalInt.empty();
  }

  @Override
  public boolean hasShortBase(String folder, int segment) {
    return false;
  }

  @Override
  public String stamp(String folder) {
    return "";
  }

  private List<String> names(String folder, String start) throws IOException {
    return call(
        () -> {
          List<String> names = new ArrayList<>();
          s3.listObjectsV2Paginator(
                  r -> r.bucket(bucket.name()).prefix(key(folder + start)).delimiter("/"))
              .forEach(
                  page -> {
                    page.contents().forEach(file -> names.add(file.key()));
                    page.commonPrefixes().forEach(sub -> names.add(sub.prefix()));
                  });
          return names.stream()
              .map(key -> key.substring(key(folder).length()).replace("/", ""))
              .toList();
        });
  }

  @Override
  public OpenRange open(String path, String rangeHeader) throws IOException {
    ObjectBody body = get(path, rangeHeader);
    return new OpenRange(body.range, body);
  }

  /** One GET, whose answer gives the file's size too. */
  private ObjectBody get(String path, String rangeHeader) throws IOException {
    ResponseInputStream<GetObjectResponse> body =
        find(
            path,
            () -> gets.get(key(path), rangeHeader).orElseGet(() -> getBySdk(path, rangeHeader)));
    try {
      String part = body.response().contentRange();
      long size =
          part == null
              ? body.response().contentLength()
              : Long.parseLong(part.substring(part.indexOf('/') + 1));
      ByteRange range = ByteRange.of(rangeHeader, size);
      ObjectBody bytes = new ObjectBody(body, range);
      // HTTP lets a server answer a range with the whole file.
      bytes.skipNBytes(part == null ? range.start() : 0);
      return bytes;
    } catch (IOException | RuntimeException e) {
      body.abort();
      throw e;
    }
  }

  private ResponseInputStream<GetObjectResponse> getBySdk(String path, String rangeHeader) {
    return s3.getObject(
        r ->
            r.bucket(bucket.name())
                .key(key(path))
                .range(rangeHeader.isEmpty() ? null : rangeHeader));
  }

  /** Unlike a stream, this is tried again if the body is cut short. */
  @Override
  public byte[] read(String path) throws IOException {
    return find(path, () -> s3.getObjectAsBytes(r -> r.bucket(bucket.name()).key(key(path))))
        .asByteArrayUnsafe();
  }

  @Override
  public void read(List<Span> spans, ByteBuffer out) throws IOException {
    SideBySide.map(SpanRun.of(spans), RUNS_AT_ONCE, this::read).forEach(out::put);
  }

  /** The store refuses bytes that were damaged on the way. */
  @Override
  public void write(String path, byte[] bytes) throws IOException {
    put(path, bytes);
  }

  /** Within the store, so that no byte travels. */
  @Override
  public void copy(String from, String to) throws IOException {
    find(
        from,
        () ->
            s3.copyObject(
                r ->
                    r.sourceBucket(bucket.name())
                        .sourceKey(key(from))
                        .destinationBucket(bucket.name())
                        .destinationKey(key(to))));
  }

  /** The version is null unless the bucket keeps them. */
  Stored put(String path, byte[] bytes) throws IOException {
    byte[] md5 = md5(bytes);
    return new Stored(
        path,
        call(() ->
                s3.putObject(
                    r ->
                        r.bucket(bucket.name())
                            .key(key(path))
                            .contentMD5(Base64.getEncoder().encodeToString(md5))
                            .metadata(Map.of(MD5_METADATA, HexFormat.of().formatHex(md5))),
                    RequestBody.fromBytes(bytes)))
            .versionId());
  }

  /** Whether the file, which a listing gave with this ETag, has these bytes. */
  boolean holds(String path, String tag, byte[] bytes) throws IOException {
    String md5 = HexFormat.of().formatHex(md5(bytes));
    return md5.equals(tag) || md5.equals(head(path).metadata().get(MD5_METADATA));
  }

  /** The file's current version. */
  Stored current(String path) throws IOException {
    return new Stored(path, head(path).versionId());
  }

  private HeadObjectResponse head(String path) throws IOException {
    return find(path, () -> s3.headObject(r -> r.bucket(bucket.name()).key(key(path))));
  }

  @Override
  public Optional<Path> remove(String folder, Withdrawn withdrawn) throws IOException {
    if (withdrawn.test(folder)) {
      new BucketRemoval(this, folder).run();
    }
    return Optional.empty();
  }

  /** Every version of the files whose path begins so, and the markers of deleted ones. */
  List<Stored> versions(String pathStart) throws IOException {
    return call(
        () -> {
          List<Stored> all = new ArrayList<>();
          for (ListObjectVersionsResponse page :
              s3.listObjectVersionsPaginator(r -> r.bucket(bucket.name()).prefix(key(pathStart)))) {
            page.versions().forEach(v -> all.add(new Stored(path(v.key()), v.versionId())));
            page.deleteMarkers().forEach(v -> all.add(new Stored(path(v.key()), v.versionId())));
          }
          return all;
        });
  }

  /**
   * One request for one file. Stores disagree on which checksum a batch needs, and some take none.
   */
  void delete(Stored file) throws IOException {
    try {
      call(
          () ->
              s3.deleteObject(
                  r ->
                      r.bucket(bucket.name())
                          .key(key(file.path()))
                          .versionId(file.version())
                          .overrideConfiguration(c -> c.addPlugin(S3Clients.SIT_OUT_THROTTLING))));
    } catch (IOException e) {
      // A gateway that knows no DELETE says 404 too.
      if (status(e) != 404 || isListed(file)) {
        throw status(e) == 403 && file.isVersion() ? forVersions(e) : e;
      }
    }
  }

  private boolean isListed(Stored file) throws IOException {
    return file.version() == null
        ? tags(file.path()).containsKey(file.path())
        : versions(file.path()).contains(file);
  }

  static IOException forVersions(IOException refusal) {
    return new IOException(
        "the bucket keeps versions, and the key must be able to list and delete them: "
            + refusal.getMessage(),
        refusal);
  }

  static boolean isRefusal(IOException failure) {
    return List.of(400, 403, 404, 405, 501).contains(status(failure));
  }

  /** The status with which the store refused a call, or 0. */
  static int status(IOException failure) {
    return failure.getCause() instanceof S3Exception refusal ? refusal.statusCode() : 0;
  }

  /** The ETag of every file whose path begins so. */
  Map<String, String> tags(String pathStart) throws IOException {
    return call(
        () -> {
          Map<String, String> tags = new HashMap<>();
          for (S3Object file :
              s3.listObjectsV2Paginator(r -> r.bucket(bucket.name()).prefix(key(pathStart)))
                  .contents()) {
            tags.put(path(file.key()), file.eTag().replace("\"", ""));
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
    http.close();
  }

  private byte[] read(SpanRun run) throws IOException {
    try (ObjectBody body = get(run.path(), run.range())) {
      return run.cutFrom(body);
    } catch (HttpError outside) {
      throw new EOFException(run.path() + " is too short");
    }
  }

  /**
   * A missing bucket or a sick gateway says 404 too, so a file is gone only if a listing agrees.
   */
  private <T> T find(String path, Supplier<T> request) throws IOException {
    try {
      return call(request);
    } catch (IOException e) {
      if (status(e) == 416) {
        throw new HttpError(416, "the range is outside the file");
      }
      if (status(e) == 404 && !isListed(new Stored(path, null))) {
        throw new NoSuchFileException(path);
      }
      throw e;
    }
  }

  private <T> T call(Supplier<T> request) throws IOException {
    try {
      return request.get();
    } catch (S3Exception e) {
      throw new IOException(explain(e), e);
    } catch (SdkException e) {
      throw new IOException(bucket.endpoint() + ": " + e.rawMessage(), e);
    }
  }

  private String key(String path) {
    return bucket.prefix() + path;
  }

  private String path(String key) {
    return key.substring(bucket.prefix().length());
  }

  /** A redirect is not followed, since requests are signed for one host and region. */
  private String explain(S3Exception refusal) {
    AwsErrorDetails details = refusal.awsErrorDetails();
    SdkHttpResponse answer = details.sdkHttpResponse();
    StringBuilder text = new StringBuilder(bucket.endpoint() + " answers " + refusal.statusCode());
    Stream.of(details.errorCode(), details.errorMessage())
        .filter(Objects::nonNull)
        .forEach(part -> text.append(", ").append(part));
    answer
        .firstMatchingHeader("location")
        .ifPresent(to -> text.append("; it points to ").append(to));
    Optional<String> region =
        answer
            .firstMatchingHeader("x-amz-bucket-region")
            .filter(its -> !its.equals(bucket.region()));
    region.ifPresent(its -> text.append("; the bucket's region is ").append(its));
    if (region.isPresent()
        || refusal.statusCode() / 100 == 3
        || text.toString().matches("(?is).*(virtual.host|path.style).*")) {
      text.append("; check the endpoint, region and addressing under 's3'");
    }
    return text.toString();
  }
}
