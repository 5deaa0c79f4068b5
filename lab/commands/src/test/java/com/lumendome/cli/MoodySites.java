package com.lumendome.cli;

import com.lumendome.media.Bytes;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.SiteMessage;
import com.lumendome.protocol.SiteMessage.Neighbor;
import com.lumendome.protocol.SiteMessage.Pace;
import com.lumendome.protocol.SiteMessage.Slowness;
import com.lumendome.protocol.ViewerMessage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Three neighbors and two refuges that answer one player, each as its mood of the moment has it.
 */
final class MoodySites {
  static final List<String> ADDRESSES =
      List.of("wss://home", "wss://near", "wss://far", "wss://refuge", "wss://last");

  /** The player knows these from the start, and learns of the others from them. */
  static final List<String> HOME_REGION = ADDRESSES.subList(0, 3);

  private static final int SEGMENTS = 60;
  private static final int ROUND_TRIP_MS = 60;
  private static final int BEAT_MS = 100;

  /** Each tile is one zero. */
  private static final SegmentIndex INDEX =
      new SegmentIndex(
          Collections.nCopies(
              Grid.LEVELS * Grid.TILES, new SegmentIndex.Entry(1, 30, Digest.of(new byte[1]))));

  private static final Catalog CATALOG =
      Catalog.of("encore", 1, Collections.nCopies(SEGMENTS, INDEX.digest()));

  static final Digest SHOW = CATALOG.manifest().id();

  enum Mood {
    WELL,
    SILENT,
    RESETTING,
    FULL,
    /** It refuses even a last resort, and calls the viewer once the spell is over. */
    WAITING_LINE,
    DRAINING,
    /** It speaks, and sends no base layer. */
    BARREN,
    NO_SOURCE,
    SOURCES_CROWDED,
    SHORT_OF_CPU,
    /** It asks its viewer to move to the next site. */
    STEERING
  }

  /** Outside its spells, a site is well. */
  record Spell(int site, Mood mood, int fromMs, int untilMs) {}

  interface Wire {
    void say(SiteMessage message);

    void reset();
  }

  private final List<Spell> spells;

  MoodySites(List<Spell> spells) {
    this.spells = spells;
  }

  Session accept(String address, Hello hello, Wire wire, int nowMs) {
    return new Session(ADDRESSES.indexOf(address), hello, wire, nowMs);
  }

  private Mood mood(int site, int nowMs) {
    return spells.stream()
        .filter(spell -> spell.site() == site && spell.fromMs() <= nowMs && nowMs < spell.untilMs())
        .map(Spell::mood)
        .findFirst()
        .orElse(Mood.WELL);
  }

  /** A site's end of one connection. */
  final class Session {
    private final int site;
    private final Wire wire;
    private @Nullable Hello ask;
    private int answerAtMs;
    private boolean serving;
    private int nextSegment;
    private @Nullable Pace told;
    private boolean steered;
    private boolean inLine;

    private Session(int site, Hello hello, Wire wire, int nowMs) {
      this.site = site;
      this.wire = wire;
      ask = hello.can(Ability.STANDBY) ? null : hello;
      answerAtMs = nowMs + 2 * ROUND_TRIP_MS;
    }

    void hear(ViewerMessage message, int nowMs) {
      if (message instanceof ViewerMessage.Start
          || message instanceof ViewerMessage.Rest
          || message instanceof ViewerMessage.Ask) {
        ask = message instanceof ViewerMessage.Start start ? start.hello() : null;
        serving = false;
        answerAtMs = nowMs + ROUND_TRIP_MS;
      }
    }

    void step(long positionUs, int nowMs) {
      Mood mood = mood(site, nowMs);
      if (mood == Mood.SILENT || (told == null && nowMs < answerAtMs)) {
        return;
      }
      if (mood == Mood.RESETTING) {
        wire.reset();
        return;
      }
      Pace pace =
          switch (mood) {
            case NO_SOURCE -> new Pace(Slowness.NO_SOURCE, 0, 200);
            case SOURCES_CROWDED -> new Pace(Slowness.SOURCES_CROWDED, 0, 200);
            case SHORT_OF_CPU -> new Pace(Slowness.SHORT_OF_CPU, 500, 400);
            default -> Pace.USUAL;
          };
      if (!pace.equals(told)) {
        told = pace;
        wire.say(pace);
      }
      if (nowMs >= answerAtMs) {
        answerAtMs = Integer.MAX_VALUE;
        answer(mood, nowMs);
      } else if (serving && nowMs % BEAT_MS == 0) {
        serve(mood, positionUs, nowMs);
      } else if (inLine && mood != Mood.WAITING_LINE) {
        inLine = false;
        wire.say(new SiteMessage.YourTurn());
      }
    }

    private void answer(Mood mood, int nowMs) {
      Hello hello = ask;
      if (hello == null) {
        Stream<String> heard =
            others().filter(other -> mood(ADDRESSES.indexOf(other), nowMs) != Mood.SILENT);
        List<String> hears = Stream.concat(Stream.of(ADDRESSES.get(site)), heard).toList();
        boolean full = mood == Mood.FULL || mood == Mood.WAITING_LINE;
        wire.say(new SiteMessage.Ready(full ? 0 : room(site), hears));
      } else if (mood == Mood.WAITING_LINE
          || (mood == Mood.FULL && hello.need() != Hello.Need.LAST_RESORT)) {
        inLine = mood == Mood.WAITING_LINE;
        ask = null;
        answerAtMs = nowMs;
        wire.say(SiteMessage.Goodbye.of(SiteMessage.Reason.FULL, "full"));
      } else {
        serving = true;
        nextSegment = hello.playhead().baseFrom();
        wire.say(new SiteMessage.Welcome(ADDRESSES.get(site), 1, CATALOG.manifest()));
        wire.say(new SiteMessage.Neighbors(listed(true)));
        wire.say(new SiteMessage.Refuges(listed(false)));
      }
    }

    private void serve(Mood mood, long positionUs, int nowMs) {
      wire.say(
          new SiteMessage.Beat(
              nowMs * 1_000L, 0, 0, SiteMessage.Standing.SEATED, mood == Mood.DRAINING));
      if (mood == Mood.STEERING && !steered) {
        steered = true;
        wire.say(new SiteMessage.MoveTo(ADDRESSES.get((site + 1) % ADDRESSES.size())));
      }
      boolean hasBase =
          mood != Mood.BARREN && mood != Mood.NO_SOURCE && mood != Mood.SOURCES_CROWDED;
      if (hasBase && nextSegment <= positionUs / Grid.SEGMENT_US + 10) {
        int segment = nextSegment++;
        int[] sizes = new int[Grid.TILES];
        Arrays.fill(sizes, 1);
        wire.say(
            new SiteMessage.SegmentHead(segment, INDEX.seals(), CATALOG.proof(segment), sizes));
        wire.say(new SiteMessage.BasePiece(segment, 0, new Bytes(ByteBuffer.allocate(Grid.TILES))));
      }
    }

    private Stream<String> others() {
      return ADDRESSES.stream().filter(address -> !address.equals(ADDRESSES.get(site)));
    }

    private List<Neighbor> listed(boolean inOwnRegion) {
      boolean nearHome = HOME_REGION.contains(ADDRESSES.get(site)) == inOwnRegion;
      return others()
          .filter(address -> HOME_REGION.contains(address) == nearHome)
          .map(address -> new Neighbor(address, room(ADDRESSES.indexOf(address))))
          .toList();
    }

    /** They differ, so that no choice of a site is a tie. */
    private static int room(int site) {
      return 500 - 100 * site;
    }
  }
}
