package com.lumendome.origin.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Manifest;
import com.lumendome.origin.publishing.Publisher;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Publishing over a show that is on sale. */
class RepairTest {
  @TempDir Path shows;

  @Test
  void aShowWithoutItsRecipeKeepsEverySoundFileInPlace() throws IOException {
    ShowFolder show = publish(1);
    byte[] right = Files.readAllBytes(show.pack(1, 2));
    Path held = Files.createLink(shows.resolve("held"), show.pack(0, 0));
    Files.delete(show.recipe());
    Files.write(show.pack(1, 2), new byte[3]);

    publish(1);

    assertThat(Files.isSameFile(held, show.pack(0, 0))).as("the sound file stayed").isTrue();
    assertThat(show.pack(1, 2)).hasBinaryContent(right);
    assertThat(show.recipe()).exists();
  }

  @Test
  void whatAKilledRepairLeftInsideTheShowGoesWithTheNext() throws IOException {
    ShowFolder show = publish(1);
    byte[] right = Files.readAllBytes(show.pack(1, 2));
    Files.write(show.pack(1, 2), new byte[3]);
    ShowFolder left = new ShowFolder(show.path().resolve(".draft"));
    Files.createDirectories(left.segment(1));
    Files.write(left.pack(1, 2), new byte[2 * right.length]);

    publish(1);

    assertThat(show.pack(1, 2)).hasBinaryContent(right);
    assertThat(left.path()).doesNotExist();
  }

  @Test
  void aDamagedSegmentsFolderIsNeverAway() throws IOException {
    ShowFolder show = publish(1);
    Path witness = Files.createFile(show.segment(1).resolve("witness"));
    Files.write(show.pack(1, 2), new byte[3]);

    publish(1);

    assertThat(witness).exists();
    assertThat(new SegmentFiles(show, 1).isIntact(show.readCatalog().indexDigest(1))).isTrue();
  }

  @Test
  void aNewVersionIsDatedAfterOneFromAClockThatWasAhead() throws IOException {
    Instant ahead = Instant.now().plus(Duration.ofMinutes(10));
    Files.writeString(publish(1).published(), ahead + "\n");
    // As an earlier release left the folder.
    Files.delete(shows.resolve(LatestPublish.PATH));

    assertThat(Instant.parse(Files.readString(publish(2).published()).strip())).isAfter(ahead);
  }

  @Test
  void aDraftThatLackedOnlyItsRenameHasATitle() throws IOException {
    Files.move(publish(1).path(), shows.resolve(".draft"));

    assertThat(new Publisher(shows).drafts().getFirst().title()).isEqualTo("encore");
  }

  /** To read a folder as a file fails as a bad sector does. */
  @Test
  void aPackThatCannotBeReadIsMended() throws IOException {
    ShowFolder show = publish(1);
    byte[] right = Files.readAllBytes(show.pack(1, 2));
    Files.delete(show.pack(1, 2));
    Files.createDirectory(show.pack(1, 2));

    publish(1);

    assertThat(show.pack(1, 2)).hasBinaryContent(right);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyFolderOfAShowFromABucketIsMendedInPlace(boolean alsoUnderItsId) throws IOException {
    ShowFolder plain = publish(1);
    byte[] right = Files.readAllBytes(plain.pack(1, 2));
    Files.delete(plain.pack(1, 2));
    ShowFolder moved = new ShowFolder(Files.move(plain.path(), Path.of(plain.path() + ".7")));
    if (alsoUnderItsId) {
      PathUtils.copyDirectory(moved.path(), Files.createDirectory(plain.path()));
    }

    publish(1);

    assertThat(new FolderStorage(shows).folders())
        .hasSize(alsoUnderItsId ? 2 : 1)
        .allSatisfy(show -> assertThat(show.pack(1, 2)).hasBinaryContent(right));
  }

  private ShowFolder publish(long seed) throws IOException {
    Manifest manifest = new Publisher(shows).publish("encore", seed, 2, 0.01, _ -> {});
    return new FolderStorage(shows).folder(manifest.id());
  }
}
