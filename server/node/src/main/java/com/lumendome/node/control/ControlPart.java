package com.lumendome.node.control;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * One named part of the replicated state. Every node must compute the same from the same changes,
 * so a part reads no clock, file or setting. One thread changes it while any thread reads it.
 */
public interface ControlPart {
  /**
   * Applies a committed change, and returns a short result for its proposer. To refuse a change,
   * throw {@code BadInputException} before altering anything.
   *
   * @param index rises with every change of any part, with gaps, and stays below 2^53
   */
  byte[] apply(long index, byte[] change);

  void save(DataOutput out) throws IOException;

  /** Called once, on an empty part that nobody reads yet, with what {@link #save} wrote. */
  void load(DataInput in) throws IOException;
}
