package com.lumendome.origin.publishing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Folders;
import com.lumendome.media.BadInputException;
import com.lumendome.origin.OriginRig;
import com.lumendome.origin.about.AboutDraft;
import com.lumendome.origin.about.AboutFolder;
import com.lumendome.origin.plain.PlainFolder;
import com.lumendome.origin.plain.TestRendition;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.StoredCopy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A show is copied in with {@code --keep}, with any damage to its notes or its rendition. */
class AttachmentsTest {
  private static final List<String> SMALL_FILES =
      List.of("plain/ladder.json", "about/published.json");

  @TempDir Path folder;
  private final Random random = new Random(1);
  private final List<String> files = new ArrayList<>();
  private String id;
  private Path studio;
  private Path shows;

  @BeforeEach
  void publishInTheStudio() throws IOException {
    shows = folder.resolve("shows");
    id = OriginRig.publish(folder.resolve("studio"), "encore", 1);
    studio = folder.resolve("studio/" + id);
    StoredCopy copy = new StoredCopy(new FolderStorage(folder.resolve("studio")), id);
    AboutDraft notes = new AboutDraft();
    notes.poster(new byte[] {1, 2, 3});
    notes.hasPlainRendition();
    new AboutFolder(copy).publish(notes);
    notes.files().keySet().forEach(it -> files.add("about/" + it));
    TestRendition.write(copy, random, true).keySet().forEach(it -> files.add("plain/" + it));
  }

  @Test
  void aDamagedCopyIsRefusedAndASoundOneMendsAnyDamage() throws IOException {
    keep(copyIn());
    for (int round = 0; round < 24; round++) {
      String file = files.get(round % files.size());
      Path arriving = copyIn();
      damage(arriving.resolve(file), round / files.size());
      damage(shows.resolve(id + "/" + files.get(random.nextInt(files.size()))), random.nextInt(3));

      assertThatThrownBy(() -> keep(arriving)).as(file).isInstanceOf(BadInputException.class);

      keep(copyIn());
      assertIsTheStudios();
    }
  }

  @Test
  void soItIsWithTheFilesThatNameTheOthers() throws IOException {
    keep(copyIn());
    for (String file : SMALL_FILES) {
      Path arriving = copyIn();
      damage(arriving.resolve(file), 1);
      damage(shows.resolve(id + "/" + file), 1);

      assertThatThrownBy(() -> keep(arriving)).as(file).isInstanceOf(BadInputException.class);

      keep(copyIn());
      assertIsTheStudios();
    }
  }

  @Test
  void aCopyThatBrokeOffInItsRenditionIsRefusedThoughItsNotesHaveNotCome() throws IOException {
    Path arriving = copyIn();
    Folders.delete(arriving.resolve("about"));
    Files.delete(arriving.resolve("plain/ladder.json"));

    assertThatThrownBy(() -> keep(arriving)).hasMessageContaining("plain rendition");
  }

  @Test
  void aRenditionWithoutSumsIsWholeOnlyToItsLastByteAndGetsThemWhenItIsCopied() throws IOException {
    OriginRig.publish(shows, "encore", 1);
    TestRendition.write(
        new StoredCopy(new FolderStorage(folder.resolve("studio")), id), random, false);
    for (String file : files) {
      Path arriving = copyIn();
      damage(arriving.resolve(file), 1);
      assertThatThrownBy(() -> keep(arriving)).as(file).isInstanceOf(BadInputException.class);
    }

    keep(copyIn());

    PlainFolder kept = new PlainFolder(new StoredCopy(new FolderStorage(shows), id));
    assertThat(kept.ladder().orElseThrow().sums()).hasSize(3);
    assertThat(kept.checked()).isPresent();
  }

  private void assertIsTheStudios() {
    for (List<String> some : List.of(files, SMALL_FILES)) {
      some.forEach(
          it ->
              assertThat(shows.resolve(id + "/" + it)).hasSameBinaryContentAs(studio.resolve(it)));
    }
  }

  private Path copyIn() throws IOException {
    Path copy = shows.resolve(Publisher.INCOMING + "/" + id);
    Folders.delete(copy);
    PathUtils.copyDirectory(studio, Files.createDirectories(copy));
    return copy;
  }

  private void keep(Path copy) throws IOException {
    new Publisher(shows)
        .bringIn(new StoredCopy(new FolderStorage(AtomicFiles.folderOf(copy)), id), _ -> {});
  }

  private void damage(Path file, int kind) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    switch (kind % 3) {
      case 0 -> Files.delete(file);
      case 1 -> Files.write(file, Arrays.copyOf(bytes, random.nextInt(bytes.length)));
      default -> {
        bytes[random.nextInt(bytes.length)] ^= 1;
        Files.write(file, bytes);
      }
    }
  }
}
