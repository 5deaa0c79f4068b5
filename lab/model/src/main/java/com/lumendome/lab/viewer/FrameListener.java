package com.lumendome.lab.viewer;

import com.lumendome.media.Lens;
import com.lumendome.media.Pose;
import com.lumendome.player.Frame;
import org.jspecify.annotations.Nullable;

/** Is told of each frame that one viewer is scored on. */
public interface FrameListener {
  FrameListener NONE = (_, _, _) -> {};

  /** {@code frame} is null if the player had nothing to show. */
  void shown(@Nullable Frame frame, Pose pose, Lens lens);
}
