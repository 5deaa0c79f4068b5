package com.lumendome.webcore;

import com.lumendome.media.VideoFormat;
import org.teavm.jso.JSBody;
import org.teavm.jso.JSObject;

/** A {@link VideoFormat} as a plain object, which the page can post to its workers. */
public abstract class WebFormat implements JSObject {
  static WebFormat of(VideoFormat video) {
    int[] widths = video.widths().stream().mapToInt(Integer::intValue).toArray();
    return of(
        video.line(),
        video.codec().label(),
        video.eyes(),
        video.frameRate(),
        video.sound(),
        video.baseGops().seconds(),
        widths);
  }

  @JSBody(
      params = {"line", "codec", "eyes", "frameRate", "sound", "baseGop", "widths"},
      script =
          "return {line: line, codec: codec, eyes: eyes, frameRate: frameRate, sound: !!sound,"
              + " baseGop: baseGop, widths: Array.from(widths)};")
  private static native WebFormat of(
      String line, String codec, int eyes, int frameRate, boolean sound, int baseGop, int[] widths);
}
