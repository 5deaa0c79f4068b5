package com.lumendome.cli.shows;

import com.lumendome.control.ControlView;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.VideoCodec;
import com.lumendome.origin.about.AboutFolder;
import com.lumendome.origin.storage.CopyLabel;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.ShowStorage;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.packager.correct.CorrectionSource;
import com.lumendome.packager.correct.Cut;
import com.lumendome.packager.correct.SourceShow;
import com.lumendome.state.catalogue.About;
import com.lumendome.state.catalogue.FilmCoding;
import com.lumendome.state.catalogue.Premise;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.catalogue.ShowNotes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The show that {@code publish --from} names, as it is stored.
 *
 * @param encodings the one that is sold, and then any twin
 * @param film what it was made from, by which it is known as a twin
 * @param earlierCuts see {@link CorrectionSource}
 * @param sales see {@link Premise#onSale}
 */
record CorrectedShow(
    List<SourceShow> encodings,
    Optional<String> film,
    List<Cut> earlierCuts,
    Map<String, String> sales) {
  /** Its notes at some moment, and the premise of a correction that carries them over. */
  record Notes(About about, Premise premise) {}

  /** The arguments are those of {@link CorrectionSource#find}. */
  static CorrectedShow find(
      String from,
      String title,
      @Nullable String kept,
      Optional<Digest> sound,
      ShowStorage storage,
      Publication publication)
      throws IOException {
    Optional<ShowCatalogue> known = publication.catalogue();
    if (known.isEmpty()) {
      publication.requireNoSilentLog();
      List<StoredCopy> copies = stored(from, storage);
      requireNoLog(copies.getFirst(), kept != null && from.equals(title));
      return of(copies, List.of(), List.of(), Map.of());
    }
    ShowCatalogue catalogue = known.get();
    CorrectionSource source = CorrectionSource.find(catalogue, from, title, kept, sound);
    ShowEntry show = source.show();
    if (source.isRepeat()) {
      publication.note(
          "the title has this correction already, so it is made again from its source, "
              + show.id());
    }
    List<StoredCopy> copies = new ArrayList<>();
    for (ShowEntry encoding :
        Stream.concat(Stream.of(show), catalogue.twinOf(show).stream()).toList()) {
      copies.add(copyOf(encoding, storage));
      if (copies.getLast().title().isEmpty()) {
        throw new BadInputException(
            "%s lacks the show %s; run this where it is stored, perhaps with --origin"
                .formatted(storage.name(), encoding.id()));
      }
    }
    List<String> titles = from.equals(show.title()) ? List.of(title, from) : List.of(title);
    return of(copies, show.sources(), source.earlierCuts(), Premise.sales(catalogue, titles));
  }

  private static CorrectedShow of(
      List<StoredCopy> copies, List<String> films, List<Cut> cuts, Map<String, String> sales)
      throws IOException {
    List<SourceShow> encodings = new ArrayList<>();
    for (StoredCopy copy : copies) {
      encodings.add(SourceShow.of(copy));
    }
    Stream<String> stated = copies.getFirst().films().stream().map(FilmCoding::source);
    return new CorrectedShow(
        encodings, Stream.concat(stated, films.stream()).findFirst(), cuts, sales);
  }

  static StoredCopy copyOf(ShowEntry show, ShowStorage storage) throws IOException {
    return storage instanceof FolderStorage shows
        ? shows.placeOf(Digest.parse(show.id()))
        : new StoredCopy(storage, show.folder());
  }

  /** Only the log knows a show's edits, and whether a title has a cut already. */
  private static void requireNoLog(StoredCopy source, boolean cutsTitle) throws IOException {
    if (source.label().filter(CopyLabel::requested).isEmpty()) {
      throw new IOException(
          "nothing was changed, since only the control log has this show's notes. Run this with the operator's credential while the cluster runs");
    }
    if (cutsTitle && source.recipe().isPresent()) {
      throw new BadInputException(
          "this show may have that cut already; start the cluster, or name the show by its id");
    }
  }

  /** Only the log knows which of several versions is on sale. */
  private static List<StoredCopy> stored(String idOrTitle, ShowStorage storage) throws IOException {
    List<StoredCopy> named = new ArrayList<>(StoredCopy.ofTitle(storage, idOrTitle));
    StoredCopy.among(storage.names("")).stream()
        .filter(folder -> StoredCopy.idOf(folder).equalsIgnoreCase(idOrTitle))
        .forEach(folder -> named.add(new StoredCopy(storage, folder)));
    SequencedSet<StoredCopy> copies = new LinkedHashSet<>();
    for (StoredCopy copy : named) {
      copies.addAll(withOtherCodec(copy));
    }
    if (copies.isEmpty() || copies.size() > withOtherCodec(copies.getFirst()).size()) {
      throw new BadInputException(
          "%s has %d shows called '%s'; start the cluster, or name one by its id"
              .formatted(storage.name(), named.size(), idOrTitle));
    }
    return List.copyOf(copies);
  }

  /** With H.264 first. */
  private static List<StoredCopy> withOtherCodec(StoredCopy copy) throws IOException {
    List<FilmCoding> films = copy.films();
    if (!films.isEmpty()) {
      boolean av1 = films.getFirst().codec() == VideoCodec.AV1;
      FilmCoding other =
          new FilmCoding(films.getFirst().source(), av1 ? VideoCodec.H264 : VideoCodec.AV1);
      for (StoredCopy twin : StoredCopy.ofFilm(copy.storage(), other)) {
        if (twin.title().equals(copy.title())) {
          return av1 ? List.of(twin, copy) : List.of(copy, twin);
        }
      }
    }
    return List.of(copy);
  }

  StoredCopy sold() {
    return encodings.getFirst().copy();
  }

  Notes notes(Publication publication) throws IOException {
    String id = StoredCopy.idOf(sold().folder());
    Optional<ControlView> log = publication.view();
    if (log.isEmpty() && !sales.isEmpty()) {
      throw new IOException(
          "the correction is not on sale, since the control log does not answer. Repeat the command once it does");
    }
    About inLog = log.map(it -> it.part(ShowNotes.KIND).of(id)).orElse(About.NONE);
    About stored = new AboutFolder(sold()).offer();
    return new Notes(inLog.over(stored), Premise.of(id, sales, inLog, stored));
  }

  byte[] file(String name) throws IOException {
    return new AboutFolder(sold())
        .file(name)
        .orElseThrow(
            () ->
                new IOException(
                    sold().storage().name()
                        + " lacks the file "
                        + name
                        + " of the show's notes; set it again with 'lumen about'"));
  }
}
