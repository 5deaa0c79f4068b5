package com.lumendome.origin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.node.catalogue.CatalogueChange.Copy;
import com.lumendome.node.catalogue.FilmCoding;
import com.lumendome.node.catalogue.ShowEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The small files of one copy of a show.
 *
 * @param folder the show's id, and in a bucket perhaps a dot and the serial of the unpublishing
 *     that the copy follows
 */
public record StoredCopy(ShowStorage storage, String folder) {
  public static final String DATE_FILE = "published";

  /** Releases up to 0.5.0 wrote it, and knew a copy by it. */
  public static final String STAMP_FILE = "after-unpublish";

  private static final String PAIRED_FILE = "paired";

  /** A later date is damaged, and might leave no room for the next version's. */
  private static final Instant END = Instant.parse("9999-01-01T00:00:00Z");

  private static final int ID_LENGTH = 64;
  private static final Pattern FOLDER = Pattern.compile("[0-9a-f]{64}(\\.[0-9]{1,18})?");

  public static List<String> among(List<String> names) {
    return names.stream().filter(FOLDER.asMatchPredicate()).toList();
  }

  static String idOf(String folder) {
    return folder.substring(0, ID_LENGTH);
  }

  /** Throws {@link BadInputException} if it is damaged. */
  public Manifest manifest() throws IOException {
    Manifest manifest = Manifest.decode(ByteBuffer.wrap(read("manifest")));
    if (!manifest.id().toString().equals(idOf(folder))) {
      throw new BadInputException("its manifest does not match its name");
    }
    return manifest;
  }

  /** Empty if it is missing or damaged. */
  public Optional<Instant> date() throws IOException {
    try {
      return text(DATE_FILE).map(String::strip).map(Instant::parse).filter(END::isAfter);
    } catch (DateTimeParseException damaged) {
      return Optional.empty();
    }
  }

  public void date(Instant date) throws IOException {
    write(DATE_FILE, (date + "\n").getBytes(UTF_8));
  }

  public Copy describe(Manifest manifest, Instant date) throws IOException {
    FilmCoding film = manifest.video() == null ? null : film().orElse(null);
    return new Copy(
        idOf(folder),
        manifest.title(),
        manifest.segments(),
        manifest.byteScale(),
        date,
        folder,
        film);
  }

  Optional<FilmCoding> film() throws IOException {
    return text(FilmNotes.FILM_FILE).flatMap(FilmCoding::parse);
  }

  boolean hasRecipe(Digest recipe) throws IOException {
    return text("recipe").map(String::strip).equals(Optional.of(recipe.toString()));
  }

  /** See {@link FilmNotes#madeFrom}. */
  public boolean wasAlsoMadeFrom(FilmCoding film) throws IOException {
    return text(FilmNotes.MADE_FROM_FILE).flatMap(FilmCoding::parse).equals(Optional.of(film));
  }

  /** See {@link FilmNotes#av1Only}. */
  boolean isAv1Only() throws IOException {
    return text(FilmNotes.AV1_ONLY_FILE).isPresent();
  }

  /** Has origins that get this AV1 copy before its twin in H.264 wait for that. */
  public void markAsPaired() throws IOException {
    if (!isPaired() && date().isPresent()) {
      write(PAIRED_FILE, "\n".getBytes(UTF_8));
    }
  }

  boolean isPaired() throws IOException {
    return text(PAIRED_FILE).isPresent();
  }

  byte[] read(String file) throws IOException {
    return storage.read(folder + "/" + file);
  }

  void write(String file, byte[] bytes) throws IOException {
    storage.write(folder + "/" + file, bytes);
  }

  /** Whether an unpublishing of this release or an earlier one has named it. */
  boolean isWithdrawn(ShowEntry show) throws IOException {
    return date().filter(show.withdrawn()::contains).isPresent()
        || (!show.withdrawnStamps().isEmpty()
            && show.withdrawnStamps().contains(stamp().orElse(-1)));
  }

  OptionalLong stamp() throws IOException {
    return text(STAMP_FILE).stream()
        .map(String::strip)
        .filter(stamp -> stamp.matches("[0-9]{1,18}"))
        .mapToLong(Long::parseLong)
        .findFirst();
  }

  /** The title that an unfinished publish has left, or "". */
  String workingTitle() throws IOException {
    return text(UnfinishedShow.TITLE_FILE).orElse("");
  }

  /** The paths within a show of one segment's files. */
  public static List<String> filesOf(int segment) {
    return Stream.concat(
            Stream.of("index"), IntStream.range(0, Grid.LEVELS).mapToObj(level -> level + ".pack"))
        .map(name -> segment + "/" + name)
        .toList();
  }

  private Optional<String> text(String file) throws IOException {
    try {
      return Optional.of(new String(read(file), UTF_8));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }
}
