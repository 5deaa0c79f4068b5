package com.lumendome.origin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.node.catalogue.ShowEntry;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;

/**
 * What origins and a publisher that cannot reach the control log tell each other through the
 * storage. A mark says that the catalogue knows every copy that was there after an unpublishing, so
 * that any other came later.
 */
public record UnpublishMarks(ShowStorage storage) {
  static final String FOLDER = ".unpublished";

  private static final String NEWS = FOLDER + "/news";

  void leave(String id, long serial) throws IOException {
    storage.write(FOLDER + "/" + id + "." + serial, new byte[0]);
  }

  /** The serial of each show's latest mark, by its id. */
  Map<String, Long> all() throws IOException {
    Map<String, Long> latest = new HashMap<>();
    for (String name : StoredCopy.among(storage.names(FOLDER))) {
      latest.merge(StoredCopy.idOf(name), ShowEntry.serialIn(name), Math::max);
    }
    return latest;
  }

  /** The serial of the show's latest mark, or 0. */
  public long latest(String id) throws IOException {
    return all().getOrDefault(id, 0L);
  }

  /** Tells origins, which seldom list a bucket, to look at it now. */
  public void announce() throws IOException {
    storage.write(NEWS, UUID.randomUUID().toString().getBytes(UTF_8));
  }

  /** Differs after each {@link #announce}. */
  String news() throws IOException {
    try {
      return new String(storage.read(NEWS), UTF_8);
    } catch (NoSuchFileException noneYet) {
      // To make sure that a file is missing takes a listing each time.
      storage.write(NEWS, new byte[0]);
      return "";
    }
  }
}
