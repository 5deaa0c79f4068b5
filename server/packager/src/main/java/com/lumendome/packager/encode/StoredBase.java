package com.lumendome.packager.encode;

import static com.lumendome.media.Grid.BASE_LEVEL;

import com.lumendome.media.coding.BaseGops;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The form of a base layer that {@link GopBase} has made. It is read from the segments, since the
 * run that writes the manifest may have encoded none of them.
 */
public record StoredBase(int width, BaseGops gops) {
  /** After a chunk's length and a start code. */
  private static final int FIRST_UNIT_AT = 8;

  private static final int SPS = 7;

  public static StoredBase read(ShowFolder folder, int segments, int frameRate) throws IOException {
    List<Boolean> keys = EachSegment.map(segments, _ -> {}, segment -> isKey(folder, segment));
    int seconds = IntStream.range(1, segments).filter(keys::get).findFirst().orElse(segments);
    BaseGops runningOn = new BaseGops(seconds, 0, GopBase.group(frameRate));
    BaseGops gops = runningOn.repeatedAfter(firstMisfit(runningOn, keys) % segments);
    if (firstMisfit(gops, keys) < segments) {
      throw new IOException("the base layer's key frames are out of place in " + folder.path());
    }
    String width =
        Ffmpeg.ffprobe()
            .options("-f h264 -skip_initial_bytes 4 -show_entries stream=width -of csv=p=0")
            .add("file:" + folder.pack(0, BASE_LEVEL).toAbsolutePath())
            .ask();
    return new StoredBase(Integer.parseInt(width.strip()), gops);
  }

  private static int firstMisfit(BaseGops gops, List<Boolean> keys) {
    return IntStream.range(0, keys.size())
        .filter(segment -> keys.get(segment) != (gops.keyOf(segment) == segment))
        .findFirst()
        .orElse(keys.size());
  }

  private static boolean isKey(ShowFolder folder, int segment) throws IOException {
    try (InputStream pack = Files.newInputStream(folder.pack(segment, BASE_LEVEL))) {
      pack.skipNBytes(FIRST_UNIT_AT);
      return (pack.read() & 0x1F) == SPS;
    }
  }
}
