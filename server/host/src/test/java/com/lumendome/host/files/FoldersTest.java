package com.lumendome.host.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FoldersTest {
  @TempDir Path folder;

  @Test
  void aDeleteRemovesLinksAndSparesWhatTheyPointTo(@TempDir Path elsewhere) throws IOException {
    Path precious = Files.writeString(elsewhere.resolve("precious"), "kept");
    Path inner = Files.createDirectories(folder.resolve("tree/inner"));
    Files.writeString(inner.resolve("file"), "gone");
    Files.createSymbolicLink(inner.resolve("to a folder"), elsewhere);
    Files.createSymbolicLink(inner.resolve("to a file"), precious);
    Files.createSymbolicLink(inner.resolve("to nothing"), folder.resolve("absent"));

    Folders.delete(folder.resolve("tree"));
    Folders.delete(Files.createSymbolicLink(folder.resolve("link"), elsewhere));
    Folders.delete(Files.createSymbolicLink(folder.resolve("dangling"), folder.resolve("absent")));
    Folders.delete(folder.resolve("absent/too"));

    assertThat(folder).isEmptyDirectory();
    assertThat(precious).hasContent("kept");
  }

  @Test
  void onlyANewOrEmptyFolderIsTaken() throws IOException {
    Path made = Folders.createEmpty(Folders.createEmpty(folder.resolve("a/b")));
    Path file = Files.createFile(made.resolve("file"));

    assertThatThrownBy(() -> Folders.createEmpty(made))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("is not empty");
    assertThatThrownBy(() -> Folders.createEmpty(file))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("is not a folder");
  }
}
