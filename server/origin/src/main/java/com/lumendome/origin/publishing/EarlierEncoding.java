package com.lumendome.origin.publishing;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Catalog;
import com.lumendome.origin.storage.CopyLabel;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.origin.storage.ShowStorage;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import com.lumendome.state.catalogue.ShowEntry;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.commons.io.file.PathUtils;

/**
 * A show that the same film and options once gave under another id. Tickets and showings name that
 * id, so publishing the film again must mend it too.
 *
 * @param copy its files, in a folder or a bucket
 */
public record EarlierEncoding(ShowEntry entry, StoredCopy copy) {
  /**
   * For a publisher that cannot ask the catalogue. Of one that has lost its manifest, only the
   * recipe tells the title.
   */
  public static List<EarlierEncoding> storedBeside(
      Copy published, ShowStorage storage, ShowMaker today) throws IOException {
    List<EarlierEncoding> found = new ArrayList<>();
    for (StoredCopy copy : StoredCopy.ofFilm(storage, today.film().orElseThrow())) {
      if (copy.folder().startsWith(published.id())) {
        continue; // Each earlier recipe probes the film, and reads all of it.
      }
      boolean ofThisTitle = copy.title().equals(published.title()) && copy.date().isPresent();
      for (ShowMaker earlier : today.earlierReleases()) {
        ofThisTitle |= copy.hasRecipe(earlier.recipe());
      }
      if (ofThisTitle) {
        found.add(new EarlierEncoding(entryOf(copy, published), copy));
      }
    }
    return found;
  }

  private static ShowEntry entryOf(StoredCopy copy, Copy like) throws IOException {
    String id = StoredCopy.idOf(copy.folder());
    Instant date =
        copy.date()
            .orElseThrow(
                () ->
                    new IOException(
                        "the film is stored, but its earlier encoding %s has lost its date, which the catalogue has; repeat this while the cluster runs"
                            .formatted(id)));
    return new ShowEntry(
        id,
        like.title(),
        like.seconds(),
        like.byteScale(),
        date,
        0,
        false,
        copy.folder(),
        List.of(date),
        List.of(),
        List.of(),
        like.film(),
        List.of(),
        List.of());
  }

  /**
   * Encodes only the damaged segments, in {@code work}, which it leaves for its caller to delete.
   */
  void mend(ShowMaker today, ShowDraft work, Consumer<String> notes) throws IOException {
    int segments = entry.seconds();
    Optional<Catalog> stored = catalog();
    Set<Integer> intact =
        stored.isEmpty() ? Set.of() : copy.intactSegments(stored.get(), work.progress());
    if (intact.size() < segments) {
      ShowFolder sound = work.folder();
      Catalog catalog =
          remake(today, new ShowDraft(work.shows(), sound, intact, work.progress()), stored);
      for (int segment = 0; segment < segments; segment++) {
        if (!intact.contains(segment)) {
          for (String file : StoredCopy.filesOf(segment)) {
            copy.write(file, Files.readAllBytes(sound.path().resolve(file)));
          }
        }
      }
      if (stored.isEmpty()) {
        copy.writeFilm(Objects.requireNonNull(entry.film()), null);
        copy.write("catalog", catalog.encode());
        copy.write("manifest", catalog.manifest().encode());
      }
      notes.accept("mended " + entry.id() + ", an earlier encoding of this film");
    }
    if (copy.date().isEmpty() && !entry.copies().isEmpty()) {
      // The catalogue knows the copy by this date.
      copy.label(new CopyLabel(entry.copies().getLast(), false, 0));
    }
  }

  /** Has each earlier release make the segments that the draft needs, until one gives this id. */
  private Catalog remake(ShowMaker today, ShowDraft draft, Optional<Catalog> stored)
      throws IOException {
    int segments = entry.seconds();
    List<ShowMaker> makers = new ArrayList<>();
    for (ShowMaker maker : today.earlierReleases()) {
      // Each attempt may encode the whole film.
      makers.add(copy.hasRecipe(maker.recipe()) ? 0 : makers.size(), maker);
    }
    for (ShowMaker maker : makers) {
      PathUtils.cleanDirectory(draft.folder().path());
      if (maker.write(draft) == segments) {
        Catalog catalog =
            stored.isPresent() ? stored.get() : maker.catalog(draft.folder(), segments);
        boolean same = catalog.manifest().id().toString().equals(entry.id());
        for (int segment = 0; same && segment < segments; segment++) {
          same =
              !draft.needs(segment)
                  || draft
                      .folder()
                      .readIndex(segment)
                      .digest()
                      .equals(catalog.indexDigest(segment));
        }
        if (same) {
          return catalog;
        }
      }
    }
    throw new IOException(
        "the film is published, but its earlier encoding %s is damaged, and this machine encodes it differently; restore a copy, or unpublish that id"
            .formatted(entry.id()));
  }

  private Optional<Catalog> catalog() {
    try {
      return Optional.of(copy.catalog());
    } catch (IOException | BadInputException damaged) {
      return Optional.empty();
    }
  }
}
