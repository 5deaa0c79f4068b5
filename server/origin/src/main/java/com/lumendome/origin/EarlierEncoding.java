package com.lumendome.origin;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Catalog;
import com.lumendome.node.catalogue.CatalogueChange.Copy;
import com.lumendome.node.catalogue.FilmCoding;
import com.lumendome.node.catalogue.ShowEntry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.apache.commons.io.file.PathUtils;

/**
 * A show that the same film and options once gave under another id. Tickets and showings name that
 * id, so publishing the film again must mend it too.
 *
 * @param copy its files, in a folder or a bucket
 */
public record EarlierEncoding(ShowEntry entry, StoredCopy copy) {
  /**
   * Those that have lost their manifest or their date, for a publisher that cannot ask the
   * catalogue. Only their recipe tells that they are versions of this title.
   */
  public static List<EarlierEncoding> besides(
      Set<String> listedIds, ShowStorage storage, Copy published, ShowMaker today)
      throws IOException {
    List<StoredCopy> ofThisFilm =
        StoredCopy.among(storage.names("")).stream()
            .filter(folder -> !listedIds.contains(StoredCopy.idOf(folder)))
            .map(folder -> new StoredCopy(storage, folder))
            .gather(
                Gatherers.mapConcurrent(
                    TimedRead.AT_ONCE,
                    (StoredCopy copy) -> Optional.of(copy).filter(it -> hasFilmOf(published, it))))
            .flatMap(Optional::stream)
            .toList();
    List<EarlierEncoding> found = new ArrayList<>();
    for (StoredCopy copy : ofThisFilm) {
      for (ShowMaker earlier : today.earlierReleases()) {
        if (copy.hasRecipe(earlier.recipe())) {
          found.add(new EarlierEncoding(entryOf(copy, published), copy));
        }
      }
    }
    return found;
  }

  private static boolean hasFilmOf(Copy published, StoredCopy copy) {
    try {
      return TimedRead.within(TimedRead.BRIEF, copy::film)
          .equals(Optional.ofNullable(published.film()));
    } catch (IOException unreadable) {
      return false;
    }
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
        like.film());
  }

  /**
   * Encodes only the damaged segments, in {@code work}, which it leaves for its caller to delete.
   */
  void mend(ShowMaker today, ShowDraft work, Consumer<String> notes) throws IOException {
    int segments = entry.seconds();
    Optional<Catalog> stored = catalog();
    Set<Integer> intact =
        stored.isEmpty()
            ? Set.of()
            : EachSegment.matching(segments, work.progress(), it -> isIntact(it, stored.get()));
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
        FilmCoding film = Objects.requireNonNull(entry.film());
        new FilmNotes(film, film, false).writeTo(copy);
        copy.write("catalog", catalog.encode());
        copy.write("manifest", catalog.manifest().encode());
      }
      notes.accept("mended " + entry.id() + ", an earlier encoding of this film");
    }
    if (copy.date().isEmpty() && !entry.copies().isEmpty()) {
      // A new date would make it the title's newest version.
      copy.date(entry.copies().getLast());
    }
  }

  /** Has each earlier release make the segments that the draft needs, until one gives this id. */
  private Catalog remake(ShowMaker today, ShowDraft draft, Optional<Catalog> stored)
      throws IOException {
    int segments = entry.seconds();
    for (ShowMaker maker : today.earlierReleases()) {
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
      return Optional.of(Catalog.decode(copy.manifest(), ByteBuffer.wrap(copy.read("catalog"))));
    } catch (IOException | BadInputException damaged) {
      return Optional.empty();
    }
  }

  private boolean isIntact(int segment, Catalog catalog) {
    return SegmentFiles.isIntact(
        name -> new ByteArrayInputStream(copy.read(segment + "/" + name)),
        catalog.indexDigest(segment));
  }
}
