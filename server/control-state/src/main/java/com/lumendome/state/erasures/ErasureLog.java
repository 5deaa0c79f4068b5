package com.lumendome.state.erasures;

import com.lumendome.control.history.Ancestry.EntryName;
import java.io.IOException;

/** The log, for a delete of a show. Calls block, and see every change committed before them. */
public interface ErasureLog {
  /** Throws before the gate, naming the command that passes it. */
  Generations generations() throws IOException;

  EntryName position() throws IOException;

  /** Throws as {@link com.lumendome.control.Outcome#orThrow} does. */
  void commit(ErasureChange change);
}
