package com.lumendome.player.report;

import static com.lumendome.media.Numbers.clamp;

import com.lumendome.media.Pose;
import com.lumendome.player.buffer.TileBuffer;
import com.lumendome.player.clock.PlayClock;
import com.lumendome.player.connection.SiteConnection;
import com.lumendome.protocol.Experience;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Psnrs;
import com.lumendome.protocol.SiteMessage.ReportTaken;
import com.lumendome.protocol.SiteMessage.Slowness;
import com.lumendome.protocol.ViewerMessage.Played;
import com.lumendome.protocol.ViewerMessage.Report;
import org.jspecify.annotations.Nullable;

/** Tells the playing site what the viewer has got. Each report is whole, so any may be lost. */
public final class ExperienceReporter {
  /** One message for every forty bids. */
  private static final long PERIOD_US = 10_000_000;

  /** News goes sooner, but a stuttering player must not add to its site's load. */
  private static final long MIN_GAP_US = 500_000;

  /** A site that is short of CPU hears only this often, and when the viewer leaves. */
  private static final long SPARING_US = 30_000_000;

  /** Several sites may keep a player waiting. The last report is confirmed well within this. */
  private static final long WAITING_GAP_US = 1_500_000;

  /** The buffer plays on for 3 s while other sites are asked, and the site listens for 5 s. */
  private static final long DISMISSED_US = 4_000_000;

  private final long viewing;
  private final PlayClock clock;
  private final TileBuffer buffer;
  private final QualityMeter quality = new QualityMeter();

  /** The last connection whose site has asked for reports. An older site would hang up on one. */
  private @Nullable SiteConnection taker;

  /** A connection whose site keeps the player waiting for a welcome, and has just asked. */
  private @Nullable SiteConnection asker;

  /** A connection whose site has objected, and waits to hear how far play has gone on. */
  private @Nullable SiteConnection dismissed;

  /** Since 1970; 0 until a site has told the time. */
  private long startedMs;

  private @Nullable Report sent;
  private boolean sentHere;
  private Experience confirmed = Experience.NONE;
  private boolean taken;
  private boolean toldStalling;
  private long sentAtUs = Long.MIN_VALUE / 2;
  private long openedAtUs = Long.MAX_VALUE;
  private int startupMs;

  /**
   * @param viewing the number that the head trace has too
   */
  public ExperienceReporter(long viewing, PlayClock clock, TileBuffer buffer) {
    this.viewing = viewing;
    this.clock = clock;
    this.buffer = buffer;
  }

  public void receive(SiteConnection from, SiteMessage message) {
    if (message instanceof Psnrs psnrs) {
      quality.learn(psnrs);
    } else if (message instanceof SiteMessage.PartsWanted wanted) {
      from.wantsParts = true;
      startedMs = startedMs == 0 ? wanted.nowMs() - ms(from.heardAtUs - openedAtUs) : startedMs;
    } else if (message instanceof SiteMessage.Goodbye goodbye) {
      if (goodbye.letsPlayOn() && from.equals(taker) && from.wantsParts && from.media != null) {
        hangUp();
        dismissed = from;
        from.keptForLastReport = true;
      }
    } else if (message instanceof ReportTaken answer) {
      if (answer.number() == 0 && from.media == null) {
        asker = from;
      } else if (answer.number() == 0) {
        taker = from;
        sentHere = false;
      } else if (sent != null && answer.number() == sent.number()) {
        confirmed = sent.total();
        taken = true;
      }
    }
  }

  /** The wait for a ticket to open is no part of the start-up. */
  public void restart() {
    openedAtUs = Long.MAX_VALUE;
  }

  /** Takes the level of each tile on screen; null if all that has arrived is drawn. */
  public void observe(Pose pose, byte @Nullable [] drawn, long nowUs) {
    byte[] held = quality.isDue(clock.playedUs()) ? buffer.displayableLevels(nowUs) : null;
    if (held != null) {
      quality.sample(clock.segment(), drawn == null ? held : drawn, pose, clock.playedUs());
    }
  }

  /** For a connection that may get no other. */
  public void sendLast(@Nullable SiteConnection playing, int moves, boolean leaving, long nowUs) {
    if (playing != null && playing.equals(taker)) {
      send(playing, moves, leaving, nowUs);
      sentHere = true;
    } else if (dismissed != null) {
      send(dismissed, moves, leaving, nowUs);
    }
  }

  /** Closes the connection that it has kept for a last report. */
  public void hangUp() {
    if (dismissed != null) {
      dismissed.socket.close();
      dismissed = null;
    }
  }

  public void tick(@Nullable SiteConnection playing, int moves, boolean leaving, long nowUs) {
    openedAtUs = Math.min(openedAtUs, nowUs);
    if (startupMs == 0 && buffer.readyAtUs() <= nowUs) {
      startupMs = Math.max(1, ms(buffer.readyAtUs() - openedAtUs));
    }
    boolean served = playing != null && nowUs < playing.silentFromUs();
    if (playing != null && playing.equals(taker) && isDue(playing, leaving, nowUs)) {
      send(playing, moves, leaving, nowUs);
      sentHere = true;
    } else if (asker != null && asker.asks() && !served && nowUs >= sentAtUs + WAITING_GAP_US) {
      send(asker, moves, leaving, nowUs);
      sentHere = false;
    }
    asker = null;
    if (dismissed != null && (leaving || nowUs - dismissed.heardAtUs >= DISMISSED_US)) {
      if (dismissed.equals(taker)) {
        send(dismissed, moves, leaving, nowUs);
      }
      hangUp();
    }
  }

  private void send(SiteConnection to, int moves, boolean leaving, long nowUs) {
    int number = sent == null ? 1 : sent.number() + 1;
    int ageMs = ms(nowUs - openedAtUs);
    Played played = to.wantsParts ? new Played(startedMs, clock.playedParts()) : null;
    sent =
        new Report(
            viewing, number, ageMs, leaving, clock.finished(), total(moves), confirmed, played);
    to.socket.send(sent);
    sentAtUs = nowUs;
    toldStalling = clock.stalling();
    taken = false;
  }

  /** Whether a site has taken the last report, or none wants it. */
  public boolean isDone() {
    return taker == null || (sent != null && sent.leaving() && taken);
  }

  private boolean isDue(SiteConnection playing, boolean leaving, long nowUs) {
    Experience told = sent == null ? Experience.NONE : sent.total();
    if (leaving) {
      return !(sentHere && sent != null && sent.leaving());
    } else if (nowUs >= playing.silentFromUs()) {
      // A frozen site would count the report when it woke, and the next site would count it too.
      return false;
    } else if (playing.pace.slowness() == Slowness.SHORT_OF_CPU) {
      return nowUs - Math.max(sentAtUs, openedAtUs) >= SPARING_US;
    }
    boolean news =
        (sent != null && (!sentHere || clock.finished() != sent.atEnd()))
            || startupMs != told.startupMs()
            || clock.stalls() != told.stalls()
            || clock.stalling() != toldStalling;
    return nowUs >= sentAtUs + (news ? MIN_GAP_US : PERIOD_US) && (news || sent != null);
  }

  private Experience total(int moves) {
    return new Experience(
        startupMs,
        ms(clock.playedUs()),
        clock.stalls(),
        ms(clock.stalledUs()),
        moves,
        ms(quality.scoredMs() * 1_000),
        quality.quality());
  }

  private static int ms(long us) {
    return clamp(us / 1_000, 0, Integer.MAX_VALUE);
  }
}
