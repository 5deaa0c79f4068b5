package com.lumendome.packager.source;

import com.lumendome.media.VideoFormat;
import com.lumendome.packager.container.PacketTimes;
import com.lumendome.packager.container.Tracks;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Says what a film has that its show will lack, or will have in another form. */
final class Conversions {
  private Conversions() {}

  static List<String> of(
      Tracks tracks, SourcePicture picture, Optional<SourceSound> sound, PacketTimes times) {
    List<String> all = new ArrayList<>();
    if (picture.layout() != EyeLayout.ONE && picture.eyes() == 1) {
      all.add("its right eye is dropped, and both eyes will see the left one's picture");
    }
    picture
        .toneMap()
        .ifPresent(
            map ->
                all.add(
                    map.curve() == ToneMap.Curve.SDR
                        ? "its wide colors are converted to BT.709"
                        : "its HDR is converted to BT.709, with the highlights compressed"));
    if (tracks.picture().path("closed_captions").asInt(0) != 0) {
      all.add("its closed captions are dropped");
    }
    if (!picture.deinterlace().isEmpty()) {
      all.add("its interlaced picture is converted to whole frames");
    }
    if (picture.detail() > VideoFormat.MAX_WIDTH) {
      all.add(
          "its width is reduced from %d to %d pixels"
              .formatted(picture.detail(), VideoFormat.MAX_WIDTH));
    }
    if (times.divisor() > 1) {
      all.add("its frame rate is reduced to " + times.frameRate());
    }
    sound.ifPresent(it -> all.addAll(it.conversions()));
    tracks.unused().forEach(stream -> all.add("its " + Tracks.describe(stream) + " is dropped"));

    return all;
  }
}
