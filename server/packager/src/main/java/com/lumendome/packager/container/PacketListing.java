package com.lumendome.packager.container;

import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.source.SourceVideo;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * ffprobe's list of a film's packets. A disk that keeps failing in one place ends each list there,
 * as if the film were cut. So ffmpeg, which names such a failure, counts the packets too.
 *
 * @param byIndex see {@link SourceVideo}
 */
public record PacketListing(Path file, boolean byIndex) {
  /**
   * The reader gets lines for {@link Packet#parse}, and takes them all unless it refuses the film.
   */
  public <T> Rereading.Answer<T> read(Function<Stream<String>, T> reader) throws IOException {
    long counted = countWithFfmpeg();
    LongAdder listed = new LongAdder();
    Consumer<String> count =
        line -> listed.add(line.startsWith("video,") || line.startsWith("audio,") ? 1 : 0);
    Rereading.Answer<T> answer =
        Rereading.ofLines(
            SourceVideo.input(Ffmpeg.ffprobe().options(Packet.LISTING), file, byIndex),
            lines -> reader.apply(lines.peek(count)));
    if (listed.sum() < counted) {
      throw Rereading.disagreement();
    }
    return answer;
  }

  /** At most the packets of picture and sound that a whole list has. */
  private long countWithFfmpeg() throws IOException {
    // A cut film ends at the first packet that it lacks, so the other streams are read too.
    Ffmpeg.Command copy =
        SourceVideo.input(Ffmpeg.ffmpeg(), file, byIndex)
            .options("-map 0:v:u? -map 0:a:u? -c copy -copyinkf -f framecrc pipe:1")
            .options("-map 0:u? -map 0:d? -c copy -f null -");
    try (Ffmpeg run = copy.start(Path.of("."))) {
      long packets = run.lines().filter(line -> !line.startsWith("#")).count();
      try {
        run.finish();
      } catch (Ffmpeg.Failure oddFilm) {
        // What is wrong with it is for the listing and the decoders to say.
      }
      return packets;
    }
  }
}
