package com.lumendome.check;

import static com.lumendome.check.record.Spans.FOREVER;

import com.lumendome.check.record.Cursor;
import com.lumendome.check.record.Word;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads one player's lines, and hands each to the part that judges it. */
final class PlayerJudge {
  private final PlayerFacts player;
  private final Evidence evidence;
  private final Holdings holdings;
  private final Findings findings;
  private final Whereabouts whereabouts;
  private final Playback playback;
  private final List<Saved> saved = new ArrayList<>();
  private @Nullable String ownStore;
  private @Nullable Word lastPlayback;
  private long playbackUs = -FOREVER;
  private long leftUs = FOREVER;

  private record Saved(long atUs, long digest) {}

  private PlayerJudge(PlayerFacts player, Evidence evidence, Holdings holdings, Findings findings) {
    this.player = player;
    this.evidence = evidence;
    this.holdings = holdings;
    this.findings = findings;
    whereabouts = new Whereabouts(evidence.run(), player.linkMbps());
    playback = new Playback(player.name(), evidence.show(player.show()), findings);
  }

  /** Judges all the players of one viewer. */
  static void judgeViewer(List<PlayerBlocks> players, Evidence evidence, Findings findings) {
    Holdings holdings = new Holdings(players.getFirst().facts().viewer());
    for (PlayerBlocks blocks : players) {
      new PlayerJudge(blocks.facts(), evidence, holdings, findings).judge(blocks);
    }
    holdings.judge(findings);
  }

  private void judge(PlayerBlocks blocks) {
    for (long offset : blocks.offsets()) {
      readBlock(blocks.file().at(offset));
    }
    if (leftUs == FOREVER || !whereabouts.hasClock()) {
      String missing = leftUs == FOREVER ? "leave" : "clock";
      throw blocks
          .file()
          .error(blocks.offsets().getLast(), player.name() + " has no '" + missing + "' line");
    }
    evidence.playerLeft(whereabouts.runUs(leftUs));
    for (Connection connection : whereabouts.connections.values()) {
      long dialedRunUs = whereabouts.runUs(connection.dialedUs);
      connection.log().ifPresent(log -> log.ranAt(dialedRunUs - Failovers.WELCOME_DELAY_US));
    }
    evidence.originOutages().noteBases(evidence.show(player.show()), whereabouts);
    playback.judgeDeadlines(whereabouts, evidence.originOutages(), player.roundTripUs());
    new Failovers(player.name(), evidence.run().faults(), whereabouts, playback)
        .judge(leftUs, findings);
    for (Saved chunk : saved) {
      evidence
          .traces()
          .judge(player, ownStore, chunk.digest, whereabouts.runUs(chunk.atUs), findings);
    }
  }

  private void readBlock(Cursor in) {
    while (!in.atEndOfFile() && in.peek() != PlayerBlocks.MARK) {
      Word word = in.word();
      if (word == Word.PLAYER) {
        throw in.error("two players are named " + player.name());
      }
      long nowUs = in.number();
      switch (word) {
        case START, SHOWING, PLACE, PLAY, SHOW, PAUSE, UNPAUSE, SEEK, LEAVE ->
            readPlayback(word, nowUs, in);
        default -> readNetwork(word, nowUs, in);
      }
      in.endLine();
    }
  }

  private void readNetwork(Word word, long nowUs, Cursor in) {
    switch (word) {
      case CLOCK -> whereabouts.clock(nowUs, in.number());
      case LINK -> whereabouts.link(nowUs, in.decimal());
      case RATE -> whereabouts.linkRates.add(nowUs, in);
      case DIAL -> dial(nowUs, in);
      case WELCOME -> connection(in).welcome(nowUs, in, evidence);
      case BID -> connection(in).bid(nowUs, in);
      case BEAT -> connection(in).beat(nowUs, in);
      case GRANT -> connection(in).grant(in);
      case PIECE -> connection(in).piece(in);
      case FLOW -> connection(in).flow(nowUs);
      case BASE -> {
        Connection connection = connection(in);
        int segment = in.count();
        connection.base(nowUs, segment);
        playback.base(nowUs, segment);
      }
      case CLOSE -> connection(in).close(nowUs);
      case STORES -> ownStore = evidence.traces().known(in);
      case SAVED -> saved.add(new Saved(nowUs, in.digest()));
      default -> throw in.error("this line belongs in a site's log");
    }
  }

  private void readPlayback(Word word, long nowUs, Cursor in) {
    if ((lastPlayback != null) == (word == Word.START) || leftUs != FOREVER) {
      throw in.error("playback lines begin with one 'start' and end with one 'leave'");
    }
    if (nowUs < playbackUs) {
      throw in.error("playback lines must be in order of time");
    }
    if (word == Word.SHOWING && lastPlayback != Word.START) {
      throw in.error("'showing' comes once, as the next playback line after 'start'");
    }
    if (word == Word.PLACE && lastPlayback != Word.SHOWING) {
      throw in.error("'place' comes once, as the next playback line after 'showing'");
    }
    lastPlayback = word;
    playbackUs = nowUs;
    switch (word) {
      case START -> playback.start(nowUs, in.number(), position(in));
      case SHOWING -> playback.showing(in.number());
      case PLACE -> playback.place(nowUs, position(in));
      case PLAY -> playback.play(nowUs, in.count(), position(in), in.digest());
      case SHOW -> playback.show(in.count(), in.count(), in.count(), in.digest());
      case PAUSE -> playback.pause(nowUs);
      case UNPAUSE -> playback.unpause(nowUs);
      case SEEK -> playback.seek(nowUs, position(in));
      default -> {
        playback.leave(nowUs);
        leftUs = nowUs;
      }
    }
  }

  private void dial(long nowUs, Cursor in) {
    int number = in.count();
    Connection connection =
        new Connection(evidence.run().site(in), nowUs, player, holdings, findings);
    if (whereabouts.connections.put(number, connection) != null) {
      throw in.error("connection " + number + " was dialed before");
    }
  }

  private Connection connection(Cursor in) {
    int number = in.count();
    Connection connection = whereabouts.connections.get(number);
    if (connection == null) {
      throw in.error("connection " + number + " was never dialed");
    }
    return connection;
  }

  private static long position(Cursor in) {
    long positionUs = in.number();
    if (positionUs < 0) {
      throw in.error("a media position cannot be negative");
    }
    return positionUs;
  }
}
