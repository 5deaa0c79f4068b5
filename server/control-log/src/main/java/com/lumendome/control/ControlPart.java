package com.lumendome.control;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * One named part of the replicated state. Every node must compute the same from the same changes,
 * so a part reads no clock, file or setting. One thread changes it while any thread reads it.
 *
 * <p>Its {@link PartKind} hands it a {@link ControlView} of the state that it belongs to, by which
 * it reads the other parts and the format. Before the gate it must apply, save and load exactly as
 * release 0.6.1 does.
 */
public interface ControlPart {
  /**
   * Applies a committed change, and returns a short result for its proposer. To refuse a change,
   * throw {@code BadInputException} before altering anything.
   *
   * @param index rises with every change of any part, with gaps, and stays below 2^53
   */
  byte[] apply(long index, byte[] change);

  /**
   * Converts this part, at the gate's entry, and must not throw. The parts are converted in the
   * order of {@code ControlParts}, and the view is past the gate only after the last. A log that
   * begins in the present format never calls it.
   */
  default void convert(long index) {}

  void save(DataOutput out) throws IOException;

  /** Called once, on an empty part that nobody reads yet, with what {@link #save} wrote. */
  void load(DataInput in) throws IOException;
}
