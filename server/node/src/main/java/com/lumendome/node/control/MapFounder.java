package com.lumendome.node.control;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.MapBasis;
import com.lumendome.config.MapEdition;
import com.lumendome.config.MapInFile;
import com.lumendome.control.ControlLog;
import com.lumendome.control.Format;
import com.lumendome.host.Background;
import com.lumendome.node.Node;
import com.lumendome.state.map.MapState;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives the control log its first whole map, from a registrar's cluster file: when the cluster is
 * new, and when an upgrade passes the gate. Each member tries, and the log takes one of them.
 */
public final class MapFounder {
  private static final int LOOK_MS = 200;
  private static final Logger LOG = LoggerFactory.getLogger(MapFounder.class);

  private final Node node;
  private final ControlLog log;
  private MapEdition seenWhole = MapEdition.NONE;

  private MapFounder(Node node, ControlLog log) {
    this.node = node;
    this.log = log;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It runs until the node closes.
  public static void start(Node node, ControlLog log) {
    ScheduledExecutorService timer = Background.timer("map-founder");
    node.own(timer::shutdownNow);
    timer.scheduleWithFixedDelay(
        new MapFounder(node, log)::look, 0, LOOK_MS, TimeUnit.MILLISECONDS);
  }

  private void look() {
    MapEdition latest = MapState.in(log).latest();
    if (!log.caughtUp()
        || !log.has(Format.OF_0_7)
        || (latest.index() > 0 && latest.equals(seenWhole))) {
      return;
    }
    if (latest.isWhole()) {
      seenWhole = latest;
      new MapBasis(node.clusterFile()).noteIfItFounded(latest);
      return;
    }
    try {
      found(latest);
    } catch (RuntimeException e) {
      // The node's status already says what is wrong with its file.
      LOG.debug("cannot found the cluster's map", e);
    }
  }

  /** A map of release 0.6.1 may be in force, and have folders that this machine's file lacks. */
  private void found(MapEdition older) {
    ClusterFile own = new MapInFile(node.clusterFile()).asWritten();
    ClusterFile first = own;
    if (older.version() > 0) {
      ClusterFile logs = own.withMapAsWritten(older, node.clusterFile());
      boolean isInForce =
          older.version() > own.mapVersion() || logs.mapDigest().equals(own.mapDigest());
      first = isInForce ? logs : own;
    }
    int version = Math.max(older.version(), own.mapVersion()) + 1;
    MapState.found(log, version, MapEdition.packFounding(first)).join();
  }
}
