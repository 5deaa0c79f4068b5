package com.lumendome.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.Digest;
import com.lumendome.node.config.StoreSpec.Bucket;
import com.lumendome.node.keys.Keys;
import com.lumendome.store.OddGateway.S3Refusal;
import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;

/**
 * An origin deletes a show from a bucket that keeps no versions, while a publisher wants it back.
 */
class BucketRemovalIT {
  private static final long SERIAL = 7;

  @TempDir static Path folder;
  private static Minio minio;
  private static OddGateway gateway;
  private Digest show;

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
  void store(TestInfo test) throws IOException {
    show = Digest.of(test.getDisplayName().getBytes(StandardCharsets.UTF_8));
    minio.storage.write(show + "/0/0.pack", new byte[1]);
  }

  @Test
  void aPublisherDoesNotOutwaitAnOriginThatIsHeldUp() throws Exception {
    CountDownLatch deleting = new CountDownLatch(1);
    CountDownLatch goOn = new CountDownLatch(1);
    gateway.manner =
        request -> {
          if (request.startsWith("DELETE") && request.contains(".pack")) {
            deleting.countDown();
            goOn.await();
          }
          return null;
        };
    try (S3Storage origin = origin()) {
      FutureTask<?> removal = new FutureTask<>(() -> origin.remove(show, SERIAL, "origin1"));
      Thread.startVirtualThread(removal);
      deleting.await();
      assertThatThrownBy(this::claim).hasMessageContaining("origin1 may still be deleting");
      goOn.countDown();
      removal.get();
    }
    claim();
  }

  @Test
  void aDeleteThatGotNoAnswerHoldsPublishersOffThoughItsOriginRestarts() throws IOException {
    gateway.manner =
        request ->
            request.startsWith("DELETE") && request.contains(".pack")
                ? new S3Refusal(504, "GatewayTimeout", Map.of())
                : null;
    try (S3Storage origin = origin()) {
      assertThatThrownBy(() -> origin.remove(show, SERIAL, "origin1")).hasMessageContaining("504");
      gateway.manner = _ -> null;
      origin.remove(show, SERIAL, "origin1");
      origin.tidy("origin1");
    }
    try (S3Storage other = origin();
        S3Storage restarted = origin()) {
      other.tidy("origin2");
      assertThatThrownBy(this::claim).hasMessageContaining("origin1 may still be deleting");
      restarted.tidy("origin1");
      assertThatThrownBy(this::claim).hasMessageContaining("origin1 may still be deleting");

      AtomicLong nowNs = new AtomicLong();
      RemovalFlags others = new RemovalFlags(other, nowNs::get);
      RemovalFlags own = new RemovalFlags(restarted, nowNs::get);
      others.tidy("origin2");
      own.tidy("origin1");
      nowNs.set(RemovalFlags.REQUEST_LIFE.toNanos());
      others.tidy("origin2");
      assertThatThrownBy(this::claim).hasMessageContaining("origin1 may still be deleting");
      own.tidy("origin1");
    }
    claim();
  }

  @Test
  @KnownBug(journal = "full-bucket-takes-no-flag", failsWith = "the new copy's file")
  void anOriginThatIsHeldUpInAFullBucketSparesANewCopy() throws Exception {
    CountDownLatch deleting = new CountDownLatch(1);
    CountDownLatch goOn = new CountDownLatch(1);
    gateway.manner =
        request -> {
          if (request.startsWith("DELETE") && request.contains(".pack")) {
            deleting.countDown();
            goOn.await();
          }
          return request.startsWith("PUT") ? new S3Refusal(507, "StorageFull", Map.of()) : null;
        };
    try (S3Storage origin = origin()) {
      FutureTask<?> removal = new FutureTask<>(() -> origin.remove(show, SERIAL, "origin1"));
      Thread.startVirtualThread(removal);
      deleting.await();
      try {
        // The publisher finds room, which somebody has made meanwhile.
        claim();
        minio.storage.write(show + "/0/0.pack", new byte[1]);
      } finally {
        goOn.countDown();
      }
      removal.get();
    }
    assertThat(minio.storage.filesOf(show)).as("the new copy's file").contains(show + "/0/0.pack");
  }

  @Test
  void aKeyThatMayNotNameVersionsDeletesTheShow() throws IOException {
    gateway.manner =
        request ->
            request.startsWith("DELETE") && request.contains("versionId")
                ? new S3Refusal(403, "AccessDenied", Map.of())
                : null;
    try (S3Storage origin = origin()) {
      origin.remove(show, SERIAL, "origin1");
    }
    assertThat(minio.count(show.toString())).isZero();
  }

  private void claim() throws IOException {
    new BucketClaim(minio.storage, show).make(SERIAL, Duration.ZERO);
  }

  private static S3Storage origin() {
    URI endpoint = URI.create("http://127.0.0.1:" + gateway.port());
    return S3Storage.quick(
        new Bucket(endpoint, "us-east-1", "lumen", "shows/", false),
        new Keys(folder.resolve("keys")));
  }
}
