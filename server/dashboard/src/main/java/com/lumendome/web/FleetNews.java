package com.lumendome.web;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.MapEdition;
import com.lumendome.config.Member;
import com.lumendome.media.BadInputException;
import com.lumendome.routing.HeardSite;
import com.lumendome.state.map.MapClient;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/** Asks a few nodes what they know of all: the sites' reports, and the cluster's map. */
final class FleetNews {
  private volatile Map<String, HeardSite> reports = Map.of();
  private volatile MapEdition map = MapEdition.NONE;
  private final AtomicBoolean askingReports = new AtomicBoolean();
  private final AtomicBoolean askingMap = new AtomicBoolean();
  private final AtomicInteger reportsTurn = new AtomicInteger();
  private final AtomicInteger mapTurn = new AtomicInteger();

  private interface Question {
    void ask(int turn) throws IOException;
  }

  /** By edge. It is empty while no origin answers. */
  Map<String, HeardSite> reports() {
    return reports;
  }

  MapEdition map() {
    return map;
  }

  /** It does not wait for the answers. */
  void ask(ClusterFile cluster, OperatorClient client) {
    start(askingMap, mapTurn, turn -> map = MapClient.latest(client, cluster, turn, map));
    if (cluster.sites().size() > PollPlan.IN_TURN) {
      start(askingReports, reportsTurn, turn -> askReports(client, cluster.origins(), turn));
    }
  }

  private void askReports(OperatorClient client, List<Member> origins, int turn)
      throws IOException {
    Map<String, HeardSite> heard = new HashMap<>();
    try {
      String origin = origins.get(Math.floorMod(turn, origins.size())).id();
      for (HeardSite site : client.get(origin, HeardSite.PATH, HeardSite[].class)) {
        heard.put(site.id(), site);
      }
    } finally {
      reports = heard;
    }
  }

  /** One at a time, and of the same node until that fails. */
  private static void start(AtomicBoolean asking, AtomicInteger turn, Question question) {
    if (asking.compareAndSet(false, true)) {
      Thread.startVirtualThread(
          () -> {
            try {
              question.ask(turn.get());
            } catch (IOException | HttpError | BadInputException e) {
              turn.incrementAndGet();
            } finally {
              asking.set(false);
            }
          });
    }
  }
}
