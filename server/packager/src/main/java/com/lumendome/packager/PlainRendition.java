package com.lumendome.packager;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Folders;
import com.lumendome.media.BadInputException;
import com.lumendome.media.VideoCodec;
import com.lumendome.origin.plain.PlainFolder;
import com.lumendome.packager.encode.PlainOutput;
import com.lumendome.packager.encode.SoundTrack;
import com.lumendome.packager.encode.UntiledCoding;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.ffmpeg.WorkFolder;
import com.lumendome.packager.source.SourceVideo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/** Encodes a film without tiles, for players and CDNs that know only HLS. It has the left eye. */
public final class PlainRendition {
  /** The decoders of phones and televisions end here. */
  private static final int MAX_WIDTH = 3_840;

  private static final int CRF = 24;

  /** At that width. A narrower rung has less by its area, so each can be had on a slower link. */
  private static final int MAX_KBPS = 14_000;

  private static final int LEAST_MAX_KBPS = 300;

  private final FilmFrames frames;
  private final SourceVideo video;

  /** Refuses a show that repeats its film, before any of it is encoded. */
  public PlainRendition(VideoShow show) {
    frames = show.frames();
    video = frames.video();
    if (show.seconds() > video.seconds()) {
      throw new BadInputException(
          "--plain does not repeat a film, and this lasts " + video.seconds() + " s");
    }
  }

  /** Puts it in the folder of the film's show, which has so many seconds. */
  public void addTo(Path show, int seconds) throws IOException {
    try (WorkFolder work = new WorkFolder(show.resolve("." + PlainFolder.NAME))) {
      Folders.delete(work.path());
      Files.createDirectory(work.path());
      PlainOutput output =
          new PlainOutput(work.path(), seconds, video.frameRate(), video.sound().isPresent());
      int top = Math.min(MAX_WIDTH, frames.width());
      List<Integer> widths = List.of(top / 2, top * 3 / 4, top);
      video.stamp().whileUnchanged(() -> encode(widths, output));
      Path made = output.finish(widths);
      Folders.delete(show.resolve(PlainFolder.NAME));
      Files.move(made, show.resolve(PlainFolder.NAME), StandardCopyOption.ATOMIC_MOVE);
      AtomicFiles.sync(show);
    } catch (Ffmpeg.Failure e) {
      throw new IOException("ffmpeg could not make the plain rendition: " + e.getMessage(), e);
    }
  }

  /** Returns the damage that it met, of which the encoding of the tiles has warned. */
  private String encode(List<Integer> widths, PlainOutput output) throws IOException {
    Path work = output.work();
    int seconds = output.seconds();
    Ffmpeg.Command ffmpeg = frames.open(work);
    if (video.sound().isPresent()) {
      SoundTrack.writeAac(
          video, video.sound().get(), seconds, work.resolve(PlainOutput.SOUND_FILE));
      ffmpeg.options("-i %s", PlainOutput.SOUND_FILE);
    }
    StringBuilder graph =
        new StringBuilder(
            frames.filters(seconds) + ",crop=ih*2:ih:0:0,setsar=1,split=" + widths.size());
    widths.forEach(width -> graph.append("[for%s]".formatted(width)));
    widths.forEach(
        width ->
            graph.append(";[for%1$s]%2$s[at%1$s]".formatted(width, UntiledCoding.scale(width))));
    ffmpeg.add("-filter_complex", graph.toString());
    for (int width : widths) {
      long kbps = Math.max(LEAST_MAX_KBPS, (long) MAX_KBPS * width * width / MAX_WIDTH / MAX_WIDTH);
      ffmpeg
          .options(
              "-map [at%d] -t %d %s",
              width, seconds, UntiledCoding.options(VideoCodec.H264, CRF, video.frameRate()))
          .options("-sc_threshold 0 -maxrate %dk -bufsize %dk", kbps, 2 * kbps)
          .options("-color_primaries bt709 -color_trc bt709 -colorspace bt709");
      output.addRung(ffmpeg, width);
    }
    try (Ffmpeg run = ffmpeg.start(work)) {
      return run.finish();
    }
  }
}
