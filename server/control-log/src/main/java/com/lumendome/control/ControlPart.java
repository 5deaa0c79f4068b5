package com.lumendome.control;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * One named part of the replicated state. Every node must compute the same from the same changes,
 * so a part reads no clock, file or setting. One thread changes it while any thread reads it.
 *
 * <p>Its {@link PartKind} hands it a {@link ControlView} of the state that it belongs to, by which
 * it reads the other parts and the format. In each {@link Format} it must apply, save and load
 * exactly as the release that began that format does.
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
   * Converts this part from the format before {@code to}, at a gate's entry, and must not throw.
   * The parts are converted in the order of {@code ControlParts}, and the view has the format only
   * after the last. It is called for each step, and never for the format in which a log began.
   */
  default void convert(Format to, long index) {}

  /**
   * A rebuild makes this copy the start of a generation, which may lack what others went on to do.
   * Only the rebuilding member calls it, and all take its snapshot. It must not throw.
   *
   * @param epoch a random number, which no other rebuild has
   */
  default void rebuilt(long epoch) {}

  /** The log waits for this, so whatever can be large goes through {@link StateImage}. */
  void save(DataOutput out) throws IOException;

  /** Called once, on an empty part that nobody reads yet, with what {@link #save} wrote. */
  void load(DataInput in) throws IOException;
}
