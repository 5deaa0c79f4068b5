package com.lumendome.origin.storage;

import com.lumendome.origin.storage.ShowStorage.OpenRange;
import com.lumendome.origin.storage.ShowStorage.Span;
import com.lumendome.transport.http.ByteRange;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** The part of a {@link ShowStorage} that answers sites. */
public interface ShowReader {
  /** Opens what a {@link ByteRange#asked} header names. The caller closes the bytes. */
  OpenRange open(String path, String rangeHeader) throws IOException;

  /**
   * Puts the spans' bytes in the buffer, end to end. Throws {@link java.io.EOFException} if a file
   * is too short.
   */
  void read(List<Span> spans, ByteBuffer out) throws IOException;
}
