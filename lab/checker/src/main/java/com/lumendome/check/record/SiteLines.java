package com.lumendome.check.record;

/** Reads the ticks and grants of a site's log, one line at a time. */
public final class SiteLines {
  private final Cursor in;

  // The last tick read.
  public long fromUs;
  public long untilUs;

  /** For the base layer, and for other sites. */
  public long allottedBytes;

  public SiteLines(Cursor in, long fromUs, long untilUs) {
    this.in = in;
    this.fromUs = fromUs;
    this.untilUs = untilUs;
  }

  /** Reads the rest of a {@code tick} line. */
  public void tick() {
    long nextFromUs = in.number();
    if (nextFromUs < fromUs) {
      throw in.error("ticks must ascend");
    }
    fromUs = nextFromUs;
    untilUs = in.number();
    long baseBytes = in.number();
    long peerBytes = in.atEndOfLine() ? 0 : in.number();
    allottedBytes = baseBytes + peerBytes;
    if (untilUs <= fromUs || baseBytes < 0 || peerBytes < 0 || allottedBytes < 0) {
      throw in.error("a tick ends after it begins, and allots no fewer than 0 bytes");
    }
    in.endLine();
  }

  /** Reads the rest of a {@code grant} line, after its number. */
  public Grant grant(long number) {
    if (untilUs <= fromUs) {
      throw in.error("a grant comes before the first tick");
    }
    String viewer = in.name();
    int bytes = in.count();
    long endUs = in.atEndOfLine() ? untilUs : in.number();
    if (endUs <= fromUs) {
      throw in.error("the grant ends before it begins");
    }
    in.endLine();
    return new Grant(number, viewer, fromUs, endUs, bytes);
  }
}
