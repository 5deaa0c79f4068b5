package com.lumendome.origin.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.host.files.Folders;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.VideoCodec;
import com.lumendome.node.Node;
import com.lumendome.origin.OriginRig;
import com.lumendome.origin.OriginServer;
import com.lumendome.origin.publishing.Publisher;
import com.lumendome.origin.sales.TicketOffice;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.FilmCoding;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only a commit puts a show on sale, and no documented way of copying exposes a part of one. */
class HeldCopiesTest {
  @TempDir Path folder;

  private final AtomicInteger checks = new AtomicInteger();
  private volatile CompletableFuture<Boolean> checkEnds = CompletableFuture.completedFuture(true);

  @ParameterizedTest
  @CsvSource({"1/3.pack, -1", "0/5.pack, 0", "1/5.pack, 10", "0/index, 10", "catalog, 10"})
  void aCopyThatBrokeOffIsNotHeldThoughTheShowIsOnSale(String file, int bytes) throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      String id = OriginRig.publish(rig.shows, "encore", 1);
      FolderStorage second = new FolderStorage(folder.resolve("second"));
      rig.start("origin1");
      assertThat(rig.origins.shows()).hasSize(1);
      FolderStorage incoming = new FolderStorage(second.path().resolve(Publisher.INCOMING));
      Path copy = Files.createDirectories(incoming.path().resolve(id));
      PathUtils.copyDirectory(rig.shows.resolve(id), copy);
      byte[] whole = Files.readAllBytes(copy.resolve(file));
      Files.delete(copy.resolve(file));
      if (bytes >= 0) {
        Files.write(copy.resolve(file), Arrays.copyOf(whole, bytes));
      }

      assertThatThrownBy(
              () -> new Publisher(second.path()).bringIn(new StoredCopy(incoming, id), _ -> {}))
          .isInstanceOf(BadInputException.class);
      assertThat(second.path().resolve(id)).doesNotExist();

      // A script for the last release copies it straight to its place.
      Path served = Files.move(copy, second.path().resolve(id));
      rig.start("origin2", second);
      assertThat(rig.origins.shows().getFirst().origins()).containsExactly("origin1");
      assertThat(rig.refusal("origin2", "encore").status()).isEqualTo(503);

      Files.write(served.resolve(file), whole);
      await()
          .atMost(OriginRig.WAIT)
          .ignoreExceptions()
          .until(() -> rig.sell("origin2", "encore").show().equals(id));
    }
  }

  /** Each file of the copy has its length from the start, as with a tool that reserves the room. */
  @Test
  void aSecondCopyReplacesADamagedOneOnlyOnceEveryByteHasArrived() throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      String id = OriginRig.publish(rig.shows, "encore", 1);
      Path show = rig.shows.resolve(id);
      rig.start("origin1");
      rig.sell("origin1", "encore");
      StoredCopy arriving =
          new StoredCopy(new FolderStorage(rig.shows.resolve(Publisher.INCOMING)), id);
      Path copy = Files.createDirectories(rig.shows.resolve(Publisher.INCOMING + "/" + id));
      PathUtils.copyDirectory(show, copy, StandardCopyOption.COPY_ATTRIBUTES);
      byte[] lost = Files.readAllBytes(show.resolve("1/5.pack"));
      Files.delete(show.resolve("1/5.pack"));
      Files.write(copy.resolve("1/5.pack"), new byte[lost.length]);

      assertThatThrownBy(() -> new Publisher(rig.shows).bringIn(arriving, _ -> {}))
          .hasMessageContaining("1 of the copy's 2 segments");
      assertThat(show.resolve("1/5.pack")).doesNotExist();
      assertThat(rig.sell("origin1", "encore").show()).isEqualTo(id);

      Files.write(copy.resolve("1/5.pack"), lost);
      rig.commit(new Publisher(rig.shows).bringIn(arriving, _ -> {}), false);
      assertThat(show.resolve("1/5.pack")).hasBinaryContent(lost);
      assertThat(copy).doesNotExist();
      assertThat(rig.sell("origin1", "encore").show()).isEqualTo(id);
    }
  }

  @Test
  void aWholeCopyWithNoRequestIsNamedAndNotSoldUntilItIsCommitted() throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      String first = OriginRig.publish(rig.shows, "encore", 1);
      CatalogueChange.Copy second = OriginRig.store(rig.shows, "encore", 2);
      rig.start("origin1");

      assertThat(rig.origins.unfinished().unfinished())
          .singleElement()
          .extracting(it -> it.notice("here"))
          .asString()
          .contains(second.id() + " --keep");
      assertThat(rig.sell("origin1", "encore").show()).isEqualTo(first);
      assertThat(rig.refusal("origin1", second.id()).status()).isEqualTo(404);

      rig.commit(second, false);
      assertThat(rig.sell("origin1", "encore").show()).isEqualTo(second.id());
    }
  }

  @Test
  void aSaleNeedsNoStorage() throws IOException {
    CompletableFuture<Boolean> storageAnswers = new CompletableFuture<>();
    AtomicBoolean hangs = new AtomicBoolean();
    try (OriginRig rig = new OriginRig(folder)) {
      String id = OriginRig.publish(rig.shows, "encore", 1);
      rig.start(
          "origin1",
          OriginRig.watched(
              rig.shows,
              (call, _) -> {
                if (hangs.get() && !call.equals("isBucket")) {
                  storageAnswers.join();
                }
              }));
      rig.sell("origin1", "encore");
      hangs.set(true);

      assertThat(rig.sell("origin1", "encore").show()).isEqualTo(id);
      assertThat(rig.sell("origin1", id).show()).isEqualTo(id);
      assertThat(rig.refusal("origin1", "other").status()).isEqualTo(404);
    } finally {
      storageAnswers.complete(true);
    }
  }

  @Test
  void aRequestWaitsForTheEndOfAnUpgradeAndStopsNoSaleMeanwhile() throws IOException {
    try (OriginRig rig = new OriginRig(folder, new MemoryLog().beginIn(Format.OF_0_6))) {
      CatalogueChange.Copy first = OriginRig.store(rig.shows, "encore", 1);
      rig.catalogue.commit(new CatalogueChange.Publish(first, false));
      String second = OriginRig.publish(rig.shows, "encore", 2);
      rig.start("origin1");
      assertThat(rig.sell("origin1", "encore").show()).isEqualTo(first.id());

      FormatGate.pass(rig.log).join().orThrow();

      assertThat(rig.sell("origin1", "encore").show()).isEqualTo(second);
      assertThat(rig.sell("origin1", first.id()).show()).isEqualTo(first.id());
    }
  }

  @Test
  void aShowOnSaleIsNotCheckedAtAStartOrAfterAChmod() throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      Path show = rig.shows.resolve(OriginRig.publish(rig.shows, "encore", 1));
      rig.start("origin1", watched(rig.shows));
      rig.sell("origin1", "encore");
      Files.setPosixFilePermissions(
          show.resolve("manifest"), Files.getPosixFilePermissions(show.resolve("manifest")));
      assertThat(rig.origins.shows()).hasSize(1);
      rig.sell("origin1", "encore");

      rig.stop("origin1");
      rig.start("origin1", watched(rig.shows));

      assertThat(rig.origins.shows()).hasSize(1);
      rig.sell("origin1", "encore");
      assertThat(checks).hasValue(1);
    }
  }

  @Test
  void aShowThatLosesSharpTilesIsNamedAndSoldAlsoAfterAChmodAndAStart() throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      Path show = rig.shows.resolve(OriginRig.publish(rig.shows, "encore", 1));
      rig.start("origin1");
      rig.sell("origin1", "encore");
      Files.delete(show.resolve("1/5.pack"));
      await().atMost(OriginRig.WAIT).until(() -> notices(rig).contains("lacks some sharp tiles"));
      for (Path each : List.of(show, show.resolve("manifest"))) {
        Files.setPosixFilePermissions(each, Files.getPosixFilePermissions(each));
      }
      assertThat(rig.origins.shows()).hasSize(1);
      rig.sell("origin1", "encore");

      rig.stop("origin1");
      rig.start("origin1");
      assertThat(notices(rig)).contains("lacks some sharp tiles");
      assertThat(rig.origins.shows()).hasSize(1);
      rig.sell("origin1", "encore");

      // Worse damage, further on, must not hide behind the first.
      Files.delete(show.resolve("0/0.pack"));
      await().atMost(OriginRig.WAIT).until(() -> rig.refusal("origin1", "encore") != null);

      OriginRig.publish(rig.shows, "encore", 1);
      assertThat(notices(rig)).isEmpty();
      rig.sell("origin1", "encore");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServedFolderThatIsReplacedByAPartOfItselfLeavesTheSale(boolean whileDown)
      throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      Path show = rig.shows.resolve(OriginRig.publish(rig.shows, "encore", 1));
      rig.start("origin1");
      rig.sell("origin1", "encore");
      if (whileDown) {
        rig.stop("origin1");
      }
      Path backup = Files.createDirectory(folder.resolve("backup"));
      PathUtils.copyDirectory(show, backup, StandardCopyOption.COPY_ATTRIBUTES);
      Path last = Files.move(backup.resolve("1"), folder.resolve("last"));
      Folders.delete(Files.move(show, folder.resolve("old")));
      Files.move(backup, show);
      if (whileDown) {
        rig.start("origin1");
      } else {
        rig.origins.shows();
      }

      assertThat(rig.refusal("origin1", "encore")).hasMessageContaining("lacks");
      assertThat(notices(rig)).contains("lacks files", "Publish it again");

      Files.move(last, show.resolve("1"));
      assertThat(notices(rig)).isEmpty();
      rig.sell("origin1", "encore");
    }
  }

  /** Nobody asks for the file or for a list, and no stamp changes. */
  @ParameterizedTest
  @ValueSource(strings = {"1/0.pack", "1/index", "catalog", "manifest"})
  void soDoesOneThatACopyInPlaceLeavesWithAShortFile(String file) throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      Path show = rig.shows.resolve(OriginRig.publish(rig.shows, "encore", 1));
      rig.start("origin1");
      rig.sell("origin1", "encore");

      Files.write(show.resolve(file), Arrays.copyOf(Files.readAllBytes(show.resolve(file)), 10));

      await().atMost(OriginRig.WAIT).until(() -> rig.refusal("origin1", "encore") != null);
      assertThat(notices(rig)).contains("damaged");
    }
  }

  @Test
  void aReadThatMissesAFileDoesNotWaitForThePatrol() throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      String id = OriginRig.publish(rig.shows, "encore", 1);
      rig.start(
          "origin1",
          OriginRig.watched(
              rig.shows,
              (call, arguments) -> {
                if (isPatrol(call, arguments)) {
                  throw new HttpError(503, "the patrol is held up");
                }
              }));
      rig.sell("origin1", "encore");
      Files.delete(rig.shows.resolve(id + "/1/index"));

      String index = OriginServer.SHOWS_PATH + "/" + id + "/1/index";
      assertThatThrownBy(() -> rig.operator.get("origin1", index, String.class))
          .isInstanceOf(HttpError.class);

      assertThat(rig.origins.shows()).isEmpty();
    }
  }

  /** The quick walk begins at segment 0, and a failure ends it. */
  private static boolean isPatrol(String call, List<Object> arguments) {
    return (call.equals("shortSegment") && arguments.contains(FolderPatrol.SEGMENTS_A_STEP))
        || (call.equals("hasShortBase") && arguments.contains(0));
  }

  @ParameterizedTest
  @ValueSource(strings = {"1/0.pack", "1/index"})
  void norDoesAReadOfAWholeFileThatIsShort(String file) throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      String id = OriginRig.publish(rig.shows, "encore", 1);
      rig.start(
          "origin1",
          OriginRig.watched(
              rig.shows,
              (call, arguments) -> {
                if (isPatrol(call, arguments)) {
                  throw new HttpError(503, "the patrol is held up");
                }
              }));
      Node other = rig.start("origin2");
      rig.sell("origin1", "encore");
      Files.write(rig.shows.resolve(id + "/" + file), new byte[10]);

      String path = OriginServer.SHOWS_PATH + "/" + id + "/" + file;
      other.client().get("origin1", path, 30_000).join();

      await().atMost(OriginRig.WAIT).until(() -> rig.refusal("origin1", "encore") != null);
    }
  }

  @Test
  void aShortBaseLayerDoesNotWaitForTheSlowWalk() throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      String id =
          new Publisher(rig.shows).publish("encore", 1, 300, 0.001, _ -> {}).id().toString();
      rig.start(
          "origin1",
          OriginRig.watched(
              rig.shows,
              (call, arguments) -> {
                if (call.equals("shortSegment") && isPatrol(call, arguments)) {
                  throw new HttpError(503, "the slow walk is held up");
                }
              }));
      await().atMost(OriginRig.WAIT).until(() -> rig.refusal("origin1", "encore") == null);

      Files.write(rig.shows.resolve(id + "/299/0.pack"), new byte[10]);

      await().atMost(OriginRig.WAIT).until(() -> rig.refusal("origin1", "encore") != null);
    }
  }

  private static String notices(OriginRig rig) {
    return rig.origins.unfinished().unfinished().stream()
        .map(it -> it.notice("here"))
        .collect(Collectors.joining());
  }

  @Test
  void theLastVersionIsSoldWhileTheNextIsBeingChecked() throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      String first = OriginRig.publish(rig.shows, "encore", 1);
      rig.start("origin1", watched(rig.shows));
      rig.sell("origin1", "encore");
      checkEnds = new CompletableFuture<>();
      String second = OriginRig.publish(rig.shows, "encore", 2);

      assertThat(rig.sell("origin1", "encore").show()).isEqualTo(first);
      assertThat(rig.origins.look(second).unfinished())
          .extracting(UnfinishedShow::damage)
          .containsExactly(UnfinishedShow.BEING_CHECKED);

      checkEnds.complete(true);
      await()
          .atMost(OriginRig.WAIT)
          .until(() -> rig.sell("origin1", "encore").show().equals(second));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShowOnADiskThatIsMountedLateIsSoldDuringItsCheckUnlessThatHasFoundAGap(boolean hasGap)
      throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      Path disk = folder.resolve("disk");
      CatalogueChange.Copy copy = OriginRig.store(disk, "encore", 1);
      rig.catalogue.commit(new CatalogueChange.Sell(copy, false));
      rig.start("origin1", watched(rig.shows));
      assertThat(rig.refusal("origin1", "encore").status()).isEqualTo(503);
      if (hasGap) {
        Files.delete(disk.resolve(copy.id() + "/1/5.pack"));
      } else {
        checkEnds = new CompletableFuture<>();
      }

      Files.move(disk.resolve(copy.id()), Files.createDirectories(rig.shows).resolve(copy.id()));
      rig.origins.look("encore");
      checkEnds = hasGap ? new CompletableFuture<>() : checkEnds;

      await()
          .atMost(OriginRig.WAIT)
          .untilAsserted(
              () ->
                  assertThat(rig.origins.look("encore").unfinished())
                      .extracting(UnfinishedShow::damage)
                      .containsExactly(UnfinishedShow.BEING_CHECKED));
      assertThat(rig.refusal("origin1", "encore") != null).isEqualTo(hasGap);

      // A check that outlasts the test would write its note while the folder is being deleted.
      checkEnds.complete(true);
      await()
          .atMost(OriginRig.WAIT)
          .untilAsserted(
              () ->
                  assertThat(rig.origins.look("encore").unfinished())
                      .extracting(UnfinishedShow::damage)
                      .doesNotContain(UnfinishedShow.BEING_CHECKED));
    } finally {
      checkEnds.complete(true);
    }
  }

  @Test
  void aTicketNamesOnlyATwinThatIsHeld() throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      String plain = publishAs(rig, 1, VideoCodec.H264);
      String twin = publishAs(rig, 2, VideoCodec.AV1);
      rig.start("origin1");
      assertThat(claims(rig.sell("origin1", twin))).contains(plain, twin);

      Folders.delete(rig.shows.resolve(twin));
      rig.origins.shows();

      assertThat(claims(rig.sell("origin1", plain))).contains(plain).doesNotContain(twin);
    }
  }

  /** A synthetic show's copy states no film. */
  @Test
  void aNewCopyThatHasLostItsFilmKeepsItsTwin() throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      String plain = publishAs(rig, 1, VideoCodec.H264);
      String twin = publishAs(rig, 2, VideoCodec.AV1);
      OriginRig.publish(rig.shows, "encore", 2);
      rig.start("origin1");

      assertThat(claims(rig.sell("origin1", "encore"))).contains(plain, twin);
    }
  }

  private static String publishAs(OriginRig rig, int seed, VideoCodec codec) throws IOException {
    String id = OriginRig.publish(rig.shows, "encore", seed);
    Instant date = new StoredCopy(new FolderStorage(rig.shows), id).date().orElseThrow();
    FilmCoding film = new FilmCoding(Digest.ZERO.toString(), codec);
    rig.catalogue.commit(
        new CatalogueChange.Sell(
            new CatalogueChange.Copy(id, "encore", 2, 0.01, date, id, film), false));
    return id;
  }

  private static String claims(TicketOffice.Issued sale) {
    return new String(
        Base64.getUrlDecoder().decode(sale.tickets().getFirst().split("\\.", -1)[1]), UTF_8);
  }

  private ShowStorage watched(Path shows) {
    return OriginRig.watched(
        shows,
        (call, arguments) -> {
          if (call.equals("shortSegment") && arguments.contains(FolderChecks.EVERY_SEGMENT)) {
            checks.incrementAndGet();
            checkEnds.join();
          }
        });
  }
}
