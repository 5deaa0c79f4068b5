package com.lumendome.cli.shows;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.control.ControlView;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.VideoCodec;
import com.lumendome.node.about.Captions;
import com.lumendome.origin.about.AboutDraft;
import com.lumendome.origin.about.AboutFolder;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.ShowStorage;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.packager.correct.Cut;
import com.lumendome.packager.correct.SourceShow;
import com.lumendome.state.catalogue.About;
import com.lumendome.state.catalogue.CatalogueClient;
import com.lumendome.state.catalogue.FilmCoding;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.ShowEntry;
import com.lumendome.state.catalogue.ShowNotes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.stream.Stream;

/**
 * The show that {@code publish --from} names.
 *
 * @param encodings the one that is sold, and then any twin
 * @param about its notes, with every edit if the log can be asked
 */
record CorrectedShow(List<SourceShow> encodings, About about) {
  static CorrectedShow find(String idOrTitle, ShowStorage storage, Publication publication)
      throws IOException {
    Optional<ControlView> log = publication.view();
    List<StoredCopy> copies =
        log.isPresent()
            ? onSale(idOrTitle, storage, log.get().part(ShowCatalogue.KIND))
            : stored(idOrTitle, storage);
    List<SourceShow> encodings = new ArrayList<>();
    for (StoredCopy copy : copies) {
      encodings.add(SourceShow.of(copy));
    }
    StoredCopy sold = copies.getFirst();
    About edits =
        log.map(it -> it.part(ShowNotes.KIND).of(StoredCopy.idOf(sold.folder())))
            .orElse(About.NONE);
    return new CorrectedShow(encodings, edits.over(new AboutFolder(sold).offer()));
  }

  private static List<StoredCopy> onSale(
      String idOrTitle, ShowStorage storage, ShowCatalogue catalogue) throws IOException {
    ShowEntry show =
        catalogue.onSale(idOrTitle).orElseThrow(() -> CatalogueClient.unknown(idOrTitle));
    List<StoredCopy> copies = new ArrayList<>();
    for (ShowEntry encoding :
        Stream.concat(Stream.of(show), catalogue.twinOf(show).stream()).toList()) {
      StoredCopy copy =
          storage instanceof FolderStorage shows
              ? shows.placeOf(Digest.parse(encoding.id()))
              : new StoredCopy(storage, encoding.folder());
      if (copy.title().isEmpty()) {
        throw new BadInputException(
            "%s lacks the show %s; run this where it is stored, perhaps with --origin"
                .formatted(storage.name(), encoding.id()));
      }
      copies.add(copy);
    }
    return copies;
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

  /** Its notes as they are after the cut, but for the thumbnails. */
  AboutDraft notesAfter(Cut cut) throws IOException {
    AboutDraft draft = new AboutDraft();
    if (!about.songs().isEmpty()) {
      draft.songs(cut.of(about.songs()));
    }
    for (String language : about.languages()) {
      String text = new String(file(about.captionsIn(language).orElseThrow()), UTF_8);
      draft.captions(language, cut.of(Captions.parse(text)));
    }
    if (about.posterFile().isPresent()) {
      draft.poster(file(about.posterFile().get()));
    }
    return draft;
  }

  private byte[] file(String name) throws IOException {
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
