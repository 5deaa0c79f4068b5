package com.lumendome.state.map;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.MapEdition;
import com.lumendome.config.Member;
import com.lumendome.host.Json;
import com.lumendome.media.Digest;
import com.lumendome.state.access.AccessState;
import com.lumendome.transport.http.Request;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** What a node or a command asks about the map, and whom. */
public final class MapQuestions {
  public static final String PATH = "/v1/map";
  public static final String IN_FORCE = PATH + "/in-force";
  public static final String COMMITTED = PATH + "/committed";

  /** Answers like {@link #PATH}, but after a linearizable read. */
  public static final String CURRENT = PATH + "/current";

  private static final int MOST_ORIGINS = 3;

  /**
   * What one copy of the log says after a linearizable read.
   *
   * @param nodes those that the answering node counts in, by that map or by a file that wins over
   *     it
   * @param usedSites see {@link AccessState#usedSites}
   */
  public record Committed(MapEdition map, List<String> nodes, Set<String> usedSites) {}

  private MapQuestions() {}

  /** Origins answer while the registrars are down. */
  static List<Member> sources(ClusterFile cluster) {
    return Stream.concat(
            cluster.registrarGroups().getFirst().stream(),
            cluster.origins().stream().limit(MOST_ORIGINS))
        .toList();
  }

  public static String sourceAt(int turn, ClusterFile cluster) {
    List<Member> sources = sources(cluster);
    return sources.get(Math.floorMod(turn, sources.size())).id();
  }

  /** A question whose answer is empty if the cluster's map is that one. */
  public static String unless(MapEdition held) {
    return PATH + "?unless=" + tag(held) + "&content=" + content(held);
  }

  /** Empty if the asker has the cluster's map. */
  public static Optional<MapState.Editions> read(byte[] answer) {
    return answer.length == 0
        ? Optional.empty()
        : Optional.of(Json.read(answer, MapState.Editions.class));
  }

  /** A restored log may have another map at the same index. */
  public static boolean isHeld(MapEdition edition, Request request) {
    return request.query("unless").equals(Optional.of(tag(edition)))
        && request.query("content").equals(Optional.of(content(edition)));
  }

  private static String content(MapEdition edition) {
    return "%d-%.16s".formatted(edition.version(), Digest.of(edition.packed().getBytes(UTF_8)));
  }

  private static String tag(MapEdition edition) {
    return edition.index() == 0 ? "none" : edition.cluster() + "-" + edition.index();
  }
}
