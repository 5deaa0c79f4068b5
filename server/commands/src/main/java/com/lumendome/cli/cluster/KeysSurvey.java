package com.lumendome.cli.cluster;

import com.lumendome.config.ClusterFile;
import com.lumendome.keys.Keys;
import com.lumendome.keys.KeysInUse;
import com.lumendome.keys.Privilege;
import com.lumendome.keys.Tickets;
import com.lumendome.media.BadInputException;
import com.lumendome.node.NodeStatus;
import java.nio.file.Files;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Finds the nodes that a new certificate, credential or ticket key has not reached. */
final class KeysSurvey {
  private static final String ADVICE = ". Run 'lumen keys export', and copy the keys there";

  private KeysSurvey() {}

  /** Only the operator's keys folder can say which are the present ones. */
  static List<String> mismatches(ClusterFile cluster, MapSurvey survey) {
    Keys keys = new Keys(cluster.settings().keys());
    if (Files.notExists(keys.tokenFile(Privilege.OPERATOR))
        || Files.notExists(keys.folder().resolve(Privilege.OPERATOR.digestsFile()))) {
      return List.of();
    }
    List<String> certificates = new ArrayList<>();
    List<String> credentials = new ArrayList<>();
    List<String> ticketKeys = new ArrayList<>();
    try {
      Optional<String> newest = new Tickets(keys, InstantSource.system()).newestKey();
      String accepted =
          KeysInUse.nameOf(
              Stream.of(Privilege.values()).flatMap(it -> keys.tokenDigests(it).stream()).toList());
      for (NodeStatus node : survey.statuses().toList()) {
        KeysInUse used = node.keys();
        if (used != null && !used.credentials().equals(accepted)) {
          credentials.add(node.id());
        }
        if (used != null && !newest.equals(Optional.ofNullable(used.ticketKey()))) {
          ticketKeys.add(node.id());
        }
        if (used != null
            && used.certificate() != null
            && Files.exists(keys.identityFile(node.id()))
            && !KeysInUse.serialOf(keys.identity(node.id()).certificate())
                .equals(used.certificate())) {
          certificates.add(node.id());
        }
      }
    } catch (BadInputException damaged) {
      return List.of("the nodes' keys cannot be compared with these: " + damaged.getMessage());
    }
    List<String> lines = new ArrayList<>();
    if (!certificates.isEmpty()) {
      lines.add(
          "these nodes have an old certificate, or another than this keys folder: "
              + String.join(", ", certificates)
              + ADVICE);
    }
    if (!credentials.isEmpty()) {
      lines.add(
          "these nodes take other credentials than this keys folder lists: "
              + String.join(", ", credentials)
              + ADVICE);
    }
    if (!ticketKeys.isEmpty()) {
      lines.add(
          "these nodes have another newest ticket key than this keys folder: "
              + String.join(", ", ticketKeys)
              + ADVICE);
    }
    return lines;
  }
}
