package com.lumendome.origin.plain;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.media.range.ShowRange;
import com.lumendome.node.about.PlainAccess;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Describes a plain rendition: for each rung a file {@code WIDTH-init.mp4}, and {@code WIDTH-N.m4s}
 * for each segment, with the picture and the sound.
 *
 * @param sums by file. Release 0.7.0 wrote none
 */
public record PlainLadder(
    int seconds, int frameRate, List<Rung> rungs, @Nullable Map<String, Sum> sums) {
  /** One encoding of the sphere, with its {@code codecs} as RFC 6381 names them. */
  public record Rung(int width, String codecs, long peakBps, long meanBps) {}

  /** A file's length and digest. */
  public record Sum(long bytes, String sha256) {
    public static Sum of(byte[] file) {
      return new Sum(file.length, Digest.of(file).toString());
    }
  }

  public PlainLadder {
    Json.requirePresent(rungs);
    if (seconds < 1 || seconds > Manifest.MAX_SEGMENTS || rungs.isEmpty()) {
      throw new BadInputException("a ladder has a length and rungs");
    }
    sums = sums == null ? null : new TreeMap<>(sums);
    if (sums != null && !sums.keySet().equals(Set.copyOf(files(seconds, rungs)))) {
      throw new BadInputException("a ladder has the sums of just its files");
    }
  }

  PlainLadder with(@Nullable Map<String, Sum> others) {
    return new PlainLadder(seconds, frameRate, rungs, others);
  }

  boolean allows(String file, Sum found) {
    return sums == null || found.equals(sums.get(file));
  }

  public static String initFile(int width) {
    return width + "-init.mp4";
  }

  public static String segmentFile(int width, int number) {
    return width + "-" + number + ".m4s";
  }

  List<String> files() {
    return files(seconds, rungs);
  }

  private static List<String> files(int seconds, List<Rung> rungs) {
    List<Integer> segments = PlainAccess.segments(ShowRange.WHOLE, seconds);
    return rungs.stream()
        .flatMap(
            rung ->
                Stream.concat(
                    Stream.of(initFile(rung.width)),
                    segments.stream().map(it -> segmentFile(rung.width, it))))
        .toList();
  }

  boolean hasRung(int width) {
    return rungs.stream().anyMatch(rung -> rung.width == width);
  }

  /** {@code folder} is where the rungs' playlists are. */
  String masterPlaylist(String folder) {
    StringBuilder text =
        new StringBuilder("#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-INDEPENDENT-SEGMENTS\n");
    for (Rung rung : rungs) {
      text.append(
          "#EXT-X-STREAM-INF:BANDWIDTH=%s,AVERAGE-BANDWIDTH=%s,CODECS=\"%s\",RESOLUTION=%sx%s,FRAME-RATE=%s\n%s%s.m3u8\n"
              .formatted(
                  rung.peakBps,
                  rung.meanBps,
                  rung.codecs,
                  rung.width,
                  rung.width / 2,
                  frameRate,
                  folder,
                  rung.width));
    }
    return text.toString();
  }

  String playlist(int width, ShowRange range) {
    StringBuilder text =
        new StringBuilder(
            "#EXTM3U\n#EXT-X-VERSION:7\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-TARGETDURATION:%s\n#EXT-X-MAP:URI=\"%s\"\n"
                .formatted(PlainAccess.SEGMENT_S, initFile(width)));
    for (int segment : PlainAccess.segments(range, seconds)) {
      int length = Math.min(PlainAccess.SEGMENT_S, seconds - segment * PlainAccess.SEGMENT_S);
      text.append("#EXTINF:")
          .append(length)
          .append(",\n")
          .append(segmentFile(width, segment))
          .append('\n');
    }
    return text + "#EXT-X-ENDLIST\n";
  }
}
