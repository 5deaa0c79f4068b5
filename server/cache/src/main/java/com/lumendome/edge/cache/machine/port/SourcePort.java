package com.lumendome.edge.cache.machine.port;

import java.util.Optional;
import java.util.function.Consumer;

/** The machine's way to stores, origins and neighbors. Each reply comes once, within seconds. */
public interface SourcePort {
  void ask(String source, Wanted wanted, Stripes stripes, Consumer<Answer> reply);

  /**
   * The smallest request that there is. The reply says why, if the source did not answer.
   *
   * @param apart on a connection that no fetch uses
   */
  void ping(String source, boolean apart, Consumer<Optional<String>> reply);
}
