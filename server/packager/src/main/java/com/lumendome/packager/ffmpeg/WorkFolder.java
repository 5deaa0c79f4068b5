package com.lumendome.packager.ffmpeg;

import com.lumendome.host.files.Folders;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A temporary folder for ffmpeg's small files. */
public record WorkFolder(Path path) implements Closeable {
  public static WorkFolder create() throws IOException {
    return new WorkFolder(Files.createTempDirectory("lumen-"));
  }

  @Override
  public void close() throws IOException {
    Folders.delete(path);
  }
}
