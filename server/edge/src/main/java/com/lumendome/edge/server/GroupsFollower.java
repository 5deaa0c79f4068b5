package com.lumendome.edge.server;

import com.lumendome.config.ClusterFile;
import com.lumendome.control.ControlLog;
import com.lumendome.control.Format;
import com.lumendome.seats.Voucher;
import com.lumendome.state.map.Fences;
import com.lumendome.state.map.MapState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a site whether the control log vouches for its seats: for the groups of registrars that it
 * runs on, and for the {@link Fences} around machines that may share its link.
 */
final class GroupsFollower {
  private record Basis(MapState.Editions maps, boolean pastGate, boolean awaitsFence) {}

  private final String id;
  private final List<List<String>> groups;
  private final List<Set<String>> running;
  private final ControlLog log;
  private final Consumer<Voucher> site;
  private @Nullable Basis basis;

  /** The site must begin with {@link Voucher#NOBODY}, since its disk may be old. */
  GroupsFollower(String id, ClusterFile atStart, ControlLog log, Consumer<Voucher> site) {
    this.id = id;
    groups = atStart.registrarIds();
    running = atStart.laterGroups();
    this.log = log;
    this.site = site;
  }

  void start() {
    log.onChange(this::update);
    update();
  }

  /** For the operator, while a fence keeps this machine from granting. */
  Optional<String> warning() {
    List<String> machines = awaited();
    return log.part(Fences.KIND).gapsAround(machines, groups).stream()
        .findFirst()
        .map(
            group ->
                "it sends only the base layer until most of %s have fenced %s, which may share its link. If those registrars are not running, name them with 'lumen map apply --stopped'"
                    .formatted(String.join(", ", group), String.join(", ", machines)));
  }

  private List<String> awaited() {
    return log.part(Fences.KIND).awaitedBy(id, groups);
  }

  /** Any thread may call it. Once it has returned, the site has been told. */
  synchronized void update() {
    if (!log.caughtUp()) {
      return;
    }
    Basis latest = new Basis(MapState.in(log), log.has(Format.OF_0_7), !awaited().isEmpty());
    if (latest.equals(basis)) {
      return;
    }
    basis = latest;
    MapState.Editions maps = latest.maps;
    // The first whole map follows the gate by a moment, in which the site goes on as it was.
    if (latest.awaitsFence) {
      site.accept(Voucher.NOBODY);
    } else if (maps.general().isWhole()) {
      site.accept(Voucher.of(running, maps.general().laterGroups(), maps.latest().laterGroups()));
    } else if (!latest.pastGate) {
      site.accept(Voucher.FIRST_GROUP);
    }
  }
}
