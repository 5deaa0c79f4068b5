package com.lumendome.origin.publishing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Folders;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.origin.storage.UnfinishedShow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * The unfinished shows in a folder of shows. A publish works in {@value #CURRENT}, and sets aside
 * what another has left there, since that may be a day's encoding. Only the holder of the folder's
 * lock may change them.
 */
record Drafts(FolderStorage shows) {
  static final String CURRENT = ".draft";

  List<UnfinishedShow> list() throws IOException {
    List<UnfinishedShow> found = new ArrayList<>();
    for (String name : names()) {
      found.add(describe(name));
    }
    return found;
  }

  /** Leaves in {@value #CURRENT} what an earlier publish of this recipe made, or nothing. */
  void takeUp(Digest recipe, Consumer<String> notes) throws IOException {
    if (hasRecipe(folder(CURRENT), recipe)) {
      return;
    }
    if (Files.notExists(folder(CURRENT).recipe())) {
      // The recipe is written before any segment, and deleted after the last.
      delete(CURRENT);
    } else {
      String aside = CURRENT + "-" + UUID.randomUUID();
      rename(CURRENT, aside);
      notes.accept(
          "keeping an interrupted publish of '%s' in %s; run its command again to finish it"
              .formatted(describe(aside).title(), folder(aside).path()));
    }
    for (String name : names()) {
      if (hasRecipe(folder(name), recipe)) {
        rename(name, CURRENT);
        return;
      }
    }
  }

  void deleteAllOf(String title) throws IOException {
    for (String name : names()) {
      if (describe(name).title().equals(title)) {
        delete(name);
      }
    }
  }

  /** The files that name it go last, so that what a kill leaves can still be named. */
  void delete(String name) throws IOException {
    ShowFolder draft = folder(name);
    if (Files.isDirectory(draft.path(), LinkOption.NOFOLLOW_LINKS)) {
      List<Path> last =
          List.of(
              draft.recipe(), draft.manifest(), draft.path().resolve(UnfinishedShow.TITLE_FILE));
      shows.names(name).stream()
          .map(draft.path()::resolve)
          .filter(file -> !last.contains(file))
          .forEach(Folders::delete);
      last.forEach(Folders::delete);
    }
    Folders.delete(draft.path());
  }

  static boolean hasRecipe(ShowFolder folder, Digest recipe) {
    try {
      return Digest.parse(Files.readString(folder.recipe(), UTF_8).strip()).equals(recipe);
    } catch (IOException | BadInputException unreadable) {
      return false; // If it is this show, it is about to be written anew.
    }
  }

  /** Empty if it cannot be read. */
  static String title(ShowFolder show) {
    try {
      return show.readManifest().title();
    } catch (IOException | BadInputException halfWrittenOrDeleted) {
      return "";
    }
  }

  private UnfinishedShow describe(String name) throws IOException {
    String title = new StoredCopy(shows, name).workingTitle();
    // In a publish's last steps, the manifest has the title.
    return new UnfinishedShow("", title.isEmpty() ? title(folder(name)) : title);
  }

  private List<String> names() throws IOException {
    return Files.isDirectory(shows.path())
        ? shows.names("").stream()
            .filter(name -> name.equals(CURRENT) || name.startsWith(CURRENT + "-"))
            .sorted()
            .toList()
        : List.of();
  }

  private void rename(String from, String to) throws IOException {
    Files.move(folder(from).path(), folder(to).path(), StandardCopyOption.ATOMIC_MOVE);
    AtomicFiles.sync(shows.path());
  }

  private ShowFolder folder(String name) {
    return new ShowFolder(shows.path().resolve(name));
  }
}
