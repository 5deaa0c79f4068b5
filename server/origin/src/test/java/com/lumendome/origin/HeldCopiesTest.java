package com.lumendome.origin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.lumendome.media.Digest;
import com.lumendome.media.VideoCodec;
import com.lumendome.node.catalogue.CatalogueChange;
import com.lumendome.node.catalogue.FilmCoding;
import com.lumendome.node.files.Folders;
import com.lumendome.testing.KnownBug;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An origin lists and sells only what it holds whole. */
class HeldCopiesTest {
  @TempDir Path folder;

  private final AtomicInteger checks = new AtomicInteger();
  private volatile CompletableFuture<Boolean> checkEnds = CompletableFuture.completedFuture(true);

  @ParameterizedTest
  @CsvSource({"1/3.pack, -1", "0/5.pack, 0", "1/5.pack, 10", "0/index, 10", "catalog, 10"})
  void aCopyThatBrokeOffIsNotHeldThoughTheShowIsOnSale(String file, int bytes) throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      String id = OriginRig.publish(rig.shows, "encore", 1);
      rig.start("origin1");
      rig.sell("origin1", "encore");
      Path copy = Files.createDirectories(folder.resolve("second/" + id));
      PathUtils.copyDirectory(rig.shows.resolve(id), copy);
      byte[] whole = Files.readAllBytes(copy.resolve(file));
      Files.delete(copy.resolve(file));
      if (bytes >= 0) {
        Files.write(copy.resolve(file), Arrays.copyOf(whole, bytes));
      }
      rig.start("origin2", new FolderStorage(folder.resolve("second")));

      assertThat(rig.origins.shows().getFirst().origins()).containsExactly("origin1");
      assertThat(rig.refusal("origin2", "encore").status()).isEqualTo(503);

      Files.write(copy.resolve(file), whole);
      assertThat(rig.sell("origin2", "encore").show()).isEqualTo(id);
    }
  }

  @Test
  void aCopyIsCheckedOnceUnlessItIsCopiedInAgain() throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      Path show = rig.shows.resolve(OriginRig.publish(rig.shows, "encore", 1));
      rig.start("origin1", watched(rig.shows));
      rig.sell("origin1", "encore");
      rig.stop("origin1");
      checks.set(0);
      rig.start("origin1", watched(rig.shows));
      rig.sell("origin1", "encore");
      assertThat(checks).hasValue(0);
      rig.stop("origin1");

      Path backup = Files.move(show, folder.resolve("backup"));
      PathUtils.copyDirectory(
          backup, Files.createDirectory(show), StandardCopyOption.COPY_ATTRIBUTES);
      Folders.delete(show.resolve("1"));
      rig.start("origin1");

      assertThat(rig.refusal("origin1", "encore").status()).isEqualTo(503);
    }
  }

  @Test
  void aSecondCopyIsSoldOnlyWithItsLastSharpTiles() throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      String id = OriginRig.publish(rig.shows, "encore", 1);
      Path show = rig.shows.resolve(id);
      rig.start("origin1");
      rig.sell("origin1", "encore");
      Path backup = Files.createDirectory(folder.resolve("backup"));
      PathUtils.copyDirectory(show, backup, StandardCopyOption.COPY_ATTRIBUTES);
      Path lastPack = Files.move(backup.resolve("1/5.pack"), folder.resolve("last"));

      Folders.delete(show);
      PathUtils.copyDirectory(
          backup, Files.createDirectory(show), StandardCopyOption.COPY_ATTRIBUTES);

      assertThat(rig.refusal("origin1", "encore")).hasMessageContaining("lacks");
      Files.move(lastPack, show.resolve("1/5.pack"));
      assertThat(rig.sell("origin1", "encore").show()).isEqualTo(id);
    }
  }

  @Test
  @KnownBug(journal = "copy-in-place-sold-too-early", failsWith = "the unfinished copy")
  void soIsOneThatOverwritesTheManifestAndKeepsItsDate() throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      Path manifest = sellAndLoseSharpTiles(rig);

      FileTime date = Files.getLastModifiedTime(manifest);
      Files.write(manifest, Files.readAllBytes(manifest));
      Files.setLastModifiedTime(manifest, date);

      assertThat(catchThrowable(() -> rig.sell("origin1", "encore")))
          .as("the refusal of the unfinished copy")
          .isNotNull()
          .hasMessageContaining("lacks");
    }
  }

  /** It leaves the same files and attributes as the copy above. */
  @Test
  void aChmodThatChangesNoModeStopsNoSale() throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      Path manifest = sellAndLoseSharpTiles(rig);

      Files.setPosixFilePermissions(manifest, Files.getPosixFilePermissions(manifest));

      assertThat(rig.sell("origin1", "encore").tickets()).isNotEmpty();
    }
  }

  /** Returns the show's manifest. */
  private static Path sellAndLoseSharpTiles(OriginRig rig) throws IOException {
    Path show = rig.shows.resolve(OriginRig.publish(rig.shows, "encore", 1));
    rig.start("origin1");
    rig.sell("origin1", "encore");
    Files.delete(show.resolve("1/5.pack"));
    return show.resolve("manifest");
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

  @Test
  void aTicketNamesOnlyATwinThatIsHeld() throws IOException {
    try (OriginRig rig = new OriginRig(folder)) {
      String plain = publishAs(rig, 1, VideoCodec.H264);
      String twin = publishAs(rig, 2, VideoCodec.AV1);
      rig.start("origin1");
      assertThat(claims(rig.sell("origin1", twin))).contains(plain, twin);

      Folders.delete(rig.shows.resolve(twin));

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
        new CatalogueChange.Publish(
            new CatalogueChange.Copy(id, "encore", 2, 0.01, date, id, film), false));
    return id;
  }

  private static String claims(TicketOffice.Issued sale) {
    return new String(
        Base64.getUrlDecoder().decode(sale.tickets().getFirst().split("\\.", -1)[1]), UTF_8);
  }

  private ShowStorage watched(Path shows) {
    return (ShowStorage)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ShowStorage.class},
            (_, method, arguments) -> {
              if (method.getName().equals("hasEveryFile")) {
                checks.incrementAndGet();
                checkEnds.join();
              }
              return method.invoke(new FolderStorage(shows), arguments);
            });
  }
}
