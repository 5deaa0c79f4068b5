package com.lumendome.edge.server.warming;

import com.lumendome.control.ControlView;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.state.catalogue.Showings;
import com.lumendome.state.placement.StandingOrder;
import com.lumendome.state.placement.WarmOrder;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** What the log asks of one edge, in the log's order, with the showings first. */
record WarmSchedule(List<Claim> claims) {
  /** It spans a night, when links are idle. */
  private static final Duration SHOWING_LEAD = Duration.ofHours(24);

  /** Why a show is wanted. */
  enum Ground {
    ORDER,
    SHOWING,
    /**
     * An order of a show that has been unpublished since, and is back. Its room may have been given
     * away.
     */
    REVIVED_ORDER
  }

  /** One show of one order. A showing counts as an order that is in no log. */
  record Claim(String show, String title, StandingOrder source, Ground ground, long untilMs) {
    WarmOrder order() {
      return source.order();
    }
  }

  /** Of the showings it has those that matter from {@code nowMs} to {@code horizonMs}. */
  static WarmSchedule of(
      ControlView log,
      List<StandingOrder> orders,
      String edge,
      String site,
      long nowMs,
      long horizonMs) {
    ShowCatalogue catalogue = log.part(ShowCatalogue.KIND);
    List<Claim> claims = new ArrayList<>();
    for (Showing showing : log.part(Showings.KIND).toPlace()) {
      long fromMs = showing.startMs() - SHOWING_LEAD.toMillis();
      ShowEntry show = catalogue.listing(showing.show());
      long untilMs = showing.startMs() + 1_000L * show.seconds() - 1;
      if (fromMs <= horizonMs && nowMs <= untilMs && !show.unpublished()) {
        WarmOrder order =
            new WarmOrder(
                playedAt(show, catalogue),
                List.of(),
                List.of(),
                fromMs,
                fromMs,
                showing.startMs(),
                0,
                false);
        StandingOrder source = new StandingOrder(0, order, Map.of());
        order
            .shows()
            .forEach(
                id -> claims.add(new Claim(id, show.title(), source, Ground.SHOWING, untilMs)));
      }
    }
    for (StandingOrder source : orders) {
      for (String id : source.order().shows()) {
        ShowEntry show = catalogue.listing(id);
        if (source.order().isFor(edge, site) && !show.unpublished()) {
          Ground ground =
              source.serials().getOrDefault(id, 0L) == show.serial()
                  ? Ground.ORDER
                  : Ground.REVIVED_ORDER;
          claims.add(new Claim(id, show.title(), source, ground, source.order().untilMs()));
        }
      }
    }
    return new WarmSchedule(claims);
  }

  /** What tickets for a showing of this show name. Its film may have got H.264 only since. */
  private static List<String> playedAt(ShowEntry show, ShowCatalogue catalogue) {
    ShowEntry sold = catalogue.onSale(show.id()).orElse(show);
    return Stream.concat(Stream.of(show, sold), catalogue.twinOf(sold).stream())
        .map(ShowEntry::id)
        .toList();
  }

  List<Claim> at(long atMs) {
    return claims.stream().filter(it -> it.order().fromMs() <= atMs && atMs <= it.untilMs).toList();
  }

  /** The times in this span at which an order begins, is due or has lapsed, and its start. */
  LongStream turns(long fromMs, long untilMs) {
    return claims.stream()
        .flatMapToLong(it -> LongStream.of(it.order().fromMs(), it.order().byMs(), it.untilMs + 1))
        .map(atMs -> Math.max(atMs, fromMs))
        .filter(atMs -> atMs <= untilMs)
        .sorted()
        .distinct();
  }
}
