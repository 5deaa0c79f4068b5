package com.lumendome.packager.container;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/** Reads a part of a file. */
public final class FileRange {
  private FileRange() {}

  /** The buffer's limit is where the file ended, and its capacity is the length. */
  public static ByteBuffer read(FileChannel channel, long from, int length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(length);
    while (channel.read(bytes, from + bytes.position()) > 0) {
      // Until the buffer is full or the file ends.
    }
    return bytes.flip();
  }
}
