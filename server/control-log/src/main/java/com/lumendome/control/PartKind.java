package com.lumendome.control;

import java.util.function.Function;

/**
 * Names a {@link ControlPart}, on disk and between nodes.
 *
 * @param empty makes an empty one. It may keep the view, but not use it yet
 * @param since the first format in which it exists. Until then it stays empty, is left out of
 *     snapshots, and has its changes refused
 */
public record PartKind<P extends ControlPart>(
    String name, Function<ControlView, P> empty, Format since) {
  /** A part that every format has. */
  public PartKind(String name, Function<ControlView, P> empty) {
    this(name, empty, Format.OF_0_6);
  }

  public static <P extends ControlPart> PartKind<P> since(
      Format format, String name, Function<ControlView, P> empty) {
    return new PartKind<>(name, empty, format);
  }
}
