package com.lumendome.packager;

import com.lumendome.host.Json;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Folders;
import com.lumendome.media.BadInputException;
import com.lumendome.media.VideoCodec;
import com.lumendome.media.range.ShowRange;
import com.lumendome.node.about.PlainAccess;
import com.lumendome.origin.plain.PlainFolder;
import com.lumendome.origin.plain.PlainLadder;
import com.lumendome.packager.encode.SoundTrack;
import com.lumendome.packager.encode.UntiledCoding;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.ffmpeg.WorkFolder;
import com.lumendome.packager.source.SourceVideo;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Encodes a film without tiles, for players and CDNs that know only HLS. It has the left eye. */
public final class PlainRendition {
  /** The decoders of phones and televisions end here. */
  private static final int MAX_WIDTH = 3_840;

  private static final int CRF = 24;

  /** At that width. A narrower rung has less by its area, so each can be had on a slower link. */
  private static final int MAX_KBPS = 14_000;

  private static final int LEAST_MAX_KBPS = 300;
  private static final String SOUND = "sound.m4a";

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
      Path made = Files.createDirectories(work.path().resolve(PlainFolder.NAME));
      int top = Math.min(MAX_WIDTH, frames.width());
      List<Integer> widths = List.of(top / 2, top * 3 / 4, top);
      video.stamp().whileUnchanged(() -> encode(widths, seconds, work.path()));
      List<PlainLadder.Rung> rungs = new ArrayList<>();
      for (int width : widths) {
        rungs.add(describe(made, width, seconds));
      }
      AtomicFiles.write(
          made.resolve(PlainFolder.LADDER),
          Json.write(new PlainLadder(seconds, video.frameRate(), rungs)));
      Folders.delete(show.resolve(PlainFolder.NAME));
      Files.move(made, show.resolve(PlainFolder.NAME), StandardCopyOption.ATOMIC_MOVE);
      AtomicFiles.sync(show);
    } catch (Ffmpeg.Failure e) {
      throw new IOException("ffmpeg could not make the plain rendition: " + e.getMessage(), e);
    }
  }

  /** Returns the damage that it met, of which the encoding of the tiles has warned. */
  private String encode(List<Integer> widths, int seconds, Path work) throws IOException {
    Ffmpeg.Command ffmpeg = frames.open(work);
    if (video.sound().isPresent()) {
      SoundTrack.writeAac(video, video.sound().get(), seconds, work.resolve(SOUND));
      ffmpeg.options("-i %s", SOUND);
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
              "-map [at%d] %s-t %d",
              width, video.sound().isPresent() ? "-map 1:a -c:a copy " : "", seconds)
          .options("%s", UntiledCoding.options(VideoCodec.H264, CRF, video.frameRate()))
          .options("-sc_threshold 0 -maxrate %dk -bufsize %dk", kbps, 2 * kbps)
          .options(
              "-color_primaries bt709 -color_trc bt709 -colorspace bt709 -map_metadata -1 -map_chapters -1")
          .options(
              "-f hls -hls_time %d -hls_playlist_type vod -hls_segment_type fmp4",
              PlainAccess.SEGMENT_S)
          .options("-hls_fmp4_init_filename %s/%s", PlainFolder.NAME, PlainLadder.initFile(width))
          .options(
              "-hls_segment_filename %s/%s %d.m3u8",
              PlainFolder.NAME, PlainLadder.segmentFile(width, "%d"), width);
    }
    try (Ffmpeg run = ffmpeg.start(work)) {
      return run.finish();
    }
  }

  /** It also syncs the rung's files, and fails if one is missing. */
  private PlainLadder.Rung describe(Path folder, int width, int seconds) throws IOException {
    LongSummaryStatistics bytes = new LongSummaryStatistics();
    for (int segment : PlainAccess.segments(ShowRange.WHOLE, seconds)) {
      Path file = folder.resolve(PlainLadder.segmentFile(width, segment));
      AtomicFiles.sync(file);
      bytes.accept(Files.size(file));
    }
    Path init = folder.resolve(PlainLadder.initFile(width));
    AtomicFiles.sync(init);
    // The profile, its constraints and the level follow the box's name and version.
    byte[] header = Files.readAllBytes(init);
    int at = new String(header, StandardCharsets.ISO_8859_1).indexOf("avcC") + 5;
    long meanBps = Byte.SIZE * bytes.getSum() / seconds;
    return new PlainLadder.Rung(
        width,
        "avc1."
            + HexFormat.of().formatHex(header, at, at + 3)
            + (video.sound().isPresent() ? ",mp4a.40.2" : ""),
        Math.max(meanBps, Byte.SIZE * bytes.getMax() / PlainAccess.SEGMENT_S),
        meanBps);
  }
}
