package com.lumendome.control;

import java.util.List;

/** A {@link ControlPart} that must know which nodes a rebuild of the log goes on without. */
public interface SkipKeeper {
  /** Called like {@link ControlPart#rebuilt}, and after it. The nodes may be running. */
  void skipped(long epoch, List<String> nodes);
}
