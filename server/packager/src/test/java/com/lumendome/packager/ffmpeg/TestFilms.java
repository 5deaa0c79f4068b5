package com.lumendome.packager.ffmpeg;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;

/** Makes small films, and decodes what was published, with the ffmpeg on the PATH. */
public final class TestFilms {
  public static final String H264 = "-c:v libx264 -preset ultrafast -qp 8";

  /** A tone in the left channel from 1 s on. */
  public static final String SOUND = sound("TONE|0", "stereo");

  private TestFilms() {}

  public static void assumeFfmpeg() {
    assumeInstalled("ffmpeg");
  }

  public static void assumeInstalled(String program) {
    assumeTrue(
        Stream.of(System.getenv("PATH").split(":", -1))
            .anyMatch(folder -> Files.isExecutable(Path.of(folder, program))),
        program + " is not installed");
  }

  /** 1.5 s, orange on the left and grey on the right, whose top right turns white at 1 s. */
  public static String picture(String size, String rate) {
    return "-f lavfi -i color=0x404040:s=%s:r=%s:d=1.5,format=rgb24,drawbox=0:0:iw/2:ih:0xC08040:fill,drawbox=iw/2:0:iw/2:ih/2:white:fill:enable='gte(t,1)',scale=out_color_matrix=bt709,format=yuv444p"
        .formatted(size, rate);
  }

  public static String sound(String channels, String layout) {
    return "-f lavfi -i aevalsrc='%s':c=%s:s=44100:d=1.5"
        .formatted(channels.replace("TONE", "gte(t,1)*0.5*sin(2*PI*440*t)"), layout);
  }

  /** Runs ffmpeg with options that are separated by spaces, and then the file. */
  public static Path make(Path file, String... options) throws IOException {
    Ffmpeg.Command command = Ffmpeg.ffmpeg().options("%s", String.join(" ", options));
    try (Ffmpeg run = command.add("file:" + file).start(file.resolveSibling("."))) {
      run.finish();
    }
    return file;
  }

  public static Path join(Path file, Path first, Path second) throws IOException {
    return Files.write(
        Files.copy(first, file), Files.readAllBytes(second), StandardOpenOption.APPEND);
  }

  /** Adds a box to an MP4 that ffmpeg wrote, whose tracks come last. */
  public static Path addToLastTrack(Path file, String type, byte[] body) throws IOException {
    byte[] old = Files.readAllBytes(file);
    String text = new String(old, ISO_8859_1);
    int movie = text.lastIndexOf("moov") - 4;
    int track = text.lastIndexOf("trak") - 4;
    int end = track + ByteBuffer.wrap(old).getInt(track);
    int size = 8 + body.length;
    ByteBuffer bytes = ByteBuffer.allocate(old.length + size).put(old, 0, end);
    bytes.putInt(size).put(type.getBytes(US_ASCII)).put(body).put(old, end, old.length - end);
    bytes.putInt(movie, bytes.getInt(movie) + size).putInt(track, end - track + size);
    return Files.write(file, bytes.array());
  }

  /** The luma of every frame, end to end. */
  public static byte[] luma(Path folder, String input, String filters) throws IOException {
    return Files.readAllBytes(
        make(
            folder.resolve("luma"),
            input,
            "-vf",
            filters + ",extractplanes=y",
            "-fps_mode passthrough -f rawvideo"));
  }

  /** Left and right samples by turns, as a decoder gives them that skips nothing. */
  public static FloatBuffer samples(Path folder, List<ByteBuffer> packets) throws IOException {
    ByteArrayOutputStream ogg = new ByteArrayOutputStream();
    ByteBuffer head =
        ByteBuffer.allocate(19).order(LITTLE_ENDIAN).put("OpusHead".getBytes(US_ASCII));
    ogg.write(page(0, head.put((byte) 1).put((byte) 2).putShort((short) 0).putInt(48_000).clear()));
    ogg.write(page(1, ByteBuffer.allocate(16).put("OpusTags".getBytes(US_ASCII)).clear()));
    for (int i = 0; i < packets.size(); i++) {
      ogg.write(page(i + 2, packets.get(i)));
    }
    Files.write(folder.resolve("sound.ogg"), ogg.toByteArray());
    Path raw = make(folder.resolve("samples"), "-xerror -i sound.ogg -f f32le");
    return ByteBuffer.wrap(Files.readAllBytes(raw)).order(LITTLE_ENDIAN).asFloatBuffer();
  }

  /** When a channel first sounds, in seconds; infinite if never. */
  public static double onset(FloatBuffer samples, int channel) {
    for (int i = channel; i < samples.limit(); i += 2) {
      if (Math.abs(samples.get(i)) > 0.1) {
        return i / 96_000.0;
      }
    }
    return Double.POSITIVE_INFINITY;
  }

  /** An Ogg page (RFC 3533) with one packet. */
  private static byte[] page(int number, ByteBuffer packet) {
    int laces = packet.remaining() / 255 + 1;
    ByteBuffer page = ByteBuffer.allocate(27 + laces + packet.remaining()).order(LITTLE_ENDIAN);
    page.put("OggS\0".getBytes(US_ASCII)).put((byte) (number == 0 ? 2 : 0));
    page.putLong(960L * Math.max(0, number - 1)).putInt(1).putInt(number).putInt(0);
    page.put((byte) laces);
    for (int left = packet.remaining(); left >= 0; left -= 255) {
      page.put((byte) Math.min(left, 255));
    }
    page.put(packet.duplicate());
    int crc = 0;
    for (byte next : page.array()) {
      crc ^= next << 24;
      for (int bit = 0; bit < 8; bit++) {
        crc = (crc << 1) ^ (crc < 0 ? 0x04C1_1DB7 : 0);
      }
    }
    return page.putInt(22, crc).array();
  }
}
