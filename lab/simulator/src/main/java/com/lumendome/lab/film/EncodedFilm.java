package com.lumendome.lab.film;

import static com.lumendome.media.Grid.BASE_LEVEL;
import static com.lumendome.media.Grid.LEVELS;
import static com.lumendome.media.Grid.TILES;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.lumendome.lab.run.shows.ShowCache;
import com.lumendome.lab.scenario.Film;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Manifest;
import com.lumendome.media.SegmentIndex;
import com.lumendome.media.VideoFormat;
import com.lumendome.media.coding.BaseGops;
import com.lumendome.media.frames.TileFrames;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.packager.VideoShow;
import com.lumendome.packager.encode.Distortion;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * A scenario's film and its tiles. It is encoded once, whatever the titles and lengths of the shows
 * that repeat it. One thread of a process may use these at a time, since they share the show cache.
 */
public final class EncodedFilm {
  private static final String SCORES = "scores.csv";

  /** An index and ffmpeg's log each round to 0.01 dB. */
  private static final double SAME_DB = 0.05;

  private final Film film;
  private final TileTable table;
  private final VideoFormat format;

  /** Empty if there is only a table. */
  private final Optional<ShowFolder> show;

  private final Consumer<String> steps;

  /** Takes no more than {@code mostSeconds} of the film. */
  public EncodedFilm(String title, Film film, int mostSeconds, Consumer<String> steps)
      throws IOException {
    this.film = film;
    this.steps = steps;
    VideoShow probe = maker(OptionalInt.empty());
    int seconds = Math.min(mostSeconds, probe.seconds());
    if (film.tiles().isPresent() && !Files.isDirectory(film.tiles().get())) {
      show = Optional.empty();
      table = TileTable.read(film.tiles().get()).first(seconds);
      format = repeating(probe);
      return;
    }
    try (ShowCache cache = ShowCache.ofUser()) {
      Scenario.Show once = new Scenario.Show(title, seconds, 0, List.of(), false, film);
      ShowFolder folder =
          new ShowFolder(film.tiles().isPresent() ? film.tiles().get() : cache.get(once, 1, steps));
      if (!Files.exists(folder.manifest())) {
        throw new BadInputException(folder.path() + ": not the folder of a show");
      }
      Manifest manifest = folder.readCatalog().manifest();
      show = Optional.of(folder);
      VideoFormat stored = manifest.video();
      BaseGops gops = stored == null ? BaseGops.NONE : stored.baseGops();
      table = TileTable.of(folder, Math.min(seconds, manifest.segments()), gops);
      // A show of an earlier release is played as that made it.
      int group = stored == null ? 1 : stored.get(VideoFormat.Feature.GROUP);
      format = repeating(probe).with(VideoFormat.Feature.GROUP, group);
      if (stored == null || !hasTheFilmsForm(stored)) {
        throw notOfThisFilm("its codec, size or frame rate differs");
      }
    }
  }

  /** Of a show that plays the table again and again. */
  private VideoFormat repeating(VideoShow probe) {
    return probe.format(table.packBytes()).with(table.gops().repeatedAfter(table.seconds()));
  }

  public TileTable table() {
    return table;
  }

  public VideoFormat format() {
    return format;
  }

  /** The table with each tile's SSIM, if the film has one eye and its tiles can be decoded. */
  public TileTable measuredTable() throws IOException {
    if (show.isEmpty() || format.eyes() > 1) {
      return table;
    }
    Master master = master();
    List<CellScores> levels = new ArrayList<>();
    for (int level = 0; level < LEVELS; level++) {
      levels.add(measure(master, show.get(), level));
      requireIndexed(levels.getLast(), level);
    }
    return table.withSsim(levels);
  }

  public UntiledEncoder untiled() throws IOException {
    return new UntiledEncoder(master(), steps);
  }

  private Master master() throws IOException {
    VideoShow maker = maker(OptionalInt.of(table.seconds()));
    // An earlier encoding's recipe names the same frames, and stays when the tiles' encoder
    // changes.
    return new Master(maker.frames(), format, table.seconds(), maker.forPlayersOf06().recipe());
  }

  private VideoShow maker(OptionalInt seconds) throws IOException {
    return new VideoShow("film", film.file(), seconds, film.codec(), _ -> {});
  }

  private boolean hasTheFilmsForm(VideoFormat other) {
    return other.codec() == format.codec()
        && other.eyes() == format.eyes()
        && other.frameRate() == format.frameRate()
        && other.widths().getLast().equals(format.widths().getLast());
  }

  private CellScores measure(Master master, ShowFolder folder, int level) throws IOException {
    Path entry =
        master.cached(
            "level " + level + " of " + folder.readCatalog().manifest().id(),
            work -> {
              steps.accept("Measuring level " + level + " of " + film.file());
              List<String> streams = unpack(folder, level, work);
              // As the index was measured: a player enlarges the base layer by a texture look-up.
              master
                  .measure(work, streams, level == BASE_LEVEL ? "bilinear" : "bicubic")
                  .write(work.resolve(SCORES));
              for (String stream : streams) {
                Files.delete(work.resolve(stream));
              }
            });
    return CellScores.read(entry.resolve(SCORES));
  }

  /** Writes each tile's frames of all seconds as one stream. The base layer is one picture. */
  private List<String> unpack(ShowFolder folder, int level, Path work) throws IOException {
    List<String> streams =
        IntStream.range(0, level == BASE_LEVEL ? 1 : TILES).mapToObj(it -> "tile" + it).toList();
    for (int second = 0; second < table.seconds(); second++) {
      SegmentIndex index = folder.readIndex(second);
      ByteBuffer pack = ByteBuffer.wrap(Files.readAllBytes(folder.pack(second, level)));
      for (int tile = 0; tile < streams.size(); tile++) {
        try (FileChannel out = FileChannel.open(work.resolve(streams.get(tile)), CREATE, APPEND)) {
          pack.position(index.offset(tile, level));
          out.write(TileFrames.split(format, level, pack).toArray(ByteBuffer[]::new));
        }
      }
    }
    return streams;
  }

  /** This also shows that tiles and the untiled stream are held to the same frames. */
  private void requireIndexed(CellScores measured, int level) {
    for (int cell = 0; cell < measured.cells().size(); cell++) {
      double indexedDb = table.at(cell / TILES, cell % TILES, level).psnrDb();
      double measuredDb = measured.cells().get(cell).psnrDb();
      // An index calls the empty half of VR180 perfect.
      if (Math.abs(measuredDb - indexedDb) > SAME_DB
          && indexedDb < Distortion.MAX_PSNR_DB - SAME_DB) {
        throw notOfThisFilm(
            "tile %d of second %d has %.2f dB at level %d, and its index says %.2f"
                .formatted(cell % TILES, cell / TILES, measuredDb, level, indexedDb));
      }
    }
  }

  private BadInputException notOfThisFilm(String sign) {
    return new BadInputException(
        "%s is not a show of %s: %s"
            .formatted(
                film.tiles().map(Path::toString).orElse("the cached show"), film.file(), sign));
  }
}
