package com.lumendome.traces.operator;

import com.lumendome.traces.wire.Entry;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads stores a page at a time, from any thread. */
public interface StorePages {
  /**
   * The entries and notes that follow a key, or none at the end. Throws unless the store is caught
   * up.
   */
  List<Entry> page(String store, byte @Nullable [] afterKey) throws IOException;
}
