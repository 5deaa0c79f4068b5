package com.lumendome.media;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A manifest with the digest of each segment's index. Stored as those digests, end to end. */
public final class Catalog {
  private final Manifest manifest;
  private final HashTree tree;

  private Catalog(Manifest manifest, HashTree tree) {
    this.manifest = manifest;
    this.tree = tree;
  }

  public static Catalog of(String title, double byteScale, List<Digest> indexDigests) {
    HashTree tree = new HashTree(indexDigests);
    return new Catalog(new Manifest(title, indexDigests.size(), byteScale, tree.root()), tree);
  }

  /** Of a real show. */
  public static Catalog of(String title, VideoFormat video, List<Digest> indexDigests) {
    HashTree tree = new HashTree(indexDigests);
    return new Catalog(new Manifest(title, indexDigests.size(), 1, tree.root(), video), tree);
  }

  /** Reads a catalog, and refuses one that the manifest does not vouch for. */
  public static Catalog decode(Manifest manifest, ByteBuffer in) {
    if (in.remaining() != manifest.segments() * Digest.BYTES) {
      throw new BadInputException("the catalog's length does not match its manifest");
    }
    List<Digest> digests = new ArrayList<>(manifest.segments());
    while (in.hasRemaining()) {
      digests.add(Digest.read(in));
    }
    HashTree tree = new HashTree(digests);
    if (!tree.root().equals(manifest.root())) {
      throw new BadInputException("the catalog does not match its manifest");
    }
    return new Catalog(manifest, tree);
  }

  public byte[] encode() {
    ByteBuffer out = ByteBuffer.allocate(manifest.segments() * Digest.BYTES);
    tree.leaves().forEach(digest -> digest.write(out));
    return out.array();
  }

  /** The same, with its 64 bytes for each segment in a direct buffer. */
  public Catalog outsideHeap() {
    return new Catalog(manifest, tree.outsideHeap());
  }

  public Manifest manifest() {
    return manifest;
  }

  public Digest indexDigest(int segment) {
    return tree.leaves().get(segment);
  }

  /** Ties a segment's index to the manifest. */
  public List<Digest> proof(int segment) {
    return tree.proof(segment);
  }
}
