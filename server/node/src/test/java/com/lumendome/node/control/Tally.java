package com.lumendome.node.control;

import com.lumendome.media.BadInputException;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * A part that lists the numbers proposed to it, and answers how many it has by then, at the length
 * of the change.
 */
public final class Tally implements ControlPart {
  public static final PartKind<Tally> KIND = new PartKind<>("tally", _ -> new Tally());

  public final List<Long> numbers = Collections.synchronizedList(new ArrayList<>());

  public static byte[] change(long number, int bytes) {
    return ByteBuffer.allocate(bytes).putLong(number).array();
  }

  @Override
  public byte[] apply(long index, byte[] change) {
    if (change.length < Long.BYTES) {
      throw new BadInputException("no number");
    }
    numbers.add(ByteBuffer.wrap(change).getLong());
    return change(numbers.size(), change.length);
  }

  @Override
  public void save(DataOutput out) throws IOException {
    out.writeInt(numbers.size());
    for (long number : numbers) {
      out.writeLong(number);
    }
  }

  @Override
  public void load(DataInput in) throws IOException {
    for (int left = in.readInt(); left > 0; left--) {
      numbers.add(in.readLong());
    }
  }
}
