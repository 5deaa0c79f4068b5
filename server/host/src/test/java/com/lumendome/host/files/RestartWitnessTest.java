package com.lumendome.host.files;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.host.files.RestartWitness.Mark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestartWitnessTest {
  @TempDir Path root;
  @TempDir Path folder;

  private RestartWitness inBoot(String boot) {
    return new RestartWitness(root.resolve("memory"), folder, boot);
  }

  @Test
  void theLastMarkOutlivesTheProcessButNotTheBoot() throws IOException {
    RestartWitness first = inBoot("one");
    assertThat(first.recall()).isEmpty();
    first.keep(new Mark(Long.MIN_VALUE, Long.MAX_VALUE));
    first.keep(new Mark(1, 2));

    assertThat(inBoot("one").recall()).contains(new Mark(1, 2));
    assertThat(inBoot("two").recall()).isEmpty();
    assertThat(new RestartWitness(root.resolve("memory"), root, "one").recall()).isEmpty();
    first.forget();
    first.renewIfGone();
    assertThat(inBoot("one").recall()).isEmpty();
  }

  @Test
  void aNoteThatALogoutDeletedIsWrittenAgain() throws IOException {
    RestartWitness running = inBoot("one");
    running.keep(new Mark(1, 2));
    Folders.delete(root.resolve("memory"));
    running.keep(new Mark(1, 3));

    running.renewIfGone();

    assertThat(inBoot("one").recall()).contains(new Mark(1, 3));
  }

  @Test
  void withNoMemoryToWriteToItRecallsNothing() throws IOException {
    Files.createFile(root.resolve("memory"));

    inBoot("one").keep(new Mark(1, 2));

    assertThat(inBoot("one").recall()).isEmpty();
  }

  @Test
  void theNoteOfAFolderThatIsLongGoneIsDropped() throws IOException {
    new RestartWitness(root.resolve("memory"), root.resolve("gone"), "one").keep(new Mark(1, 2));
    inBoot("one");
    try (Stream<Path> notes = Files.list(root.resolve("memory"))) {
      Files.setLastModifiedTime(notes.findAny().orElseThrow(), FileTime.fromMillis(0));
    }

    inBoot("one");

    assertThat(root.resolve("memory")).isEmptyDirectory();
  }
}
