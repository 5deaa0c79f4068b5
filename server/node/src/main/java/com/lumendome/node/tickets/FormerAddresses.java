package com.lumendome.node.tickets;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.node.config.Member;
import com.lumendome.node.files.AtomicFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site that is given another address may leave its viewing records on its old machine, so the log
 * notes that disk as {@code ID@ADDRESS}. A site that has brought its folder along clears the note.
 */
public final class FormerAddresses {
  private static final Logger LOG = LoggerFactory.getLogger(FormerAddresses.class);

  private FormerAddresses() {}

  public static String diskOf(Member edge) {
    return edge.id() + "@" + edge.address();
  }

  public static boolean isDiskOfMovedSite(String name) {
    return name.contains("@");
  }

  /**
   * Notes in the folder that it is used at this address, and returns the other names it has had.
   */
  static List<String> noteStart(Path dataFolder, Member edge) {
    Path file = dataFolder.resolve(".addresses");
    List<String> names = new ArrayList<>();
    try {
      if (Files.exists(file)) {
        names.addAll(Files.readAllLines(file));
      }
      if (!names.remove(diskOf(edge))) {
        AtomicFiles.write(file, (diskOf(edge) + "\n" + String.join("\n", names)).getBytes(UTF_8));
      }
    } catch (IOException e) {
      LOG.warn("cannot keep {}: {}", file, e.toString());
    }
    return names;
  }
}
