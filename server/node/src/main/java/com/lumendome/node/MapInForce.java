package com.lumendome.node;

import com.lumendome.node.config.ClusterFile;
import com.lumendome.node.config.KeptMap;
import com.lumendome.node.config.MapEdition;
import com.lumendome.node.map.MapClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Chooses between a node's cluster file and the cluster's map, and keeps the latter on disk. */
final class MapInForce {
  private final Path file;
  private final KeptMap kept;
  private MapEdition onDisk;
  private volatile MapEdition heard;

  /** The file as it was when its map was last in force, or when it got its version. */
  private ClusterFile accepted;

  private Optional<String> overruledEdit = Optional.empty();
  private Optional<String> diskFailure = Optional.empty();

  MapInForce(Path file, ClusterFile own, String id) {
    this.file = file;
    kept = KeptMap.of(own, id);
    onDisk = kept.read();
    heard = MapClient.atStart(own, id, file);
    accepted = own;
  }

  /** Any thread may call it, and it does not block. */
  synchronized void hear(MapEdition edition) {
    if (edition.replaces(heard)) {
      heard = edition;
    }
  }

  MapEdition heard() {
    return heard;
  }

  /** The latest that it has heard. It is saved first, so that no restart goes back on it. */
  MapEdition save() {
    MapEdition edition = heard;
    try {
      if (!edition.equals(onDisk)) {
        kept.write(edition);
        onDisk = edition;
      }
      diskFailure = Optional.empty();
    } catch (IOException e) {
      diskFailure =
          Optional.of("it cannot keep the cluster's map for its next start: " + Causes.describe(e));
    }
    return edition;
  }

  ClusterFile choose(ClusterFile own, MapEdition edition) {
    if (own.mapVersion() >= edition.version() || own.mapVersion() != accepted.mapVersion()) {
      accepted = own;
    }
    ClusterFile chosen = own.under(edition, file);
    overruledEdit =
        own.equals(accepted)
                || List.of(accepted.mapDigest(), chosen.mapDigest()).contains(own.mapDigest())
            ? Optional.empty()
            : Optional.of(
                "its file's sites are an edit of map %d, but the cluster has map %d; see 'lumen map pull'"
                    .formatted(own.mapVersion(), edition.version()));
    return chosen;
  }

  Stream<String> problems() {
    return Stream.concat(overruledEdit.stream(), diskFailure.stream());
  }
}
