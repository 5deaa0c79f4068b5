package com.lumendome.node;

import com.lumendome.config.ClusterFile;
import com.lumendome.keys.KeysInUse;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What every node answers to {@code GET /v1/status}.
 *
 * @param problem why the node is not ready, if it is not
 * @param ignoredEdit why the cluster file or the keys on disk are not the ones in use, if so
 * @param certificateDaysLeft of the first to end of the certificates in use; absent without TLS
 * @param warnings what the operator should mend, though the node works
 * @param version of the product
 * @param settings the {@link ClusterFile#settingsDigest digest} of the last good cluster file on
 *     its machine
 * @param map the one that it runs on
 * @param addressRanges the digest of the table by which an origin or a site routes
 * @param keys absent before release 0.7.0
 * @param detail figures that depend on the role
 */
public record NodeStatus(
    String id,
    String role,
    long pid,
    long uptimeS,
    @Nullable String problem,
    @Nullable String ignoredEdit,
    @Nullable Long certificateDaysLeft,
    List<String> warnings,
    String version,
    String settings,
    MapUsed map,
    @Nullable String addressRanges,
    @Nullable KeysInUse keys,
    Object detail) {
  public static final String PATH = "/v1/status";

  /** The name of that part in a problem or a warning. */
  public static final String CONTROL_LOG = "the control log";

  /** Whether it says that it, or a node that is not on the map, does not follow the control log. */
  public boolean warnsOfLog() {
    return warnings.stream().anyMatch(warning -> warning.startsWith(CONTROL_LOG + " fails:"));
  }

  /** See {@link ClusterFile#mapVersion} and {@link ClusterFile#mapDigest}. */
  public record MapUsed(int version, String digest) {
    public static MapUsed of(ClusterFile cluster) {
      return new MapUsed(cluster.mapVersion(), cluster.mapDigest());
    }
  }
}
