package com.lumendome.webcore;

import com.lumendome.player.Holdup;
import com.lumendome.player.PlaybackState;
import com.lumendome.player.Player;
import com.lumendome.player.PlayerDetails;
import com.lumendome.player.PlayerStats;
import org.teavm.jso.JSExport;
import org.teavm.jso.JSProperty;

/** The player at one moment, in the page's words and units. Read it before the next call. */
public final class WebStatus {
  private final Player player;
  private final PlaybackState state;
  private final PlayerStats stats;
  private final PlayerDetails details;
  private final long nowUs;

  WebStatus(Player player, long nowUs) {
    this.player = player;
    this.nowUs = nowUs;
    state = player.state(nowUs);
    stats = player.stats();
    details = player.details();
  }

  @JSExport
  @JSProperty
  public String getState() {
    return switch (state) {
      case CONNECTING -> "loading";
      case WAITING -> details.isAheadOfShowing(nowUs) ? "held" : "loading";
      case STOPPED -> player.ended() ? "ended" : "paused";
      default -> WebWiring.word(state);
    };
  }

  @JSExport
  @JSProperty
  public double getPositionMs() {
    return stats.positionUs() / 1e3;
  }

  @JSExport
  @JSProperty
  public double getBufferedMs() {
    return stats.bufferedUs() / 1e3;
  }

  @JSExport
  @JSProperty
  public int getStalls() {
    return details.interruptions();
  }

  @JSExport
  @JSProperty
  public double getUntilStartMs() {
    return player.untilStartUs(nowUs) / 1e3;
  }

  @JSExport
  @JSProperty
  public boolean isLedByShowing() {
    return details.isLedByShowing(nowUs);
  }

  @JSExport
  @JSProperty
  public boolean isShowingOver() {
    return details.isShowingOver(nowUs);
  }

  @JSExport
  @JSProperty
  public String getPass() {
    return player.ticket();
  }

  @JSExport
  @JSProperty
  public String getSite() {
    return stats.site();
  }

  @JSExport
  @JSProperty
  public String getAddress() {
    return details.playingAddress();
  }

  @JSExport
  @JSProperty
  public String getHome() {
    return details.homeAddress();
  }

  @JSExport
  @JSProperty
  public String[] getHeardOf() {
    return details.knownAddresses().toArray(new String[0]);
  }

  @JSExport
  @JSProperty
  public int getMoves() {
    return stats.moves();
  }

  @JSExport
  @JSProperty
  public int getLinkRate() {
    return stats.linkBytesPerSecond();
  }

  @JSExport
  @JSProperty
  public double getRoundTripMs() {
    return stats.roundTripUs() / 1e3;
  }

  @JSExport
  @JSProperty
  public int getRejected() {
    return stats.rejected();
  }

  @JSExport
  @JSProperty
  public int getLostChunks() {
    return stats.lostChunks();
  }

  @JSExport
  @JSProperty
  public boolean isDone() {
    return player.hasLeft();
  }

  /** Its kind, its site and that site's slowness. */
  @JSExport
  @JSProperty
  public String[] getHoldup() {
    Holdup it = details.holdup(nowUs);
    return new String[] {WebWiring.word(it.kind()), it.site(), WebWiring.word(it.slowness())};
  }
}
