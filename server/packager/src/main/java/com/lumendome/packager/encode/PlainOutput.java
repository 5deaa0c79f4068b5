package com.lumendome.packager.encode;

import com.lumendome.host.Json;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.range.ShowRange;
import com.lumendome.node.about.PlainAccess;
import com.lumendome.origin.plain.PlainFolder;
import com.lumendome.origin.plain.PlainLadder;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.LongSummaryStatistics;

/** The folder, within ffmpeg's work folder, in which a plain rendition is made. */
public record PlainOutput(Path work, int seconds, int frameRate, boolean sound) {
  /** What ffmpeg's second input is, if there is sound. */
  public static final String SOUND_FILE = "sound.m4a";

  public static final String SOUND_OPTIONS = "-c:a aac -b:a 192k";

  /** Ends the options of one rung's output. */
  public void addRung(Ffmpeg.Command ffmpeg, int width) throws IOException {
    Files.createDirectories(folder());
    ffmpeg
        .options("%s-map_metadata -1 -map_chapters -1", sound ? "-map 1:a -c:a copy " : "")
        .options(
            "-f hls -hls_time %d -hls_playlist_type vod -hls_segment_type fmp4",
            PlainAccess.SEGMENT_S)
        // Browsers ignore edit lists, and would show the picture late by the B frames' delay.
        .options("-hls_segment_options use_editlist=0")
        .options("-hls_fmp4_init_filename %s/%s", PlainFolder.NAME, PlainLadder.initFile(width))
        .options(
            "-hls_segment_filename %s/%s %d.m3u8",
            PlainFolder.NAME, PlainLadder.segmentFile(width, "%d"), width);
  }

  /** Syncs every file, fails if one is missing, and writes the ladder. */
  public Path finish(List<Integer> widths) throws IOException {
    List<PlainLadder.Rung> rungs = new ArrayList<>();
    for (int width : widths) {
      rungs.add(describe(width));
    }
    AtomicFiles.write(
        folder().resolve(PlainFolder.LADDER),
        Json.write(new PlainLadder(seconds, frameRate, rungs)));
    return folder();
  }

  private Path folder() {
    return work.resolve(PlainFolder.NAME);
  }

  private PlainLadder.Rung describe(int width) throws IOException {
    LongSummaryStatistics bytes = new LongSummaryStatistics();
    for (int segment : PlainAccess.segments(ShowRange.WHOLE, seconds)) {
      Path file = folder().resolve(PlainLadder.segmentFile(width, segment));
      AtomicFiles.sync(file);
      bytes.accept(Files.size(file));
    }
    Path init = folder().resolve(PlainLadder.initFile(width));
    AtomicFiles.sync(init);
    // The profile, its constraints and the level follow the box's name and version.
    byte[] header = Files.readAllBytes(init);
    int at = new String(header, StandardCharsets.ISO_8859_1).indexOf("avcC") + 5;
    long meanBps = Byte.SIZE * bytes.getSum() / seconds;
    return new PlainLadder.Rung(
        width,
        "avc1." + HexFormat.of().formatHex(header, at, at + 3) + (sound ? ",mp4a.40.2" : ""),
        Math.max(meanBps, Byte.SIZE * bytes.getMax() / PlainAccess.SEGMENT_S),
        meanBps);
  }
}
