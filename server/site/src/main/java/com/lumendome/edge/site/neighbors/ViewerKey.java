package com.lumendome.edge.site.neighbors;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;

/**
 * The 64 bits by which machines name a viewer to each other. The upper half is the name's {@link
 * String#hashCode}, which names as plain as "Aa" and "BB" share. The lower half is from its
 * SHA-256.
 */
public final class ViewerKey {
  private ViewerKey() {}

  public static long of(String viewer) {
    int lower = (int) Digest.of(viewer.getBytes(UTF_8)).word0();
    return ((long) viewer.hashCode() << Integer.SIZE) | Integer.toUnsignedLong(lower);
  }
}
