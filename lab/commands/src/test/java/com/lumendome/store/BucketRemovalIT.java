package com.lumendome.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.media.Digest;
import com.lumendome.node.config.StoreSpec.Bucket;
import com.lumendome.node.keys.Keys;
import com.lumendome.store.OddGateway.Hold;
import com.lumendome.store.OddGateway.S3Refusal;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An origin deletes a show from a bucket that keeps no versions, while a publisher wants it back.
 */
class BucketRemovalIT {
  private static final long SERIAL = 7;
  private static final S3Refusal FULL = new S3Refusal(507, "StorageFull", Map.of());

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
    gateway.manner = _ -> null;
    show = Digest.of(test.getDisplayName().getBytes(StandardCharsets.UTF_8));
    minio.storage.write(show + "/0/0.pack", new byte[1]);
  }

  @Test
  void aPublisherDoesNotOutwaitAnOriginThatIsHeldUp() throws Exception {
    Hold deleting = gateway.hold(OddGateway::deletesAPack);
    try (S3Storage origin = origin()) {
      FutureTask<?> removal = new FutureTask<>(() -> origin.remove(show, SERIAL, "origin1"));
      Thread.startVirtualThread(removal);
      deleting.met.await();
      assertThatThrownBy(this::claim).hasMessageContaining("origin1 may still be deleting");
      deleting.goOn.countDown();
      removal.get();
    }
    claim();
  }

  @Test
  void aDeleteThatGotNoAnswerHoldsPublishersOffThoughItsOriginRestarts() throws IOException {
    gateway.manner =
        request ->
            OddGateway.deletesAPack(request)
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoesOneThatAGatewayFailed(boolean hangsUp) throws IOException {
    gateway.manner =
        request -> {
          boolean fails = OddGateway.deletesAPack(request);
          if (fails && hangsUp) {
            throw new InterruptedException();
          }
          return fails ? new S3Refusal(502, "BadGateway", Map.of()) : null;
        };
    try (S3Storage origin = origin()) {
      assertThatThrownBy(() -> origin.remove(show, SERIAL, "origin4"))
          .isInstanceOf(IOException.class);
    }
    assertThatThrownBy(this::claim).hasMessageContaining("origin4 may still be deleting");
  }

  @Test
  void anOriginThatHasNothingToDeleteRaisesNoFlag() throws IOException {
    try (S3Storage origin = origin()) {
      origin.remove(show, SERIAL, "origin1");
      gateway.requests.clear();
      origin.remove(show, SERIAL, "origin1");
    }
    assertThat(gateway.requests).isNotEmpty().noneMatch(request -> request.startsWith("PUT"));
  }

  @Test
  void anOriginThatIsHeldUpInAFullBucketSparesANewCopy() throws Exception {
    try (S3Storage origin = origin()) {
      origin.tidy("origin1");
      gateway.manner = request -> request.startsWith("PUT") ? FULL : null;
      Hold deleting = gateway.hold(OddGateway::deletesAPack);
      FutureTask<?> removal = new FutureTask<>(() -> origin.remove(show, SERIAL, "origin1"));
      Thread.startVirtualThread(removal);
      deleting.met.await();
      try {
        // The publisher finds room, which somebody has made meanwhile.
        assertThatThrownBy(this::claim).hasMessageContaining("origin1 may still be deleting");
      } finally {
        deleting.goOn.countDown();
      }
      removal.get();
      assertThat(minio.storage.filesOf(show)).doesNotContain(show + "/0/0.pack");

      gateway.manner = _ -> null;
      await()
          .atMost(Duration.ofSeconds(30))
          .ignoreExceptions()
          .untilAsserted(
              () -> {
                origin.tidy("origin1");
                claim();
              });
    }
  }

  @Test
  void aSpareFlagOutlastsItsOriginsRestartAsLongAsADeleteCan() throws IOException {
    try (S3Storage origin = origin()) {
      origin.tidy("origin1");
      gateway.manner = request -> request.startsWith("PUT") ? FULL : null;
      origin.remove(show, SERIAL, "origin1");
      assertThat(minio.count(show.toString())).isZero();

      gateway.manner = _ -> null;
      AtomicLong nowNs = new AtomicLong();
      RemovalFlags restarted = new RemovalFlags(origin, nowNs::get);
      restarted.tidy("origin1");
      assertThatThrownBy(this::claim).hasMessageContaining("origin1 may still be deleting");
      nowNs.set(RemovalFlags.REQUEST_LIFE.toNanos());
      restarted.tidy("origin1");
    }
    claim();
  }

  @Test
  void anOriginThatHasNeverFoundRoomDeletesNothingUntilItDoes() throws IOException {
    gateway.manner = request -> request.startsWith("PUT") ? FULL : null;
    try (S3Storage origin = origin()) {
      origin.tidy("origin3");
      assertThatThrownBy(() -> origin.remove(show, SERIAL, "origin3"))
          .hasMessageContaining("Make room");
      assertThat(minio.count(show.toString())).isOne();
      gateway.manner = _ -> null;
      origin.remove(show, SERIAL, "origin3");
    }
    assertThat(minio.count(show.toString())).isZero();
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
