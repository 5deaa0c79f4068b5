package com.lumendome.s3;

import com.lumendome.origin.storage.ShowStorage.Span;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/**
 * Spans of one file that one request to a bucket covers, with the gaps between them. A view's tiles
 * lie in several rows of a pack, and a request costs more than the bytes between two rows.
 */
record SpanRun(List<Span> spans) {
  /** By an estimate, the origin takes as much CPU for so many bytes as for a request. */
  static final int MOST_GAP_BYTES = 512 << 10;

  /** In the spans' order, without the empty ones. */
  static List<SpanRun> of(List<Span> all) {
    List<SpanRun> runs = new ArrayList<>();
    for (Span span : all.stream().filter(it -> it.length() > 0).toList()) {
      if (runs.isEmpty() || !runs.getLast().isContinuedBy(span)) {
        runs.add(new SpanRun(new ArrayList<>()));
      }
      runs.getLast().spans.add(span);
    }
    return runs;
  }

  String path() {
    return spans.getFirst().path();
  }

  /** As a Range header. */
  String range() {
    return "bytes=" + spans.getFirst().offset() + "-" + (end() - 1);
  }

  /** The spans' bytes, end to end, out of those of the {@link #range}. */
  byte[] cutFrom(InputStream covering) throws IOException {
    DataInputStream in = new DataInputStream(covering);
    byte[] bytes = new byte[spans.stream().mapToInt(Span::length).sum()];
    long at = spans.getFirst().offset();
    int filled = 0;
    for (Span span : spans) {
      in.skipNBytes(span.offset() - at);
      in.readFully(bytes, filled, span.length());
      filled += span.length();
      at = span.offset() + span.length();
    }
    return bytes;
  }

  private long end() {
    return spans.getLast().offset() + spans.getLast().length();
  }

  private boolean isContinuedBy(Span next) {
    long gap = next.offset() - end();
    return next.path().equals(path()) && gap >= 0 && gap <= MOST_GAP_BYTES;
  }
}
