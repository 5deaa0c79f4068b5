package com.lumendome.origin.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.awaitility.Awaitility.await;

import com.lumendome.origin.OriginRig;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an origin asks of a bucket does not grow with the catalogue. */
class LargeBucketTest {
  private final Queue<String> calls = new ConcurrentLinkedQueue<>();

  @Test
  void neitherAStartNorASaleReadsAKnownShow(@TempDir Path folder) throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      List<String> ids = new ArrayList<>();
      for (int night = 0; night < 4; night++) {
        ids.add(OriginRig.publish(rig.shows, "night " + night, 1));
      }
      rig.start("origin1", asBucket(rig.shows));
      assertThat(rig.origins.shows()).hasSize(4);
      rig.unpublish(ids.getFirst());
      rig.stop("origin1");
      calls.clear();

      rig.start("origin1", asBucket(rig.shows));
      assertThat(rig.origins.shows()).hasSize(3);

      assertThat(calls).noneMatch(call -> ids.stream().anyMatch(call::contains));
      calls.clear();

      assertThat(rig.sell("origin1", "night 2").show()).isEqualTo(ids.get(2));
      assertThat(rig.refusal("origin1", "night 0").status()).isEqualTo(404);
      assertThat(rig.refusal("origin1", "night 9").status()).isEqualTo(404);
      assertThat(calls).allMatch(call -> call.contains(LatestPublish.PATH));
    }
  }

  @Test
  void aFileThatManyWantIsKeptAndGoesWithItsShow(@TempDir Path folder) throws Exception {
    try (OriginRig rig = new OriginRig(folder)) {
      String id = OriginRig.publish(rig.shows, "encore", 1);
      rig.start("origin1", asBucket(rig.shows));
      assertThat(rig.origins.shows()).hasSize(1);
      Callable<byte[]> fetch =
          () -> rig.operator.call("origin1", "GET", "/v1/shows/" + id + "/0/index", new byte[0]);
      await()
          .pollInterval(Duration.ofMillis(1))
          .until(
              () -> {
                calls.clear();
                fetch.call();
                return calls.stream().noneMatch(call -> call.contains("0/index"));
              });
      assertThat(fetch.call()).isEqualTo(Files.readAllBytes(rig.shows.resolve(id + "/0/index")));

      rig.unpublish(id);

      assertThatThrownBy(fetch::call).hasMessageContaining("unpublished");
    }
  }

  @Test
  void aShowThatTheBucketLacksIsNeitherListedNorSold(@TempDir Path folder) throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      String sold = OriginRig.publish(rig.shows, "encore", 1);
      String lacking = OriginRig.publish(rig.shows, "matinee", 1);
      rig.start("origin1", asBucket(rig.shows));
      assertThat(rig.origins.shows()).hasSize(2);
      rig.stop("origin1");
      Files.move(rig.shows.resolve(lacking), folder.resolve("elsewhere"));

      rig.start("origin1", asBucket(rig.shows));

      assertThat(rig.sell("origin1", sold).show()).isEqualTo(sold);
      assertThat(rig.refusal("origin1", lacking).status()).isEqualTo(503);
      assertThat(rig.origins.shows()).singleElement().matches(it -> it.show().id().equals(sold));
    }
  }

  @Test
  void aPublishedShowIsListedAndSoldThoughItsFirstReadFails(@TempDir Path folder)
      throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      String id = OriginRig.publish(rig.shows, "encore", 1);
      rig.start("origin1", asBucket(rig.shows));
      assertThat(rig.origins.shows()).hasSize(1);
      rig.stop("origin1");
      // To read a folder as a file fails as a busy store does.
      Files.delete(rig.shows.resolve(id + "/manifest"));
      Files.createDirectory(rig.shows.resolve(id + "/manifest"));
      rig.start("origin1", asBucket(rig.shows));
      rig.origins.look(id);
      assertThat(rig.sell("origin1", id).show()).isEqualTo(id);

      assertThat(rig.origins.shows()).hasSize(1);
    }
  }

  /** Its publisher has died right after the commit. */
  @Test
  void aCommitIsFollowedByAListing(@TempDir Path folder) throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      rig.start("origin1", asBucket(rig.shows));
      assertThat(rig.origins.shows()).isEmpty();

      rig.catalogue.commit(new CatalogueChange.Sell(OriginRig.store(rig.shows, "encore", 1), true));

      await().atMost(OriginRig.WAIT).until(() -> rig.refusal("origin1", "encore") == null);
    }
  }

  /** A delete that was held up may still be aimed at the first prefix. */
  @Test
  void anUnpublishedShowReturnsOnlyUnderItsNewPrefix(@TempDir Path folder) throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      String id = OriginRig.publish(rig.shows, "encore", 1);
      rig.start("origin1", asBucket(rig.shows));
      rig.sell("origin1", "encore");
      rig.unpublish(id);
      ShowEntry down = rig.catalogue.named(id).getFirst();

      OriginRig.publish(rig.shows, "encore", 1);
      assertThat(rig.origins.look(id).unfinished())
          .singleElement()
          .matches(copy -> Boolean.TRUE.equals(copy.heldBack()));
      assertThat(rig.refusal("origin1", id).status()).isEqualTo(404);

      OriginRig.publish(folder.resolve("studio"), "encore", 1);
      Files.move(folder.resolve("studio/" + id), rig.shows.resolve(down.folder()));
      rig.origins.look(id);
      assertThat(rig.sell("origin1", "encore").show()).isEqualTo(id);
      calls.clear();
      rig.operator.call("origin1", "GET", "/v1/shows/" + id + "/catalog", new byte[0]);
      assertThat(calls).contains("open " + down.folder() + "/catalog");
    }
  }

  @Test
  void anOriginThatIsCutOffFromTheLogDoesNotSayThatAFileIsGone(@TempDir Path folder)
      throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      String id = OriginRig.publish(rig.shows, "encore", 1);
      rig.start("origin1", asBucket(rig.shows));
      rig.sell("origin1", "encore");
      Files.delete(rig.shows.resolve(id + "/catalog"));
      Supplier<HttpError> refusal =
          () ->
              catchThrowableOfType(
                  HttpError.class,
                  () ->
                      rig.operator.call(
                          "origin1", "GET", "/v1/shows/" + id + "/catalog", new byte[0]));
      assertThat(refusal.get().status()).isEqualTo(404);

      rig.log.setReachable(false);

      assertThat(refusal.get().status()).isEqualTo(503);
      assertThat(rig.operator.call("origin1", "GET", "/v1/shows/" + id + "/0/index", new byte[0]))
          .isNotEmpty();
    }
  }

  private ShowStorage asBucket(Path shows) {
    return (ShowStorage)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ShowStorage.class},
            (_, method, arguments) -> {
              if (method.getName().equals("isBucket")) {
                return true;
              }
              if (arguments != null) {
                String call = method.getName() + " " + arguments[0];
                calls.add(call);
              }
              try {
                return method.invoke(new FolderStorage(shows), arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
