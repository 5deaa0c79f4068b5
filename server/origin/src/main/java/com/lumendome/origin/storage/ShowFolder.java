package com.lumendome.origin.storage;

import com.lumendome.media.Catalog;
import com.lumendome.media.Manifest;
import com.lumendome.media.SegmentIndex;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/** Where the files of one show lie. */
public record ShowFolder(Path path) {
  public Path manifest() {
    return path.resolve("manifest");
  }

  public Path catalog() {
    return path.resolve("catalog");
  }

  /** See {@link CopyLabel}. */
  public Path published() {
    return path.resolve(StoredCopy.DATE_FILE);
  }

  /** See {@code ShowMaker.recipe}. */
  public Path recipe() {
    return path.resolve("recipe");
  }

  public Path segment(int segment) {
    return path.resolve(Integer.toString(segment));
  }

  public Path index(int segment) {
    return segment(segment).resolve("index");
  }

  public Path pack(int segment, int level) {
    return segment(segment).resolve(level + ".pack");
  }

  public Manifest readManifest() throws IOException {
    return Manifest.decode(read(manifest()));
  }

  public Catalog readCatalog() throws IOException {
    return Catalog.decode(readManifest(), read(catalog()));
  }

  public SegmentIndex readIndex(int segment) throws IOException {
    return SegmentIndex.decode(read(index(segment)));
  }

  private static ByteBuffer read(Path file) throws IOException {
    return ByteBuffer.wrap(Files.readAllBytes(file));
  }
}
