package com.lumendome.lab.sim.network;

import com.lumendome.edge.site.link.TcpState;
import com.lumendome.protocol.SiteMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides when what is sent on one {@link Pipe} arrives. */
public interface Carrier {
  /** Takes what the site has sent, on the site's lane, ahead of its arrival. */
  interface Delivery {
    /** Messages that are close in time, each with the time at which it can be read. */
    void messages(List<SiteMessage> messages, long[] arrivalsUs);

    void end(long atUs);
  }

  /** On the viewer's lane: when the answer to a SYN that is sent then is back, or {@code LOST}. */
  long synAnsweredUs(long sentUs);

  /** On the viewer's lane: when the request reaches the edge, if TCP has connected at this time. */
  long requestUs(long connectedUs);

  /** On the viewer's lane: when a message that is sent now arrives, if the site is not cut off. */
  long upUs(long nowUs);

  /** See {@link com.lumendome.player.Dialer.Connection#recordBytes}. */
  default int recordBytes() {
    return 0;
  }

  /** This and the rest are on the site's lane. */
  void send(List<SiteMessage> burst);

  void close();

  /** The site has heard that the viewer is gone. */
  void reset();

  void probeAgain();

  boolean writable();

  @Nullable TcpState tcp();
}
