package com.lumendome.control.client;

import com.lumendome.config.ClusterFile;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.control.history.LogFile;
import com.lumendome.control.wire.LogStanding;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;

/**
 * Lets the folder of a stopped node answer for it, so that a cluster on one machine need not start
 * every node that it lists.
 */
public record LocalFolders(ClusterFile cluster) {
  /**
   * Whether the node belongs on this machine, and has no copy of the log here.
   *
   * @param answers of the nodes that run. If a copy of theirs cannot be seen, as from a container,
   *     a missing file proves nothing
   */
  public boolean isBlank(String id, Map<String, LogStanding> answers) {
    Member node = cluster.find(id).orElse(null);
    if (node == null
        || hasCopy(id)
        || answers.entrySet().stream()
            .anyMatch(it -> it.getValue().last().index() > 0 && !hasCopy(it.getKey()))) {
      return false;
    }
    // An origin or a site may still be elsewhere, with a revocation that a restore has lost.
    boolean founding = answers.values().stream().allMatch(it -> it.last().index() == 0);
    return node.address().isOnThisMachine()
        || ((founding || node.role() == Role.TRACES) && nodesShareThisDisk(answers));
  }

  /** As containers do that have one volume, and an address each. */
  private boolean nodesShareThisDisk(Map<String, LogStanding> answers) {
    return cluster.members().stream()
        .filter(node -> answers.containsKey(node.id()) && node.role() == Role.REGISTRAR)
        .filter(node -> !node.address().isOnThisMachine())
        .anyMatch(node -> Files.exists(folderOf(cluster, node)));
  }

  private boolean hasCopy(String id) {
    return cluster
        .find(id)
        .filter(node -> Files.exists(LogFile.fileIn(folderOf(cluster, node))))
        .isPresent();
  }

  /** Where a node keeps its copy. An origin's own folder holds shows, and may be shared. */
  public static Path folderOf(ClusterFile cluster, Member self) {
    Path usual = cluster.settings().data().resolve(self.id());
    return switch (self.role()) {
      case EDGE, TRACES -> cluster.dataFolder(self.id()).resolve("control");
      // Earlier releases let a registrar name another node's folder.
      case REGISTRAR ->
          self.data() == null
              ? usual.resolve("control")
              : self.data().resolve(self.id() + "-control");
      case ORIGIN -> usual.resolve("control");
    };
  }
}
