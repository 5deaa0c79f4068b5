package com.lumendome.config;

import com.lumendome.host.Json;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last map that a node has heard of, on its disk, so that it can start with nobody's help. */
public record KeptMap(Path file) {
  private static final Logger LOG = LoggerFactory.getLogger(KeptMap.class);

  /** Not in the node's own folder, which only the map may name. No id starts with a dot. */
  public static KeptMap of(ClusterFile cluster, String id) {
    return new KeptMap(cluster.settings().data().resolve(".maps", Member.checkId(id)));
  }

  /** A damaged copy counts as none, since the cluster sends it again. */
  public MapEdition read() {
    try {
      MapEdition edition = Json.read(Files.readAllBytes(file), MapEdition.class);
      return edition.version() > 0 && edition.yaml().isEmpty() ? MapEdition.NONE : edition;
    } catch (IOException | BadInputException e) {
      LOG.debug("{} holds no map", file, e);
      return MapEdition.NONE;
    }
  }

  public void write(MapEdition edition) throws IOException {
    AtomicFiles.write(file, Json.write(edition));
  }
}
