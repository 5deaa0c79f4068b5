package com.lumendome.traces;

/**
 * Keeps the uploads of one connection from crossing a show's delete. A player that loses a site
 * saves its chunks through another, and the first copies may arrive long after the delete has
 * erased those.
 *
 * <p>So a connection keeps the generation in which it opened. It moves to a later one only once its
 * player has reported bytes that were sent after the site knew of that. A connection keeps its
 * order, so whatever comes then was sent after the delete. The fence must therefore be made before
 * the player can send anything, and see its uploads and reports in the order in which they came.
 */
public final class UploadFence {

  private int generation;
  private int awaited;
  private long sentBytesThen;
  private long receivedBytes = -1;

  public UploadFence(int generation) {

    this.generation = generation;
    this.awaited = generation;
  }

  /** Takes the player's count of the bytes that it has received on this connection. */
  public void reported(long bytes) {
    receivedBytes = bytes;
  }

  /** Whether the player reports nothing as received, though it must have had its welcome. */
  public boolean countsNothing() {
    return receivedBytes == 0;
  }

  /**
   * Whether an upload that has just come may be saved in the show's present generation. If not, it
   * must hear retry, which only a player that still wants it saved will heed.
   *
   * @param sentBytes all that the site has sent on this connection
   */
  public boolean admits(int present, long sentBytes) {
    if (present != awaited) {
      awaited = present;
      sentBytesThen = sentBytes;
    } else if (receivedBytes > sentBytesThen) {
      generation = present;
    }
    return generation == present;
  }
}
