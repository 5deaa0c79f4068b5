package com.lumendome.edge.server;

import com.lumendome.control.ControlLog;
import com.lumendome.control.Format;
import com.lumendome.seats.Voucher;
import com.lumendome.state.map.MapState;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Tells a site whether the control log vouches for the groups of registrars that it runs on. */
final class GroupsFollower {
  private record Basis(MapState.Editions maps, boolean pastGate) {}

  private final List<Set<String>> running;
  private final ControlLog log;
  private final Consumer<Voucher> site;
  private @Nullable Basis basis;

  /** The site must begin with {@link Voucher#NOBODY}, since its disk may be old. */
  GroupsFollower(List<Set<String>> running, ControlLog log, Consumer<Voucher> site) {
    this.running = running;
    this.log = log;
    this.site = site;
  }

  void start() {
    log.onChange(this::update);
    update();
  }

  /** Any thread may call it. Once it has returned, the site has been told. */
  synchronized void update() {
    if (!log.caughtUp()) {
      return;
    }
    Basis latest = new Basis(MapState.in(log), log.has(Format.OF_0_7));
    if (latest.equals(basis)) {
      return;
    }
    basis = latest;
    MapState.Editions maps = latest.maps;
    // The first whole map follows the gate by a moment, in which the site goes on as it was.
    if (maps.general().isWhole()) {
      site.accept(Voucher.of(running, maps.general().laterGroups(), maps.latest().laterGroups()));
    } else if (!latest.pastGate) {
      site.accept(Voucher.FIRST_GROUP);
    }
  }
}
