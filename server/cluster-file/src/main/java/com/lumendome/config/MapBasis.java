package com.lumendome.config;

import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which of the cluster's maps a file is an edit of, so that an old file does not undo somebody
 * else's edit. It is noted in a hidden file beside it, and the file itself is left alone.
 */
public record MapBasis(Path file) {
  private static final Logger LOG = LoggerFactory.getLogger(MapBasis.class);

  /** How a file stands to the cluster's latest map. */
  public enum Age {
    /** It founded that map, or was last applied or pulled as that map. */
    CURRENT,
    OUTDATED,
    /** It has never been applied or pulled, like a template that was just filled in. */
    UNKNOWN
  }

  public Age ageOf(ClusterFile own, MapEdition latest) {
    MapEdition noted = note().read();
    // While the log is out of reach, a node tells only the version.
    if (noted.version() > 0 && latest.index() == 0) {
      return noted.version() >= latest.version() ? Age.CURRENT : Age.OUTDATED;
    }
    if (noted.version() > 0 && noted.cluster().equals(latest.cluster())) {
      return noted.equals(latest) ? Age.CURRENT : Age.OUTDATED;
    }
    if (own.mapVersion() >= latest.version() - (latest.isFounding() ? 1 : 0)) {
      return Age.CURRENT;
    }
    return own.mapVersion() > 0 ? Age.OUTDATED : Age.UNKNOWN;
  }

  /** The file that founds a cluster is never applied, so whoever sees that it did notes it. */
  public void noteIfItFounded(MapEdition latest) {
    try {
      if (latest.isFounding()
          && latest.index() > 0
          && !note().read().equals(latest)
          && latest.says(new MapInFile(file).asWritten())) {
        set(latest);
      }
    } catch (BadInputException e) {
      LOG.debug("{} has a mistake, which its reader reports", file, e);
    }
  }

  /** The file may lie in a folder that cannot be written to, and then counts as a template. */
  public void set(MapEdition edition) {
    try {
      note().write(edition);
    } catch (IOException e) {
      LOG.debug("{} cannot be written", note().file(), e);
    }
  }

  private KeptMap note() {
    return new KeptMap(file.resolveSibling("." + file.getFileName() + ".map"));
  }
}
