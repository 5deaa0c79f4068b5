package com.lumendome.packager;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/** Shows whether a path still leads to the same bytes, since each run of ffmpeg opens it anew. */
record FileStamp(Path file, Map<String, Object> attributes) {
  static FileStamp of(Path file) throws IOException {
    return new FileStamp(file, Files.readAttributes(file, "unix:ino,size,lastModifiedTime"));
  }

  void requireUnchanged() throws IOException {
    if (!equals(of(file))) {
      throw new IOException(file + " changed while it was being published; publish it again");
    }
  }
}
