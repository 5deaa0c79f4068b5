package com.lumendome.origin.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.Json;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.media.Manifest;
import com.lumendome.media.VideoCodec;
import com.lumendome.state.catalogue.Av1Rule;
import com.lumendome.state.catalogue.CatalogueChange.Copy;
import com.lumendome.state.catalogue.CorrectionRecipe;
import com.lumendome.state.catalogue.FilmCoding;
import com.lumendome.state.catalogue.Premise;
import com.lumendome.state.catalogue.ShowEntry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  private static final String FILM_FILE = "film";

  /** A line for each further film that has given the same show. */
  private static final String OTHER_FILMS_FILE = "made-from";

  // An AV1 copy has the file of its Av1Rule, if that is not the usual one.
  private static final String ALWAYS_FILE = "av1-only";
  private static final String NEVER_FILE = "paired";

  public static final String RECIPE_FILE = "corrects";
  private static final String PREMISE_FILE = "premise";

  public static final List<String> FILM_FILES =
      List.of(FILM_FILE, OTHER_FILMS_FILE, ALWAYS_FILE, NEVER_FILE, RECIPE_FILE);

  /** It belongs to the request of this date, and so binds no later publish. */
  private record DatedPremise(Instant date, Premise premise) {
    DatedPremise {
      Json.requirePresent(date, premise);
    }
  }

  private static final int ID_LENGTH = 64;
  private static final Pattern FOLDER = Pattern.compile("[0-9a-f]{64}(\\.[0-9]{1,18})?");

  public static List<String> among(List<String> names) {
    return names.stream().filter(FOLDER.asMatchPredicate()).toList();
  }

  /** The copies of this film, in its codec. */
  public static List<StoredCopy> ofFilm(ShowStorage storage, FilmCoding film) throws IOException {
    return readEach(
        storage, copy -> copy.films().contains(film) ? Optional.of(copy) : Optional.empty());
  }

  public static List<StoredCopy> ofTitle(ShowStorage storage, String title) throws IOException {
    return readEach(
        storage, copy -> copy.title().equals(title) ? Optional.of(copy) : Optional.empty());
  }

  /** What a publisher reads of a copy that is not its own. */
  interface Question<T> {
    Optional<T> of(StoredCopy copy) throws IOException;
  }

  /** A copy that cannot be read soon is left out. */
  static <T> List<T> readEach(ShowStorage storage, Question<T> question) throws IOException {
    return among(storage.names("")).stream()
        .gather(
            Gatherers.mapConcurrent(
                TimedRead.AT_ONCE,
                (String folder) -> new StoredCopy(storage, folder).briefly(question)))
        .flatMap(Optional::stream)
        .toList();
  }

  private <T> Optional<T> briefly(Question<T> question) {
    try {
      return TimedRead.within(TimedRead.BRIEF, () -> question.of(this));
    } catch (IOException unreadable) {
      return Optional.empty();
    }
  }

  public static String idOf(String folder) {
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

  /** Throws {@link BadInputException} if it is damaged. */
  public Catalog catalog() throws IOException {
    return Catalog.decode(manifest(), ByteBuffer.wrap(read("catalog")));
  }

  /** Empty if it is missing or damaged. */
  public Optional<CopyLabel> label() throws IOException {
    return text(DATE_FILE).flatMap(CopyLabel::parse);
  }

  public Optional<Instant> date() throws IOException {
    return label().map(CopyLabel::date);
  }

  public void label(CopyLabel label) throws IOException {
    write(DATE_FILE, label.text().getBytes(UTF_8));
  }

  public Copy describe(Manifest manifest, Instant date) throws IOException {
    return describe(manifest, date, recipe());
  }

  /** For a caller that knows its {@link #recipe}. */
  public Copy describe(Manifest manifest, Instant date, Optional<CorrectionRecipe> recipe)
      throws IOException {
    List<FilmCoding> films = manifest.video() == null ? List.of() : films();
    FilmCoding film = films.isEmpty() ? null : films.getFirst();
    return new Copy(
        idOf(folder),
        manifest.title(),
        manifest.segments(),
        manifest.byteScale(),
        date,
        folder,
        film,
        film != null && film.codec() == VideoCodec.AV1 ? rule() : null,
        films.stream().skip(1).map(FilmCoding::source).toList(),
        recipe.orElse(null));
  }

  /** Empty unless a correction has made it. */
  public Optional<CorrectionRecipe> recipe() throws IOException {
    return json(RECIPE_FILE, CorrectionRecipe.class);
  }

  public void writeRecipe(CorrectionRecipe recipe) throws IOException {
    write(RECIPE_FILE, Json.write(recipe));
  }

  /** That of the request of this date, if a correction has left it. */
  Optional<Premise> premise(Instant date) throws IOException {
    return json(PREMISE_FILE, DatedPremise.class)
        .filter(it -> it.date.equals(date))
        .map(DatedPremise::premise);
  }

  void writePremise(Instant date, Premise premise) throws IOException {
    write(PREMISE_FILE, Json.write(new DatedPremise(date, premise)));
  }

  /** Empty if it is missing or damaged. */
  private <T> Optional<T> json(String file, Class<T> type) throws IOException {
    try {
      return Optional.of(Json.read(read(file), type));
    } catch (NoSuchFileException | BadInputException e) {
      return Optional.empty();
    }
  }

  /** Adds to its {@link #films}. {@code withoutTwin} counts only for AV1. */
  public void writeFilm(FilmCoding film, @Nullable Av1Rule withoutTwin) throws IOException {
    List<String> all =
        Stream.concat(films().stream(), Stream.of(film)).distinct().map(FilmCoding::text).toList();
    write(FILM_FILE, all.getFirst().getBytes(UTF_8));
    if (all.size() > 1) {
      write(OTHER_FILMS_FILE, String.join("", all.subList(1, all.size())).getBytes(UTF_8));
    }
    if (film.codec() == VideoCodec.AV1
        && (withoutTwin == Av1Rule.ALWAYS || withoutTwin == Av1Rule.NEVER)) {
      write(withoutTwin == Av1Rule.ALWAYS ? ALWAYS_FILE : NEVER_FILE, "\n".getBytes(UTF_8));
    }
  }

  /** Reads every byte, and throws {@link BadInputException} unless each is right. */
  public Catalog requireIntact(IntConsumer progress) throws IOException {
    String advice = "; finish copying it, or copy it again";
    try {
      Catalog catalog = catalog();
      int segments = catalog.manifest().segments();
      int lacking = segments - intactSegments(catalog, progress).size();
      if (lacking > 0) {
        throw new BadInputException(
            "%d of the copy's %d segments are missing or damaged%s"
                .formatted(lacking, segments, advice));
      }
      return catalog;
    } catch (NoSuchFileException e) {
      throw new BadInputException("the copy lacks " + e.getFile() + advice, e);
    }
  }

  public Set<Integer> intactSegments(Catalog catalog, IntConsumer progress) throws IOException {
    return EachSegment.matching(
        catalog.manifest().segments(),
        progress,
        segment ->
            SegmentFiles.isIntact(
                name ->
                    Channels.newInputStream(
                        storage.open(folder + "/" + segment + "/" + name, "").bytes()),
                catalog.indexDigest(segment)));
  }

  private Av1Rule rule() throws IOException {
    return text(ALWAYS_FILE).isPresent()
        ? Av1Rule.ALWAYS
        : text(NEVER_FILE).isPresent() ? Av1Rule.NEVER : Av1Rule.IF_IT_DISPLACES_NONE;
  }

  /** Every film that has given this copy, beginning with the first. */
  public List<FilmCoding> films() throws IOException {
    return Stream.concat(text(FILM_FILE).stream(), text(OTHER_FILMS_FILE).stream())
        .flatMap(String::lines)
        .flatMap(line -> FilmCoding.parse(line).stream())
        .distinct()
        .toList();
  }

  /** That of its manifest, or the one that an unfinished publish has left, or "". */
  public String title() throws IOException {
    try {
      return manifest().title();
    } catch (NoSuchFileException | BadInputException unfinishedOrDamaged) {
      return workingTitle();
    }
  }

  public boolean hasRecipe(Digest recipe) throws IOException {
    return text("recipe").map(String::strip).equals(Optional.of(recipe.toString()));
  }

  public byte[] read(String file) throws IOException {
    return storage.read(folder + "/" + file);
  }

  public void write(String file, byte[] bytes) throws IOException {
    storage.write(folder + "/" + file, bytes);
  }

  /** It fails if the copy has been deleted, and so never brings a show's folder back. */
  public void makeFolder(String name) throws IOException {
    if (storage instanceof FolderStorage shows) {
      Path show = shows.path().resolve(folder);
      try {
        Files.createDirectory(show.resolve(name));
        AtomicFiles.sync(show);
      } catch (FileAlreadyExistsException there) {
        // From an earlier file.
      }
    }
  }

  /** Whether an unpublishing of this release or an earlier one has named it. */
  public boolean isWithdrawn(ShowEntry show) throws IOException {
    return date().filter(show.withdrawn()::contains).isPresent()
        || (!show.withdrawnStamps().isEmpty()
            && show.withdrawnStamps().contains(stamp().orElse(-1)));
  }

  private OptionalLong stamp() throws IOException {
    return text(STAMP_FILE).stream()
        .map(String::strip)
        .filter(stamp -> stamp.matches("[0-9]{1,18}"))
        .mapToLong(Long::parseLong)
        .findFirst();
  }

  /** The title that an unfinished publish has left, or "". */
  public String workingTitle() throws IOException {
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
