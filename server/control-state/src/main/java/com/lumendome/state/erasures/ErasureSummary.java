package com.lumendome.state.erasures;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.Json;
import com.lumendome.media.Digest;
import java.util.Map;
import java.util.Set;

/**
 * The {@link Erasures} at one moment, without the list of bans.
 *
 * @param inForce whether the log has taken over the stores, or has decided a delete. From then on
 *     only stores that it {@link #owns} may serve
 * @param awaitsImport whether the cluster has deletes of an earlier release that the log may lack
 * @param lineages those of the stores that were taken over
 * @param shows by id, those that were deleted or restored
 */
public record ErasureSummary(
    String cluster,
    boolean inForce,
    boolean awaitsImport,
    Set<Long> lineages,
    Map<String, ShowEras> shows) {
  public ErasureSummary {
    Json.requirePresent(cluster, lineages, shows);
  }

  public ShowEras of(String show) {
    return shows.getOrDefault(show, ShowEras.first(cluster));
  }

  /** For a group of stores that begins empty. The upper half names the cluster. */
  public long newLineage(int random) {
    return (Digest.of(cluster.getBytes(UTF_8)).word0() << 32) | Integer.toUnsignedLong(random);
  }

  /** Whether disks of this lineage count shows' generations as this log does. */
  public boolean owns(long lineage) {
    return lineages.contains(lineage) || lineage == newLineage((int) lineage);
  }
}
