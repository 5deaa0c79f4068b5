package com.lumendome.edge.cache.machine.port;

import com.lumendome.media.Payload;
import com.lumendome.transport.pacing.SourceLoad;
import com.lumendome.transport.pacing.Urgency;
import java.util.List;
import java.util.function.Consumer;

/** The machine's way to stores, origins and neighbors. Each reply comes once, within seconds. */
public interface SourcePort {
  void ask(String source, Wanted wanted, Stripes stripes, Urgency urgency, Consumer<Answer> reply);

  /**
   * Says that nobody will look again at the pieces of one answer, so that their memory can take
   * another. It need not be said.
   */
  default void recycle(List<Payload> pieces) {}

  /**
   * The smallest request that there is. The reply is a pong, or says why there was none.
   *
   * @param apart on a connection that no fetch uses
   */
  void ping(String source, boolean apart, Consumer<Answer> reply);

  /** How long an answer that has arrived waits for the site's own CPU. It is asked once a tick. */
  default long lateUs() {
    return 0;
  }

  /** Asks an origin for {@link SourceLoad#SAMPLE_BYTES}. The reply is whether they came. */
  void sample(String origin, Consumer<Boolean> reply);
}
