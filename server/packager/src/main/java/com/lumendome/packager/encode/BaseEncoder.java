package com.lumendome.packager.encode;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** How one show's base layer is encoded. */
sealed interface BaseEncoder permits BudgetBase, GopBase {
  /** A simple picture leaves the rest of its bytes to sharp tiles. */
  double MIN_CRF = 27;

  /** Of the base picture, in pixels. */
  int width();

  /** How many seconds it takes at once. */
  int gopSeconds();

  /**
   * The frames of each second of a GOP, in decoding order. It works on one core, and leaves them as
   * one stream in the first second's {@link BasePicture#STREAM}.
   *
   * @param soundBytes what comes on top in all those seconds
   */
  List<List<ByteBuffer>> encode(List<BasePicture> seconds, int soundBytes) throws IOException;
}
