package com.lumendome.packager.encode;

/**
 * How one sharp level is encoded.
 *
 * @param width of the whole sphere, in pixels
 * @param crf x264's constant rate factor: 6 more about halves the size
 * @param maxTileBytes about the most that a tile may take, whatever that does to its quality
 * @param thorough whether a full site sells it, so that it is worth more of the encoder's time
 */
record Rendition(int width, double crf, int maxTileBytes, boolean thorough) {
  Rendition(int width, double crf, int maxTileBytes) {
    this(width, crf, maxTileBytes, false);
  }

  Rendition thoroughly() {
    return new Rendition(width, crf, maxTileBytes, true);
  }
}
