package com.lumendome.control.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.control.ControlPart;
import com.lumendome.control.Format;
import com.lumendome.control.PartKind;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/**
 * Notes where each member last joined on a disk that it was not sure of. It does not vote then, so
 * both others hold the entry. A folder that it has left on another machine still has its witness,
 * but lacks that entry. A change is the member's id.
 */
public final class MemberDisks implements ControlPart {
  public static final PartKind<MemberDisks> KIND =
      PartKind.since(Format.OF_0_7, "disks", _ -> new MemberDisks());

  private final Map<String, Long> joinedAt = new TreeMap<>();

  /** The index of that entry, committed or not, or 0. The state is at or past the snapshot. */
  public static long lastJoin(String member, ControlState state, LogHistory history) {
    return history.entries().stream()
        .filter(entry -> entry.change().part().equals(KIND.name()))
        .filter(entry -> new String(entry.change().bytes(), UTF_8).equals(member))
        .mapToLong(LoggedChange::index)
        .reduce(state.part(KIND).joinedAt.getOrDefault(member, 0L), Math::max);
  }

  @Override
  public byte[] apply(long index, byte[] change) {
    joinedAt.put(new String(change, UTF_8), index);
    return new byte[0];
  }

  @Override
  public void save(DataOutput out) throws IOException {
    out.writeInt(joinedAt.size());
    for (Map.Entry<String, Long> each : joinedAt.entrySet()) {
      out.writeUTF(each.getKey());
      out.writeLong(each.getValue());
    }
  }

  @Override
  public void load(DataInput in) throws IOException {
    for (int left = in.readInt(); left > 0; left--) {
      joinedAt.put(in.readUTF(), in.readLong());
    }
  }
}
