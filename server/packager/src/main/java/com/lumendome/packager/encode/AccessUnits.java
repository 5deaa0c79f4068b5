package com.lumendome.packager.encode;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Gatherers;

/** Cuts an H.264 Annex B stream, which has one slice in each frame, into frames. */
public final class AccessUnits {
  private static final int SLICE = 1;
  private static final int IDR_SLICE = 5;

  /** x264's only such message is 700 bytes about its options. */
  private static final int SEI = 6;

  private AccessUnits() {}

  /** Returns {@code clips} runs of {@code frames}, each of which a decoder can start at. */
  public static List<List<ByteBuffer>> split(byte[] stream, int clips, int frames)
      throws IOException {
    List<ByteBuffer> units = new ArrayList<>();
    ByteArrayOutputStream unit = new ByteArrayOutputStream();
    for (int start = nextStartCode(stream, 0); start < stream.length; ) {
      int header = start + (stream[start + 2] == 1 ? 3 : 4);
      int end = nextStartCode(stream, header + 1);
      int type = stream[header] & 0x1F;
      if (type != SEI) {
        unit.write(stream, start, end - start);
      }
      if (type == SLICE || type == IDR_SLICE) {
        if ((type == IDR_SLICE) != (units.size() % frames == 0)) {
          throw new IOException("ffmpeg's key frames are out of place at frame " + units.size());
        }
        units.add(ByteBuffer.wrap(unit.toByteArray()));
        unit.reset();
      }
      start = end;
    }
    if (units.size() != clips * frames) {
      throw new IOException("ffmpeg encoded " + units.size() + " frames of " + clips * frames);
    }
    return units.stream().gather(Gatherers.windowFixed(frames)).toList();
  }

  /** Where the next 00 00 01 or 00 00 00 01 that has a byte after it begins, or the end. */
  private static int nextStartCode(byte[] stream, int from) {
    for (int i = from; i + 3 < stream.length; i++) {
      if (stream[i] == 0 && stream[i + 1] == 0 && stream[i + 2] == 1) {
        return i > from && stream[i - 1] == 0 ? i - 1 : i;
      }
    }
    return stream.length;
  }
}
