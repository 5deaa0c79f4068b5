package com.lumendome.edge.server;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.MapEdition;
import com.lumendome.control.ControlLog;
import com.lumendome.control.Format;
import com.lumendome.edge.server.upgrade.KeepersFloor;
import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.media.BadInputException;
import com.lumendome.state.map.MapState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a machine's share of its site from the control log. While a new map is unconfirmed, the
 * machine has the lower of its two shares, so all shares fall before any rises. It has none before
 * it has caught up, since its disk may be old.
 */
final class ShareFollower {
  private record Basis(ClusterFile running, MapState.Editions maps, boolean pastGate) {}

  private final String id;
  private final ControlLog log;
  private final Supplier<ClusterFile> running;
  private final Consumer<MachineShare> site;
  private @Nullable Basis basis;
  private boolean mayBeLent = true;

  ShareFollower(
      String id, ControlLog log, Supplier<ClusterFile> running, Consumer<MachineShare> site) {
    this.id = id;
    this.log = log;
    this.running = running;
    this.site = site;
  }

  void start() {
    log.onChange(this::update);
    update();
    CompletableFuture.delayedExecutor(KeepersFloor.LENDING.toMillis(), TimeUnit.MILLISECONDS)
        .execute(this::endLending);
  }

  private synchronized void endLending() {
    mayBeLent = false;
    update();
  }

  /** Any thread may call it. Once it has returned, the site has been told. */
  synchronized void update() {
    if (!log.caughtUp()) {
      return;
    }
    Basis latest = new Basis(running.get(), MapState.in(log), log.has(Format.OF_0_7));
    if (latest.equals(basis)) {
      return;
    }
    MachineShare share = MachineShare.of(latest.running, id);
    for (MapEdition map : List.of(latest.maps.general(), latest.maps.latest())) {
      share = share.lower(by(map, latest.running));
    }
    if (latest.pastGate || share.machines() == 1 || !mayBeLent) {
      basis = latest;
      site.accept(latest.pastGate ? share : KeepersFloor.within(share));
    }
  }

  /** A map that clashes with the node's file is one that it reports, and never confirms. */
  private MachineShare by(MapEdition map, ClusterFile cluster) {
    try {
      return MachineShare.of(
          map.version() == 0 ? cluster : cluster.withMap(map, cluster.settings().data()), id);
    } catch (BadInputException clashes) {
      return MachineShare.of(cluster, id);
    }
  }
}
