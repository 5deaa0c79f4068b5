package com.lumendome.packager.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Folders;
import com.lumendome.media.Digest;
import com.lumendome.origin.storage.ShowFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Says what a segment was encoded from, until that is known to be the film's. A run may be killed
 * before it learns of a failed read, so the next keeps only segments for which it decodes the same.
 */
public record SourceNote(ShowFolder draft, int segment) {
  /** Empties the segment's folder first. */
  public void write(Digest source) throws IOException {
    Files.deleteIfExists(draft.index(segment));
    Folders.delete(draft.segment(segment));
    // A resumed publish looks for whole segments up to the first that has no folder.
    Files.createDirectories(draft.segment(segment));
    AtomicFiles.write(file(), source.toString().getBytes(ISO_8859_1));
  }

  public boolean exists() {
    return !Files.notExists(file());
  }

  public boolean contradicts(Digest source) throws IOException {
    return exists() && !Files.readString(file(), ISO_8859_1).equals(source.toString());
  }

  public void delete() throws IOException {
    Files.deleteIfExists(file());
  }

  private Path file() {
    return draft.segment(segment).resolve("source");
  }
}
