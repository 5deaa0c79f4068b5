package com.lumendome.packager.correct;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.VideoFormat;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Wraps stereo Opus packets of 20 ms as RFC 7845 says, since ffmpeg reads no bare ones. */
public final class OggOpus {
  private static final int SAMPLES_A_PACKET =
      VideoFormat.SAMPLE_RATE / VideoFormat.SOUND_PACKETS_A_SEGMENT;

  /** Version 1, two channels, no pre-skip, 48 kHz, no gain and no mapping. */
  private static final String HEAD = "OpusHead\1\2\0\0\u0080\u00bb\0\0\0\0\0";

  private static final String NO_TAGS = "OpusTags\0\0\0\0\0\0\0\0";

  private final OutputStream out;
  private int pages;

  OggOpus(OutputStream out) throws IOException {
    this.out = out;
    add(
        List.of(
            StandardCharsets.ISO_8859_1.encode(HEAD), StandardCharsets.ISO_8859_1.encode(NO_TAGS)));
  }

  void add(List<ByteBuffer> packets) throws IOException {
    for (ByteBuffer packet : packets) {
      out.write(page(pages++, packet.duplicate()));
    }
  }

  public static byte[] of(List<ByteBuffer> packets) throws IOException {
    ByteArrayOutputStream ogg = new ByteArrayOutputStream();
    new OggOpus(ogg).add(packets);
    return ogg.toByteArray();
  }

  private static byte[] page(int number, ByteBuffer packet) {
    int laces = packet.remaining() / 255 + 1;
    ByteBuffer page =
        ByteBuffer.allocate(27 + laces + packet.remaining()).order(ByteOrder.LITTLE_ENDIAN);
    page.put("OggS\0".getBytes(UTF_8)).put((byte) (number == 0 ? 2 : 0));
    page.putLong((long) SAMPLES_A_PACKET * Math.max(0, number - 1))
        .putInt(1)
        .putInt(number)
        .putInt(0);
    page.put((byte) laces);
    for (int left = packet.remaining(); left >= 0; left -= 255) {
      page.put((byte) Math.min(left, 255));
    }
    int crc = 0;
    for (byte each : page.put(packet).array()) {
      crc ^= each << 24;
      for (int bit = 0; bit < Byte.SIZE; bit++) {
        crc = crc << 1 ^ (crc < 0 ? 0x04c11db7 : 0);
      }
    }
    return page.putInt(22, crc).array();
  }
}
