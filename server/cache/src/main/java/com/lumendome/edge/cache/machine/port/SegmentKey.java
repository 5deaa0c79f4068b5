package com.lumendome.edge.cache.machine.port;

import com.lumendome.media.Digest;

/** Names one segment of a show, or the show's manifest and catalog. */
public record SegmentKey(Digest show, int segment) {
  private static final int SHOW_FILES = -1;

  public static SegmentKey ofShow(Digest show) {
    return new SegmentKey(show, SHOW_FILES);
  }

  public static SegmentKey of(Wanted wanted) {
    return switch (wanted) {
      case Wanted.ShowFiles files -> ofShow(files.show());
      case Wanted.Head head -> new SegmentKey(head.show(), head.segment());
      case Wanted.Tiles tiles -> new SegmentKey(tiles.show(), tiles.segment());
    };
  }

  public boolean isSegment() {
    return segment != SHOW_FILES;
  }

  /** For an operator, who knows a show by the start of its id. */
  public String brief() {
    String id = show.toString().substring(0, 12);
    return (isSegment() ? "segment " + segment : "the manifest") + " of show " + id;
  }

  @Override
  public String toString() {
    return show + "/" + (isSegment() ? Integer.toString(segment) : "manifest");
  }
}
