package com.lumendome.packager.container;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * Runs a program on the film twice, and believes it only if both runs say the same. After a read
 * that fails, ffprobe goes on or stops in silence, and ffmpeg names the failure only once it comes
 * to the film's end.
 */
public final class Rereading {
  /** Takes a program's output. It may refuse the film, and is then called once more. */
  public interface Reader<T> {
    T read(InputStream output) throws IOException;
  }

  /** What the reader made of a run, and the last damage that the program went on from, if any. */
  public record Answer<T>(T value, String errors) {}

  private record Run<T>(Answer<T> answer, long checksum) {
    boolean isClean() {
      return answer.errors.isEmpty();
    }
  }

  private Rereading() {}

  public static <T> Answer<T> of(Ffmpeg.Command program, Reader<T> reader) throws IOException {
    return confirmed(program, firstRun(program, reader));
  }

  public static <T> Answer<T> ofLines(Ffmpeg.Command program, Function<Stream<String>, T> reader)
      throws IOException {
    return of(
        program,
        output -> reader.apply(new BufferedReader(new InputStreamReader(output, UTF_8)).lines()));
  }

  /** For an ffmpeg that reads to the film's end, of which one run with no error is enough. */
  public static <T> Answer<T> ofWholeFilm(Ffmpeg.Command ffmpeg, Reader<T> reader)
      throws IOException {
    Run<T> first = firstRun(ffmpeg, reader);
    return first.isClean() ? first.answer : confirmed(ffmpeg, first);
  }

  public static IOException disagreement() {
    return new IOException(
        "two readings of the film differ, so a read of its disk has failed; publish it again");
  }

  private static <T> Run<T> firstRun(Ffmpeg.Command program, Reader<T> reader) throws IOException {
    try {
      return run(program, reader);
    } catch (BadInputException | Ffmpeg.Failure refusal) {
      // If the film is to blame, this refuses it too.
      run(program, reader);
      throw disagreement();
    }
  }

  private static <T> Answer<T> confirmed(Ffmpeg.Command program, Run<T> first) throws IOException {
    try {
      Run<?> second = run(program, output -> output);
      if (second.checksum == first.checksum && second.isClean() == first.isClean()) {
        return first.answer;
      }
    } catch (Ffmpeg.Failure unlikeTheFirst) {
      // Reported below.
    }
    throw disagreement();
  }

  private static <T> Run<T> run(Ffmpeg.Command program, Reader<T> reader) throws IOException {
    try (Ffmpeg run = program.start(Path.of("."))) {
      CheckedInputStream output = new CheckedInputStream(run.output(), new CRC32C());
      T value;
      try {
        value = reader.read(output);
      } catch (BadInputException refusal) {
        run.stop();
        throw refusal;
      }
      output.transferTo(OutputStream.nullOutputStream());
      return new Run<>(new Answer<>(value, run.finish()), output.getChecksum().getValue());
    }
  }
}
