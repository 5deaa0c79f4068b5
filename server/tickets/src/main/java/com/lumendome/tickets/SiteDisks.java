package com.lumendome.tickets;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.config.Member;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.Digest;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.AccessChange.SiteDisk;
import com.lumendome.state.access.AccessState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site that starts in another place may have left its viewing records behind. A place is a data
 * folder on one machine at one address, and is named {@code ID@ADDRESS-DIGEST}. The log notes each
 * site's last place, and a folder lists the places where it has been used.
 */
public final class SiteDisks {
  /** Notes with the highest number which place is the last. */
  private static final String RAN_AS = "ran-as-";

  private static final int DIGEST_CHARS = 6;

  /** Clones of one image may share the first, and a replacement may be given the second. */
  private static final List<Path> MACHINE_NAMES =
      List.of(Path.of("/etc/machine-id"), Path.of("/proc/sys/kernel/hostname"));

  private static final Logger LOG = LoggerFactory.getLogger(SiteDisks.class);

  private final String site;
  private final String place;
  private final boolean isNewFolder;
  private final Set<String> brought = new TreeSet<>();

  /** Adds the present place to the folder's list. */
  SiteDisks(Path dataFolder, Member edge, boolean isNewFolder) {
    this.isNewFolder = isNewFolder;
    site = edge.id();
    String where = MACHINE_NAMES.stream().map(SiteDisks::linesOf).toList() + " " + dataFolder;
    place =
        site
            + "@"
            + edge.address()
            + "-"
            + Digest.of(where.getBytes(UTF_8)).toString().substring(0, DIGEST_CHARS);
    Path file = dataFolder.resolve(".places");
    brought.addAll(linesOf(file));
    try {
      if (brought.add(place)) {
        AtomicFiles.write(file, String.join("\n", brought).getBytes(UTF_8));
      }
    } catch (IOException e) {
      LOG.warn("cannot keep {}: {}", file, e.toString());
    }
  }

  public static boolean isPlace(String name) {
    return name.contains("@");
  }

  /** A duty of the {@link AccessUpkeep}. It must come before the one that notes the site's id. */
  List<AccessChange> notes(AccessState state) {
    List<AccessChange> changes = new ArrayList<>();
    Set<String> used = state.usedSites();
    brought.stream().filter(used::contains).forEach(it -> changes.add(new SiteDisk(it, false)));
    Optional<String> lastNote = state.highestNoteUnder(RAN_AS + site + "@");
    if (!lastNote.equals(Optional.of(RAN_AS + place))) {
      lastNote
          .map(note -> note.substring(RAN_AS.length()))
          // Release 0.6.0 noted no place.
          .or(() -> Optional.of(site + "@unknown").filter(_ -> isNewFolder))
          // Unless the operator has had the site forgotten.
          .filter(_ -> used.contains(site))
          .filter(last -> !brought.contains(last))
          .ifPresent(last -> changes.add(new SiteDisk(last, true)));
      changes.add(AccessChange.noting(RAN_AS + place, lastNote.map(state::noted).orElse(0L) + 1));
    }
    return changes;
  }

  private static List<String> linesOf(Path file) {
    try {
      return Files.readAllLines(file);
    } catch (IOException absent) {
      return List.of();
    }
  }
}
