package com.lumendome.packager.source;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.lumendome.media.BadInputException;
import com.lumendome.packager.container.Mp4Tags;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Names the one kind of Opus for which ffprobe gives up on the whole file, with no useful word. */
final class OpusMapping {
  /** The family follows the version, channels, pre-skip, rate and gain, in Matroska and in MP4. */
  private static final Pattern FAMILY_3 = Pattern.compile("(?s)(OpusHead\\x01|dOps\\x00).{9}\\x03");

  /** Matroska describes its tracks first. */
  private static final int HEAD_BYTES = 1 << 20;

  private OpusMapping() {}

  static void refuseProjection(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      check(file, new String(in.readNBytes(HEAD_BYTES), ISO_8859_1));
    }
    for (int track = 0; ; track++) {
      String box = Mp4Tags.ofNthTrack(file, track).bytes();
      if (box.isEmpty()) {
        return;
      }
      check(file, box);
    }
  }

  private static void check(Path file, String bytes) {
    if (FAMILY_3.matcher(bytes).find()) {
      throw new BadInputException(
          file
              + ": its sound is Opus of channel mapping family 3, which ffmpeg cannot decode;"
              + " export the ambisonics with family 2, or as AAC or PCM");
    }
  }
}
