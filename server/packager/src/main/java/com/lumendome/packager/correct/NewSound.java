package com.lumendome.packager.correct;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.VideoFormat;
import com.lumendome.packager.container.Mp4Tags;
import com.lumendome.packager.container.SphereTurn;
import com.lumendome.packager.encode.FilmRates;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.source.FileStamp;
import com.lumendome.packager.source.FilmLayout;
import com.lumendome.packager.source.SourceSound;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * A file whose sound replaces a show's. It is as long as the show, or as one that it was cut from.
 *
 * @param earlierCuts see {@link CorrectionSource}
 */
public record NewSound(
    Path file, SourceSound sound, FilmRates rates, Digest digest, List<Cut> earlierCuts) {
  /** A file of {@link SoundEdit#RAW} samples, and the seconds of it that the show has. */
  record Decoded(Path samples, Cut cut) {}

  private static final String FORMATS = Ffmpeg.FILM_FORMATS + ",wav,w64,flac,aiff,caf,mp3,ogg,aac";

  /**
   * A show is rounded to whole seconds. More than that is another edit, which would be out of step.
   */
  private static final double LENGTH_TOLERANCE_S = 1.5;

  public static NewSound probe(Path file, FilmLayout told, FilmRates rates, Consumer<String> notes)
      throws IOException {
    try {
      if (!Files.isRegularFile(file)) {
        throw new BadInputException(Files.exists(file) ? "it is not a file" : "no such file");
      }
      JsonNode facts =
          Json.MAPPER.readTree(
              Ffmpeg.ffprobe()
                  .options("-select_streams a -show_streams -show_format -of json")
                  .input(file, FORMATS)
                  .ask());
      if (facts.path("streams").size() != 1) {
        throw new BadInputException(
            "it must have one sound track, and has " + facts.path("streams").size());
      }
      JsonNode stream = facts.path("streams").path(0);
      String container = facts.path("format").path("format_name").asString("");
      // Release 0.7.0 timed it otherwise, and what that made is not to pass for this.
      String timing = container.equals("mpegts") ? " in step" : "";
      SourceSound sound =
          SourceSound.of(
              List.of(stream), container, Mp4Tags.of(file, stream), SphereTurn.NONE.axes(), told);
      sound.conversions().forEach(conversion -> notes.accept(file + ": " + conversion));
      return new NewSound(
          file,
          sound,
          rates,
          FileStamp.digest(sound.mixes() + " " + rates.soundKbps() + timing, List.of(file)),
          List.of());
    } catch (Ffmpeg.Failure e) {
      throw new BadInputException(
          file + ": it cannot be read as WAV, FLAC, AIFF, CAF, MP3, Ogg, AAC or a film", e);
    } catch (BadInputException e) {
      throw new BadInputException(file + ": " + e.getMessage(), e);
    }
  }

  public NewSound after(List<Cut> cuts) {
    return new NewSound(file, sound, rates, digest, cuts);
  }

  /** How long it may be, for a show of so many seconds. */
  int mostSeconds(int seconds) {
    return earlierCuts.isEmpty() ? seconds : earlierCuts.getLast().sourceSeconds();
  }

  /** One of its mixes, for a show of so many seconds. */
  Decoded decode(int mix, int seconds, Path work) throws IOException {
    Path samples = work.resolve("samples");
    try {
      Ffmpeg.ffmpeg()
          .input(file, FORMATS)
          .options(
              "-map 0:%d -af %s,aresample=%d:%s",
              sound.streams().getFirst(),
              sound.mixes().get(mix),
              VideoFormat.SAMPLE_RATE,
              SourceSound.FILL_GAPS)
          .options("-t %d %s %s", mostSeconds(seconds) + 2, SoundEdit.RAW, samples.getFileName())
          // A transport stream's time counts from the earliest stream in use, as for its picture.
          .options("-map 0:V:0? -map 0:a -c copy -t %d -f null -", mostSeconds(seconds) + 2)
          .run(work);
    } catch (Ffmpeg.Failure e) {
      throw new BadInputException(file + ": its sound cannot be decoded: " + e.getMessage(), e);
    }
    double length = (double) Files.size(samples) / SoundEdit.BYTES_A_SECOND;
    Cut nearest =
        Stream.concat(Stream.of(Cut.none(seconds)), earlierCuts.stream())
            .min(Comparator.comparingDouble(it -> Math.abs(length - it.sourceSeconds())))
            .orElseThrow();
    if (Math.abs(length - nearest.sourceSeconds()) > LENGTH_TOLERANCE_S) {
      throw new BadInputException(
          "%s: its sound %s, and must be as long as the show before any cut, which lasts %d s"
              .formatted(
                  file,
                  length > mostSeconds(seconds)
                      ? "is longer"
                      : "lasts " + Math.round(length) + " s",
                  mostSeconds(seconds)));
    }
    return new Decoded(samples, nearest);
  }
}
