package com.lumendome.packager.source;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.Causes;
import com.lumendome.media.Digest;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.List;
import java.util.Map;

/** Shows whether a path still leads to the same bytes, since each run of ffmpeg opens it anew. */
public record FileStamp(Path file, Map<String, Object> attributes) {
  static FileStamp of(Path file) throws IOException {
    return new FileStamp(file, Files.readAttributes(file, "unix:ino,size,lastModifiedTime"));
  }

  /** Of a text and then of the files' bytes. */
  public static Digest digest(String text, List<Path> files) throws IOException {
    MessageDigest sha = Digest.sha256();
    sha.update(text.getBytes(UTF_8));
    for (Path file : files) {
      try {
        Files.copy(file, new DigestOutputStream(OutputStream.nullOutputStream(), sha));
      } catch (IOException e) {
        throw new IOException(file + " cannot be read: " + Causes.describe(e), e);
      }
    }
    return Digest.read(ByteBuffer.wrap(sha.digest()));
  }

  public interface Reading<T> {
    T run() throws IOException;
  }

  /** A film that has changed meanwhile explains any other failure, and spoils any result. */
  public <T> T whileUnchanged(Reading<T> reading) throws IOException {
    try {
      return reading.run();
    } finally {
      requireUnchanged();
    }
  }

  public void requireUnchanged() throws IOException {
    if (!equals(of(file))) {
      throw new IOException(
          file
              + " changed while it was being published; if it is still being recorded or copied,"
              + " wait until it is whole, and publish it again");
    }
  }
}
