package com.lumendome.storefront;

import com.lumendome.config.ClusterFile;
import com.lumendome.control.history.Ancestry.EntryName;
import com.lumendome.media.BadInputException;
import com.lumendome.media.CrowdMap;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.catalogue.Version;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.server.TraceServer;
import com.lumendome.traces.wire.MapWindow;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import com.lumendome.transport.http.Turns;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Where people looked. These are the crowd maps that players get, so they name nobody. */
final class HeatMaps {
  static final int MOST_SECONDS = 900;

  /** Few enough that viewers' own maps do not wait for them. */
  private static final int WINDOWS_AT_ONCE = 8;

  /** A store waits up to 5 s for the log, and as long for a map. */
  private static final Duration SILENCE = Duration.ofSeconds(12);

  /** Each tile's mean share of the view, row by row from the top left. */
  private record Second(int atS, double[] shares) {}

  private record Heat(String show, String title, int seconds, List<Second> maps) {}

  private final Turns turns = new Turns(2, "heat maps");
  private final Inquiry inquiry;

  HeatMaps(Inquiry inquiry) {
    this.inquiry = inquiry;
  }

  Response answer(Request request) throws IOException, InterruptedException {
    int fromS = seconds(request.takingOnly("from_s", "until_s"), "from_s", 0);
    int askedUntilS = seconds(request, "until_s", fromS + MOST_SECONDS);
    if (askedUntilS <= fromS || askedUntilS - fromS > MOST_SECONDS) {
      throw new BadInputException("until_s comes 1 to " + MOST_SECONDS + " s after from_s");
    }
    try (Closeable _ = turns.take()) {
      inquiry.catchUp();
      EntryName position = inquiry.log().lastEntry();
      Version version = inquiry.version(request.path("show"));
      ShowEntry show = version.show();
      int untilS = Math.min(askedUntilS, show.seconds());
      ClusterFile cluster = inquiry.cluster();
      StoreGroups groups = new StoreGroups(cluster.openTraceIds());
      List<Digest> ids = version.soldUnder().stream().map(Digest::parse).toList();
      Set<String> failed = ConcurrentHashMap.newKeySet();
      try (OperatorClient client = inquiry.client(cluster, SILENCE)) {
        Map<Integer, Second> maps =
            IntStream.range(fromS / MapWindow.SEGMENTS, Math.ceilDiv(untilS, MapWindow.SEGMENTS))
                .boxed()
                .flatMap(number -> ids.stream().map(id -> new MapWindow(id, number)))
                .gather(
                    Gatherers.mapConcurrent(
                        WINDOWS_AT_ONCE,
                        (MapWindow it) ->
                            fetch(client, groups.forWindow(it), failed, it, position)))
                .flatMap(List::stream)
                .filter(second -> second.atS >= fromS && second.atS < untilS)
                // Viewers of a twin that was sold alone give the seconds that the show lacks.
                .collect(Collectors.toMap(Second::atS, it -> it, (own, _) -> own, TreeMap::new));
        return Response.json(
            new Heat(show.id(), show.title(), show.seconds(), List.copyOf(maps.values())));
      }
    }
  }

  /** A store that has failed is not waited for again. */
  private static List<Second> fetch(
      OperatorClient client,
      List<String> group,
      Set<String> failed,
      MapWindow window,
      EntryName position) {
    String path =
        TraceServer.MAPS_PATH
            + window.show()
            + "/"
            + window.number()
            + "?"
            + TraceServer.query(position);
    String why = "";
    for (String store : group) {
      try {
        if (!failed.contains(store)) {
          return decode(window, client.get(store, path, byte[][].class));
        }
      } catch (IOException | HttpError e) {
        failed.add(store);
        why = ": " + e.getMessage();
      }
    }
    throw new HttpError(503, "no trace store of " + StoreGroups.name(group) + " answers" + why);
  }

  private static List<Second> decode(MapWindow window, byte[][] maps) {
    List<Second> seconds = new ArrayList<>();
    for (int i = 0; i < maps.length; i++) {
      int atS = window.firstSegment() + i;
      CrowdMap.decode(atS, maps[i])
          .map(
              map ->
                  IntStream.range(0, Grid.TILES)
                      .mapToDouble(tile -> Math.round(map.shares()[tile] * 1e4) / 1e4)
                      .toArray())
          .ifPresent(shares -> seconds.add(new Second(atS, shares)));
    }
    return seconds;
  }

  private static int seconds(Request request, String name, int usual) {
    String text = request.query(name).orElse(String.valueOf(usual));
    if (!text.matches("[0-9]{1,6}")) {
      throw new BadInputException(name + " is a whole number of seconds");
    }
    return Integer.parseInt(text);
  }
}
