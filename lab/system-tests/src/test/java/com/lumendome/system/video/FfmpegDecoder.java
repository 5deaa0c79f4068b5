package com.lumendome.system.video;

import com.lumendome.packager.correct.OggOpus;
import com.lumendome.player.headset.MediaSample;
import com.lumendome.player.headset.VideoClip;
import com.lumendome.system.cluster.Launched;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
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
    Files.write(
        folder.resolve("sound.ogg"), OggOpus.of(packets.stream().map(MediaSample::bytes).toList()));
    return ByteBuffer.wrap(run("-xerror -i sound.ogg -ac 1 -f s16be")).asShortBuffer();
  }

  /** Returns the output, for which the arguments must name a format. */
  public byte[] run(String arguments) throws IOException, InterruptedException {
    String command = "ffmpeg -nostdin -v error -y " + arguments + " decoded";
    Launched.start(new ProcessBuilder(command.split(" ", -1)).directory(folder.toFile()), folder)
        .exitsWith(0);
    return Files.readAllBytes(folder.resolve("decoded"));
  }

  private static byte[] bytes(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    return bytes;
  }
}
