package com.lumendome.control;

import java.util.function.Function;

/**
 * Names a {@link ControlPart}, on disk and between nodes.
 *
 * @param empty makes an empty one. It may keep the view, but not use it yet
 * @param needsGate whether it exists only past the {@link FormatGate}. Until then it stays empty,
 *     is left out of snapshots, and has its changes refused
 */
public record PartKind<P extends ControlPart>(
    String name, Function<ControlView, P> empty, boolean needsGate) {
  /** A part that release 0.6.1 has too. */
  public PartKind(String name, Function<ControlView, P> empty) {
    this(name, empty, false);
  }

  public static <P extends ControlPart> PartKind<P> pastGate(
      String name, Function<ControlView, P> empty) {
    return new PartKind<>(name, empty, true);
  }
}
