package com.lumendome.cli.shows;

import com.lumendome.config.ClusterFile;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.control.client.ControlClient;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.BadInputException;
import com.lumendome.state.catalogue.CatalogueClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses a publish that would succeed and leave a show that cannot be found or taken down. */
final class PublishChecks {
  /** Within a title, joiners and tags belong to Persian, to Indic scripts and to emoji. */
  private static final Pattern UNSEEN =
      Pattern.compile(
          "^[\\p{Z}\\p{Cf}]|[\\p{Z}\\x{200C}\\x{200D}]\\z|[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}&&[^\\x{200C}\\x{200D}\\x{E0020}-\\x{E007F}]]");

  private PublishChecks() {}

  /** A title that is published already is taken as it is, so that its show can be repaired. */
  static void checkTitle(String title, Supplier<ClusterFile> cluster) {
    Matcher unseen = UNSEEN.matcher(title);
    if (unseen.find() && !title.isBlank() && !isPublished(title, cluster.get())) {
      throw new BadInputException(
          "the title has a space at an end, or an invisible character (U+%04X), so it would pass for another title"
              .formatted(unseen.group().codePointAt(0)));
    }
  }

  private static boolean isPublished(String title, ClusterFile cluster) {
    try (ControlClient log = new ControlClient(cluster)) {
      return !new CatalogueClient(log).named(title).isEmpty();
    } catch (LogUnavailableException | BadInputException cannotAsk) {
      return false;
    }
  }

  /** An origin that runs as the folder's owner could not delete root's files. */
  static void checkOwner(Path shows) throws IOException {
    Path folder = Files.exists(shows) ? shows : AtomicFiles.folderOf(shows);
    if (Files.exists(folder)) {
      checkOwner(folder, Files.getOwner(folder).getName(), System.getProperty("user.name"));
    }
  }

  static void checkOwner(Path folder, String owner, String publisher) {
    if (publisher.equals("root") && !owner.equals(publisher)) {
      throw new BadInputException(
          "%s belongs to the user %s, who could not delete what root publishes. Publish as that user, as with 'sudo -u %2$s'"
              .formatted(folder, owner));
    }
  }
}
