package com.lumendome.packager.about;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.range.ShowRange;
import com.lumendome.node.about.Captions;
import com.lumendome.origin.about.AboutDraft;
import com.lumendome.packager.container.Tracks;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.ffmpeg.WorkFolder;
import com.lumendome.state.catalogue.Song;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * Takes a film's chapters, subtitles and cover. This comes after hours of encoding, so whatever
 * cannot be used costs only a warning.
 */
public final class FilmNotes {
  /** Matroska has the bibliographic codes of ISO 639-2, which the JDK does not know. */
  private static final Map<String, String> MATROSKA_LANGUAGES =
      Map.of(
          "chi", "zh", "cze", "cs", "dut", "nl", "fre", "fr", "ger", "de", "gre", "el", "ice", "is",
          "per", "fa", "rum", "ro", "slo", "sk");

  private final Path film;
  private final int seconds;
  private final Consumer<String> warnings;
  private final JsonNode facts;

  /** For a show of so many seconds. */
  public FilmNotes(Path film, int seconds, Consumer<String> warnings) throws IOException {
    this.film = film;
    this.seconds = seconds;
    this.warnings = warnings;
    facts =
        Json.MAPPER.readTree(
            Ffmpeg.ffprobe()
                .options("-show_streams -show_chapters -show_format -of json")
                .input(film)
                .ask());
  }

  public void addTo(AboutDraft draft) throws IOException {
    Tracks tracks = Tracks.choose(facts);
    try (WorkFolder work = WorkFolder.create()) {
      orWarn("its chapters are", () -> addSongs(draft));
      for (JsonNode stream : tracks.subtitles()) {
        orWarn(
            "its " + Tracks.describe(stream) + " is",
            () -> addCaptions(stream, draft, work.path()));
      }
      for (JsonNode cover : tracks.cover().stream().toList()) {
        Supplier<Ffmpeg.Command> source = () -> open(cover);
        orWarn("its cover art is", () -> draft.poster(Stills.poster(source, work.path())));
      }
    }
  }

  private Ffmpeg.Command open(JsonNode stream) {
    return Ffmpeg.ffmpeg().input(film).options("-map 0:%d", Tracks.index(stream));
  }

  private void addSongs(AboutDraft draft) {
    List<Song> songs = Chapters.songs(facts, seconds, it -> warnings.accept(film + ": " + it));
    if (!songs.isEmpty()) {
      draft.songs(songs);
    }
  }

  private void addCaptions(JsonNode stream, AboutDraft draft, Path work) throws IOException {
    String language = languageOf(stream);
    Captions captions = captionsOf(stream, work).within(new ShowRange(0, seconds), 0);
    if (captions.cues().isEmpty()) {
      throw new BadInputException("it has no words within the show");
    }
    boolean taken = draft.about().captions().containsKey(language);
    draft.captions(taken ? language + "-x-" + Tracks.index(stream) : language, captions);
  }

  /** In the track's own format, since ffmpeg's conversions leave its codes in the words. */
  private Captions captionsOf(JsonNode stream, Path work) throws IOException {
    return switch (stream.path("codec_name").asString("")) {
      case "ass", "ssa" -> AssEvents.parse(extract(stream, "-f ass", work));
      case "webvtt" -> Captions.parse(extract(stream, "-c copy -f webvtt", work));
      case "subrip" -> Captions.parse(extract(stream, "-c copy -f srt", work));
      default -> Captions.parse(extract(stream, "-f srt", work));
    };
  }

  private String extract(JsonNode stream, String format, Path work) throws IOException {
    open(stream).options("%s captions", format).run(work);
    try {
      return Files.readString(work.resolve("captions"));
    } catch (CharacterCodingException e) {
      throw new BadInputException("it is not in UTF-8", e);
    }
  }

  /** Files have three letters, and browsers know a language by two. */
  private static String languageOf(JsonNode stream) {
    String tag = stream.path("tags").path("language").asString("und");
    return Captions.checkLanguage(
        Stream.of(Locale.getISOLanguages())
            .filter(code -> Locale.of(code).getISO3Language().equals(tag))
            .findFirst()
            .orElse(MATROSKA_LANGUAGES.getOrDefault(tag, tag)));
  }

  private interface Step {
    void run() throws IOException;
  }

  private void orWarn(String what, Step step) throws IOException {
    try {
      step.run();
    } catch (BadInputException | Ffmpeg.Failure e) {
      warnings.accept(film + ": " + what + " dropped: " + e.getMessage());
    }
  }
}
