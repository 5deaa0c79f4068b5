package com.lumendome.control;

import com.lumendome.media.BadInputException;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The parts of one copy of the control state, and their way through the {@link FormatGate}. */
public final class PartSet {
  private record Held(PartKind<?> kind, ControlPart part) {}

  /** The gate's own part is first, so that the others know the format when they are loaded. */
  private final Map<String, Held> byName = new LinkedHashMap<>();

  /** They begin empty, in the newest format. */
  public PartSet(List<PartKind<?>> kinds, ControlView state) {
    Stream.concat(Stream.of(FormatGate.KIND), kinds.stream())
        .forEach(kind -> byName.put(kind.name(), new Held(kind, kind.empty().apply(state))));
  }

  @SuppressWarnings("unchecked") // Each kind made its own part.
  public <P extends ControlPart> P part(PartKind<P> kind) {
    return (P) Objects.requireNonNull(byName.get(kind.name()), kind.name()).part;
  }

  public Stream<ControlPart> all() {
    return byName.values().stream().map(Held::part);
  }

  /** For empty parts, in a log that began in this format. */
  public void beginIn(Format format) {
    gate().beginIn(format);
  }

  /** As {@link ControlPart#apply}. */
  public byte[] apply(long index, String name, byte[] change) {
    Held held = byName.get(name);
    if (held == null) {
      throw new BadInputException("the control state has no such part");
    }
    if (held.part == gate()) {
      convertUpTo(FormatGate.formatAfter(change), index);
    }
    if (!exists(held)) {
      throw new BadInputException(String.valueOf(FormatGate.closedTo("this").getMessage()));
    }
    return held.part.apply(index, change);
  }

  private void convertUpTo(Format last, long index) {
    for (Format to : Format.values()) {
      if (last.includes(to) && !gate().format().includes(to)) {
        all().skip(1).forEach(part -> part.convert(to, index));
        gate().convert(to, index);
      }
    }
  }

  /** Saves the format, and the parts whose names are {@code wanted}. */
  public void save(DataOutput out, Predicate<String> wanted) throws IOException {
    for (Held held : byName.values()) {
      if (exists(held) && (held.part == gate() || wanted.test(held.kind.name()))) {
        out.writeUTF(held.kind.name());
        held.part.save(out);
      }
    }
  }

  public void load(DataInputStream in) throws IOException {
    beginIn(Format.OF_0_6);
    while (in.available() > 0) {
      String name = in.readUTF();
      Held held = byName.get(name);
      if (held == null) {
        throw new IOException("its part '" + name + "' is from a later release");
      }
      held.part.load(in);
    }
  }

  private boolean exists(Held held) {
    return gate().format().includes(held.kind.since());
  }

  private FormatGate gate() {
    return part(FormatGate.KIND);
  }
}
