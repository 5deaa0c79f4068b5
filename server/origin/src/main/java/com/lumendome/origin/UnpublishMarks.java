package com.lumendome.origin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.Digest;
import com.lumendome.node.tickets.AccessRules;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * Tells a copy of a show that was published after its unpublishing from one that was left over.
 * Each unpublishing has a serial, and each copy has a stamp. Either command picks a number above
 * all those of the other that it can find, and no lower than its wall clock. A mark beside the
 * shows says that a copy there whose stamp reaches that serial came after it; see {@link
 * CopyOrder}.
 */
public record UnpublishMarks(ShowStorage storage) {
  public static final String STAMP_FILE = "after-unpublish";
  public static final String FOLDER = ".unpublished";

  private static final String NEWS = FOLDER + "/news";

  /** Leaves room for later serials in a long. */
  private static final String SERIAL = "[0-9]{1,18}";

  public void leave(Digest show, long serial) throws IOException {
    storage.write(FOLDER + "/" + show + "." + serial, new byte[0]);
  }

  /**
   * For a publisher that has stamped its copy: marks the unpublishing that the nodes told it of.
   */
  public void follow(Digest show, AccessRules rules) throws IOException {
    AccessRules.Listing listing = rules.listing(show.toString());
    if (listing.unpublished() && latest(show) < listing.serial()) {
      leave(show, listing.serial());
    }
  }

  /** The serial of the show's latest mark, or 0. */
  public long latest(Digest show) throws IOException {
    return storage.names(FOLDER).stream()
        .filter(name -> name.matches(show + "\\." + SERIAL))
        .mapToLong(name -> Long.parseLong(name.substring(name.indexOf('.') + 1)))
        .max()
        .orElse(0);
  }

  /** For a new copy: after the show's marks, and unlike the stamp of the copy that is there. */
  public long nextStamp(Digest show, long lowest) throws IOException {
    return Math.max(Math.max(lowest, latest(show)), findStamp(show.toString()).orElse(-1) + 1);
  }

  /** Says that the copy in this folder comes after every unpublishing up to that serial. */
  public void stamp(String copy, long serial) throws IOException {
    storage.write(copy + "/" + STAMP_FILE, (serial + "\n").getBytes(UTF_8));
  }

  /** 0 for a copy that has none or a damaged one, which every unpublishing covers. */
  public long stampOf(String copy) throws IOException {
    return findStamp(copy).orElse(0);
  }

  OptionalLong findStamp(String copy) throws IOException {
    try {
      String stamp = new String(storage.read(copy + "/" + STAMP_FILE), UTF_8).strip();
      return stamp.matches(SERIAL) ? OptionalLong.of(Long.parseLong(stamp)) : OptionalLong.empty();
    } catch (NoSuchFileException e) {
      return OptionalLong.empty();
    }
  }

  /** Tells origins that seldom list this storage to look at the stamps again. */
  public void announce() throws IOException {
    storage.write(NEWS, UUID.randomUUID().toString().getBytes(UTF_8));
  }

  /** Differs after each {@link #announce}. */
  String news() throws IOException {
    return new String(storage.read(NEWS), UTF_8);
  }
}
