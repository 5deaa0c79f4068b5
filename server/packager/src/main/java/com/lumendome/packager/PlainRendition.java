package com.lumendome.packager;

import static com.lumendome.node.about.PlainAccess.SEGMENT_S;

import com.lumendome.host.files.Folders;
import com.lumendome.media.BadInputException;
import com.lumendome.origin.plain.PlainFolder;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.packager.encode.PlainOutput;
import com.lumendome.packager.encode.PlainPicture;
import com.lumendome.packager.encode.SoundTrack;
import com.lumendome.packager.encode.UntiledCoding;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.ffmpeg.WorkFolder;
import com.lumendome.packager.source.SourceVideo;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.commons.io.IOUtils;

/** Encodes a film without tiles, for players and CDNs that know only HLS. It has the left eye. */
public final class PlainRendition {
  /**
   * Each keeps about two cores busy. At the full width and 30 frames a second, its decoded frames
   * take 1.3 GB of the disk.
   */
  private static final int SEGMENTS_AT_ONCE =
      Math.min(4, Math.ceilDiv(Runtime.getRuntime().availableProcessors(), 2));

  /** A segment's decoded frames, and what each rung makes of them. */
  private record Encoding(int fromS, Path frames, List<Future<PlainPicture>> rungs) {}

  private final FilmFrames frames;
  private final SourceVideo video;
  private final int top;
  private final List<Integer> widths;

  /** Refuses a show that repeats its film, before any of it is encoded. */
  public PlainRendition(VideoShow show) {
    frames = show.frames();
    video = frames.video();
    if (show.seconds() > video.seconds()) {
      throw new BadInputException(
          "--plain does not repeat a film, and this lasts " + video.seconds() + " s");
    }
    top = Math.min(PlainPicture.MAX_WIDTH, frames.width());
    widths = List.of(top / 2, top * 3 / 4, top);
  }

  /** Gives it to a copy of the film's show, which has so many seconds. */
  public void addTo(FolderStorage shows, String folder, int seconds) throws IOException {
    String draft = folder + "/." + PlainFolder.NAME;
    try (WorkFolder work = new WorkFolder(shows.path().resolve(draft));
        PlainOutput output =
            new PlainOutput(shows, draft, seconds, video.frameRate(), video.sound().isPresent())) {
      Folders.delete(work.path());
      Files.createDirectory(work.path());
      video.stamp().whileUnchanged(() -> encode(seconds, work.path(), output));
      output.finishIn(new StoredCopy(shows, folder));
    } catch (Ffmpeg.Failure e) {
      throw new IOException("ffmpeg could not make the plain rendition: " + e.getMessage(), e);
    }
  }

  /** Returns the damage that it met, of which the encoding of the tiles has warned. */
  private String encode(int seconds, Path work, PlainOutput output) throws IOException {
    if (video.sound().isPresent()) {
      SoundTrack.writeAac(
          video, video.sound().get(), seconds, work.resolve(PlainOutput.SOUND_FILE));
    }
    Ffmpeg.Command decoding =
        frames
            .open(work)
            .add(
                "-filter_complex",
                "%s,crop=ih*2:ih:0:0,%s[frames]"
                    .formatted(frames.filters(seconds), UntiledCoding.scale(top)))
            .options("-map [frames] -pix_fmt yuv420p -fps_mode passthrough -f rawvideo pipe:1");
    try (Ffmpeg decoder = decoding.start(work);
        ExecutorService encoders = Executors.newCachedThreadPool()) {
      Deque<Encoding> underWay = new ArrayDeque<>();
      for (int fromS = 0; fromS < seconds || !underWay.isEmpty(); fromS += SEGMENT_S) {
        if (fromS < seconds) {
          int length = Math.min(SEGMENT_S, seconds - fromS);
          underWay.add(begin(decoder, fromS, length, work, encoders));
        }
        if (fromS >= seconds || underWay.size() == SEGMENTS_AT_ONCE) {
          deliver(underWay.remove(), output);
        }
      }
      return decoder.finish();
    }
  }

  private Encoding begin(
      Ffmpeg decoder, int fromS, int seconds, Path work, ExecutorService encoders)
      throws IOException {
    int rate = video.frameRate();
    Path file = work.resolve("frames-" + fromS);
    long bytes = (long) top * (top / 2) * 3 / 2 * rate * seconds;
    try (OutputStream out = Files.newOutputStream(file)) {
      if (IOUtils.copyLarge(decoder.output(), out, 0, bytes, new byte[1 << 16]) < bytes) {
        throw new IOException("the film ended at second " + fromS + ": " + decoder.finish());
      }
    }
    String input =
        "-f rawvideo -pixel_format yuv420p -video_size %sx%s -framerate %s -i %s"
            .formatted(top, top / 2, rate, file.getFileName());
    return new Encoding(
        fromS,
        file,
        widths.stream()
            .map(
                width ->
                    encoders.submit(
                        () ->
                            PlainPicture.encode(
                                Ffmpeg.ffmpeg().options("%s", input),
                                width,
                                rate,
                                fromS,
                                seconds,
                                work)))
            .toList());
  }

  private void deliver(Encoding segment, PlainOutput output) throws IOException {
    for (int rung = 0; rung < widths.size(); rung++) {
      PlainPicture picture = PlainOutput.await(segment.rungs.get(rung));
      if (segment.fromS == 0) {
        output.begin(widths.get(rung), picture.init());
      }
      output.add(widths.get(rung), picture.fragment());
    }
    Files.delete(segment.frames);
  }
}
