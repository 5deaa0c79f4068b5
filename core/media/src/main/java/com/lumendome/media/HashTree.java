package com.lumendome.media;

import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;

/**
 * A binary hash tree. A parent is the SHA-256 of its two children, and a missing right child counts
 * as 32 zero bytes. A short proof ties one leaf, at one position, to the root.
 */
public final class HashTree {
  /** Row after row, from the leaves to the root, each padded with zeros to an even length. */
  private final ByteBuffer nodes;

  private final int start;
  private final int leafCount;

  public HashTree(List<Digest> leaves) {
    byte[] rows = new byte[bytes(leaves.size())];
    nodes = ByteBuffer.wrap(rows);
    start = 0;
    leafCount = leaves.size();
    leaves.forEach(leaf -> leaf.write(nodes));
    hashRows(rows, 0, leafCount);
  }

  /** A view of nodes that have been hashed, and lie in the buffer from {@code start} on. */
  HashTree(ByteBuffer nodes, int start, int leafCount) {
    this.nodes = nodes;
    this.start = start;
    this.leafCount = leafCount;
  }

  /** What the nodes of a tree of this many leaves take. */
  static int bytes(int leaves) {
    int count = 1;
    for (int width = leaves; width > 1; width = above(width)) {
      count += 2 * above(width);
    }
    return count * Digest.BYTES;
  }

  /** Fills in the rows above the leaves, which lie at {@code start} with zeros after them. */
  static void hashRows(byte[] nodes, int start, int leaves) {
    int at = start;
    for (int width = leaves; width > 1; width = above(width)) {
      int end = at + 2 * above(width) * Digest.BYTES;
      for (int to = end; at < end; at += 2 * Digest.BYTES, to += Digest.BYTES) {
        Digest.hashPair(nodes, at, to);
      }
    }
  }

  /** The length of every proof in a tree of this many leaves. */
  public static int depth(int leaves) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(leaves - 1);
  }

  /** Whether {@code leaf} stands at {@code position} among the {@code leaves} under the root. */
  public static boolean proves(
      Digest root, int leaves, int position, Digest leaf, List<Digest> proof) {
    if (position < 0 || position >= leaves || proof.size() != depth(leaves)) {
      return false;
    }
    // Only a simulation hands a player the tree's own view. One that is decoded is always hashed.
    if (proof instanceof Proof own && own.joins(position, leaf, root)) {
      return true;
    }
    // Each hash is written to the side on which it stands in the row above.
    ByteBuffer pair = ByteBuffer.allocate(2 * Digest.BYTES);
    put(leaf, pair, position);
    for (int height = 0; height < proof.size(); height++) {
      put(proof.get(height), pair, (position >> height) ^ 1);
      Digest.hashPair(pair.array(), 0, sideOffset(position >> (height + 1)));
    }
    ((Buffer) pair).position(0);
    return Digest.read(pair).equals(root);
  }

  private static void put(Digest node, ByteBuffer pair, int position) {
    ((Buffer) pair).position(sideOffset(position));
    node.write(pair);
  }

  private static int sideOffset(int position) {
    return (position & 1) * Digest.BYTES;
  }

  /** Puts digests end to end. A tree's own proof goes without making an object of each. */
  public static void write(List<Digest> digests, ByteBuffer out) {
    if (digests instanceof Proof own) {
      own.write(out);
    } else {
      digests.forEach(digest -> digest.write(out));
    }
  }

  HashTree outsideHeap() {
    ByteBuffer all = nodes.duplicate();
    ((Buffer) all).clear();
    return new HashTree(ByteBuffer.allocateDirect(all.capacity()).put(all), start, leafCount);
  }

  public Digest root() {
    return node(bytes(leafCount) / Digest.BYTES - 1);
  }

  public List<Digest> leaves() {
    return new AbstractList<>() {
      @Override
      public Digest get(int position) {
        return node(Objects.checkIndex(position, leafCount));
      }

      @Override
      public int size() {
        return leafCount;
      }
    };
  }

  /**
   * The siblings on the way from a leaf to the root. It is a view, so a site's thread copies
   * nothing, and only the thread that writes a proof reads it.
   */
  public List<Digest> proof(int position) {
    return new Proof(position);
  }

  private final class Proof extends AbstractList<Digest> {
    private final int position;

    Proof(int position) {
      this.position = position;
    }

    @Override
    public Digest get(int height) {
      int row = 0;
      int width = leafCount;
      for (int below = Objects.checkIndex(height, size()); below > 0; below--) {
        width = above(width);
        row += 2 * width;
      }
      return node(row + ((position >> height) ^ 1));
    }

    @Override
    public int size() {
      return depth(leafCount);
    }

    void write(ByteBuffer out) {
      int row = 0;
      for (int width = leafCount, at = position; width > 1; width = above(width), at >>= 1) {
        int from = start + (row + (at ^ 1)) * Digest.BYTES;
        for (int word = 0; word < Digest.BYTES; word += Long.BYTES) {
          out.putLong(nodes.getLong(from + word));
        }
        row += 2 * above(width);
      }
    }

    /** Whether this is the very path that its tree hashed when it was made. */
    boolean joins(int at, Digest leaf, Digest root) {
      return at == position && at < leafCount && node(at).equals(leaf) && root().equals(root);
    }
  }

  private static int above(int width) {
    return (width + 1) / 2;
  }

  private Digest node(int number) {
    int at = start + number * Digest.BYTES;
    return new Digest(
        nodes.getLong(at), nodes.getLong(at + 8), nodes.getLong(at + 16), nodes.getLong(at + 24));
  }
}
