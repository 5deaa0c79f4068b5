package com.lumendome.system.video;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.lumendome.player.headset.MediaSample;
import com.lumendome.player.headset.SegmentMedia;
import com.lumendome.player.headset.VideoClip;
import com.lumendome.system.cluster.Launched;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.ShortBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Stands in for a headset's decoders: ffmpeg, given nothing but what the player hands over. */
public record FfmpegDecoder(Path folder) {
  /** The luma of every frame of a clip, end to end, after those that it may lean on. */
  byte[] decode(List<VideoClip> before, VideoClip clip) throws IOException, InterruptedException {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    Stream.concat(before.stream(), Stream.of(clip))
        .flatMap(each -> each.frames().stream())
        .forEach(frame -> stream.writeBytes(bytes(frame.bytes())));
    Files.write(folder.resolve("clip.h264"), stream.toByteArray());
    return run(
        "-xerror -i clip.h264 -vf trim=start_frame=%d,extractplanes=y -fps_mode passthrough -f rawvideo"
            .formatted(before.size() * clip.frames().size()));
  }

  /** Y, U and V of every frame, end to end. */
  byte[] planes(List<ByteBuffer> frames) throws IOException, InterruptedException {
    ByteArrayOutputStream stream = new ByteArrayOutputStream();
    frames.forEach(frame -> stream.writeBytes(bytes(frame.duplicate())));
    Files.write(folder.resolve("clip.h264"), stream.toByteArray());
    return run("-xerror -threads 1 -i clip.h264 -fps_mode passthrough -f rawvideo");
  }

  /** One channel, at 48 kHz. */
  ShortBuffer decode(List<MediaSample> packets) throws IOException, InterruptedException {
    ByteArrayOutputStream ogg = new ByteArrayOutputStream();
    ogg.writeBytes(page(0, bytes(SegmentMedia.soundHeader())));
    ogg.writeBytes(page(1, "OpusTags\0\0\0\0\0\0\0\0".getBytes(US_ASCII)));
    for (int i = 0; i < packets.size(); i++) {
      ogg.writeBytes(page(2 + i, bytes(packets.get(i).bytes())));
    }
    Files.write(folder.resolve("sound.ogg"), ogg.toByteArray());
    return ByteBuffer.wrap(run("-xerror -i sound.ogg -ac 1 -f s16be")).asShortBuffer();
  }

  /** Returns the output, for which the arguments must name a format. */
  public byte[] run(String arguments) throws IOException, InterruptedException {
    String command = "ffmpeg -nostdin -v error -y " + arguments + " decoded";
    Launched.start(new ProcessBuilder(command.split(" ", -1)).directory(folder.toFile()), folder)
        .exitsWith(0);
    return Files.readAllBytes(folder.resolve("decoded"));
  }

  /** An Ogg page of one packet, since ffmpeg reads no bare Opus. */
  private static byte[] page(int number, byte[] packet) {
    int laces = packet.length / 255 + 1;
    ByteBuffer page =
        ByteBuffer.allocate(27 + laces + packet.length).order(ByteOrder.LITTLE_ENDIAN);
    page.put("OggS\0".getBytes(US_ASCII)).put((byte) (number == 0 ? 2 : 0));
    page.putLong(960L * Math.max(0, number - 1)).putInt(1).putInt(number).putInt(0);
    page.put((byte) laces);
    for (int left = packet.length; left >= 0; left -= 255) {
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

  private static byte[] bytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    return bytes;
  }
}
