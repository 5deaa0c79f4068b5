package com.lumendome.origin.publishing;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Folders;
import com.lumendome.media.Catalog;
import com.lumendome.media.Grid;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.SegmentFiles;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.origin.storage.StoredCopy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * Mends a show that may be on sale, from a sound copy. Each file is swapped whole, so that a
 * reader, or a crash, finds none missing that was there.
 */
record ShowMending(ShowFolder show, ShowFolder sound, Catalog catalog) {
  /** Replaces the segments that are damaged, and then the small files, with the manifest last. */
  void all() throws IOException {
    EachSegment.map(
        catalog.manifest().segments(),
        _ -> {},
        segment -> {
          boolean intact = new SegmentFiles(show, segment).isIntact(catalog.indexDigest(segment));
          if (!intact) {
            segment(segment);
          }
          return intact;
        });
    new Attachments(copyIn(sound)).copyTo(copyIn(show));
    swap(sound.catalog(), show.catalog());

    if (Files.exists(sound.recipe())) {
      swap(sound.recipe(), show.recipe());
    }
    // The show's own may name a film that the sound copy does not know.
    for (String note : StoredCopy.FILM_FILES) {
      Path own = show.path().resolve(note);
      if (Files.exists(sound.path().resolve(note)) && !Files.isRegularFile(own)) {
        swap(sound.path().resolve(note), own);
      }
    }
    swap(sound.manifest(), show.manifest());
    AtomicFiles.sync(show.path());
  }

  void segment(int segment) throws IOException {
    if (!sound.readIndex(segment).digest().equals(catalog.indexDigest(segment))) {
      throw new IOException(
          "segment %d of %s is damaged, and this machine encodes it differently; restore a copy, or unpublish the show and publish it again"
              .formatted(segment, show.path()));
    }
    if (!Files.isDirectory(show.segment(segment))) {
      Folders.delete(show.segment(segment));
      Files.createDirectories(show.segment(segment));
    }
    for (int level = 0; level < Grid.LEVELS; level++) {
      swap(sound.pack(segment, level), show.pack(segment, level));
    }
    swap(sound.index(segment), show.index(segment));
    AtomicFiles.sync(show.segment(segment));
  }

  private static StoredCopy copyIn(ShowFolder folder) {
    return new StoredCopy(
        new FolderStorage(AtomicFiles.folderOf(folder.path())),
        String.valueOf(folder.path().getFileName()));
  }

  /** Copies first, since the show may be a link to another disk. */
  private static void swap(Path from, Path to) throws IOException {
    Path beside = to.resolveSibling("." + to.getFileName() + ".new");
    try {
      AtomicFiles.sync(Files.copy(from, beside, StandardCopyOption.REPLACE_EXISTING));
      if (Files.isDirectory(to)) {
        Folders.delete(to);
      }
      Files.move(beside, to, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(beside);
    }
  }
}
