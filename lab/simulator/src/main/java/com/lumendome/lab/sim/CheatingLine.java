package com.lumendome.lab.sim;

import com.lumendome.player.Dialer;
import com.lumendome.protocol.ViewerMessage;
import com.lumendome.protocol.ViewerMessage.Bid;

/** A connection that distorts an honest player's bids on their way out. */
record CheatingLine(Dialer.Connection line, Cheat cheat, Runnable hangUp)
    implements Dialer.Connection {
  @Override
  public void send(ViewerMessage message) {
    line.send(message instanceof Bid bid ? cheat.distort(bid) : message);
    if (message instanceof Bid bid && cheat.hangsUpAt(bid)) {
      hangUp.run();
    }
  }

  @Override
  public void close() {
    line.close();
  }

  @Override
  public int recordBytes() {
    return line.recordBytes();
  }

  @Override
  public boolean isUnreached() {
    return line.isUnreached();
  }
}
