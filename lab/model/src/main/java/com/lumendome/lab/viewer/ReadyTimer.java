package com.lumendome.lab.viewer;

import com.lumendome.lab.report.SiteTally;
import com.lumendome.player.Tile;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.ViewerMessage;
import java.util.List;

/** Times a viewer from joining until the base layer of its first segment is complete. */
final class ReadyTimer implements PlayerObserver {
  private final SiteTally tally;
  private final long joinUs;
  private boolean ready;

  /** Where the player last said that it is. Earlier segments of that GOP show nothing. */
  private int segment;

  ReadyTimer(SiteTally tally, long joinUs) {
    this.tally = tally;
    this.joinUs = joinUs;
  }

  @Override
  public void dialed(int connection, String site, Hello hello, long nowUs) {
    segment = hello.playhead().segment();
  }

  @Override
  public void sent(int connection, ViewerMessage message, long nowUs) {
    if (message instanceof ViewerMessage.Bid bid) {
      segment = bid.playhead().segment();
    }
  }

  @Override
  public void baseReady(List<Tile> tiles, long nowUs) {
    if (!ready && tiles.getFirst().segment() >= segment) {
      ready = true;
      tally.ready(nowUs - joinUs);
    }
  }

  @Override
  public void left(long leftUs) {
    if (!ready) {
      tally.neverReady();
    }
  }
}
