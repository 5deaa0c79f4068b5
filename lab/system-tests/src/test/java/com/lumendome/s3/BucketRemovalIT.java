package com.lumendome.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.config.StoreSpec.Bucket;
import com.lumendome.keys.Keys;
import com.lumendome.media.Digest;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.s3.OddGateway.S3Refusal;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An origin deletes a show from a bucket that keeps no versions. */
class BucketRemovalIT {
  private static final S3Refusal DENIED = new S3Refusal(403, "AccessDenied", Map.of());

  @TempDir static Path folder;
  private static Minio minio;
  private static OddGateway gateway;
  private final String show = UUID.randomUUID().toString();

  @BeforeAll
  static void start() throws IOException {
    minio = new Minio(folder);
    gateway = new OddGateway(minio);
  }

  @AfterAll
  static void stop() {
    if (gateway != null) {
      gateway.close();
      minio.close();
    }
  }

  @BeforeEach
  void store() throws IOException {
    gateway.manner = _ -> null;
    for (String file : Set.of("0/0.pack", "manifest", "published")) {
      minio.storage.write(show + "/" + file, new byte[1]);
    }
  }

  @Test
  void itLeavesThePrefixOfALaterPublicationAlone() throws IOException {
    minio.storage.write(show + ".7/0/0.pack", new byte[1]);
    remove();
    assertThat(minio.storage.tags(show)).containsOnlyKeys(show + ".7/0/0.pack");
  }

  @Test
  void itSitsOutThrottling() throws IOException {
    AtomicInteger refusals = new AtomicInteger(5);
    gateway.manner =
        request ->
            OddGateway.deletesAPack(request) && refusals.getAndDecrement() > 0
                ? new S3Refusal(503, "SlowDown", Map.of())
                : null;
    remove();
    assertThat(minio.count(show)).isZero();
  }

  @Test
  void whatAFailureLeavesStillHasTheDateThatNamesIt() throws IOException {
    gateway.manner = request -> OddGateway.deletesAPack(request) ? DENIED : null;
    assertThatThrownBy(this::remove).hasMessageContaining("AccessDenied");
    assertThat(minio.storage.tags(show)).containsOnlyKeys(show + "/0/0.pack", show + "/published");
  }

  @Test
  void aKeyThatMayNotNameVersionsDeletesTheShow() throws IOException {
    gateway.manner =
        request -> request.startsWith("DELETE") && request.contains("versionId") ? DENIED : null;
    remove();
    assertThat(minio.count(show)).isZero();
  }

  @Test
  void aBucketOfManyShowsIsListedWholeAgainAndAgain() throws IOException {
    List<String> ids =
        IntStream.rangeClosed(0, S3Storage.PAGE)
            .mapToObj(n -> Digest.of(ByteBuffer.allocate(4).putInt(n).array()).toString())
            .toList();
    SideBySide.map(ids, 16, id -> minio.storage.put(id + "/manifest", new byte[1]));

    for (int time = 0; time < 2; time++) {
      assertThat(StoredCopy.among(minio.storage.names("")))
          .containsExactlyInAnyOrderElementsOf(ids);
    }
  }

  /** As under SSE-KMS. */
  @Test
  void aFileIsRecognizedThoughItsTagIsNotItsMd5() throws IOException {
    assertThat(minio.storage.holds(show + "/manifest", "opaque", new byte[1])).isTrue();
    assertThat(minio.storage.holds(show + "/manifest", "opaque", new byte[2])).isFalse();
  }

  private void remove() throws IOException {
    URI endpoint = URI.create("http://127.0.0.1:" + gateway.port());
    try (S3Storage origin =
        S3Storage.quick(
            new Bucket(endpoint, "us-east-1", "lumen", "shows/", false),
            new Keys(folder.resolve("keys")))) {
      origin.remove(show, _ -> true);
    }
  }
}
