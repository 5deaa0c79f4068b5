package com.lumendome.sample;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.lumendome.media.VideoCodec;
import com.lumendome.player.headset.CodedFrame;
import com.lumendome.player.headset.DecoderStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;

/** One ffmpeg process, in the place of a headset's {@code MediaCodec}. */
public final class PipedDecoder implements AutoCloseable {
  /** What is queued cannot give way to a tile that is more urgent. */
  private static final int MOST_QUEUED = 8;

  private static final long POLL_MS = 2;

  /** Each picture comes out as soon as its frame has gone in. */
  private static final String COMMAND =
      "ffmpeg -v error -probesize 32 -threads 1 -flags low_delay -f ivf -i -"
          + " -fps_mode passthrough -threads 1 -flush_packets 1 -f rawvideo -";

  private final DecoderStream stream;
  private final Process ffmpeg;
  private final Queue<CodedFrame> queued = new ConcurrentLinkedQueue<>();

  /** Decodes until it is closed. {@code pictures} is called on a thread of its own. */
  public PipedDecoder(DecoderStream stream, Consumer<DecodedPicture> pictures) throws IOException {
    this.stream = stream;
    ffmpeg = new ProcessBuilder(COMMAND.split(" ")).redirectError(Redirect.INHERIT).start();
    new Thread(this::feed, "feed").start();
    new Thread(() -> drain(pictures), "drain").start();
  }

  /** Throws if the decoder has ended by itself. */
  public void requireAlive() throws IOException {
    if (!ffmpeg.isAlive()) {
      throw new IOException("ffmpeg could not decode the show");
    }
  }

  @Override
  public void close() {
    ffmpeg.destroyForcibly();
  }

  /** IVF is the simplest wrapping that tells ffmpeg where a frame ends. */
  private void feed() {
    try (OutputStream in = ffmpeg.getOutputStream()) {
      ByteBuffer header = ByteBuffer.allocate(32).order(LITTLE_ENDIAN);
      String codec = stream.mimeType().equals(VideoCodec.AV1.mimeType()) ? "AV01" : "H264";
      header.put(("DKIF\0\0 \0" + codec).getBytes(US_ASCII));
      header.putShort((short) stream.width()).putShort((short) stream.height());
      in.write(header.putInt(1_000_000).putInt(1).array());
      while (ffmpeg.isAlive()) {
        CodedFrame frame = queued.size() < MOST_QUEUED ? stream.next().orElse(null) : null;
        if (frame == null) {
          Thread.sleep(POLL_MS);
        } else {
          queued.add(frame);
          ByteBuffer bytes = frame.bytes();
          ByteBuffer packet = ByteBuffer.allocate(12 + bytes.remaining()).order(LITTLE_ENDIAN);
          in.write(packet.putInt(bytes.remaining()).putLong(frame.stampUs()).put(bytes).array());
          in.flush();
        }
      }
    } catch (IOException | InterruptedException ended) {
      close();
    }
  }

  private void drain(Consumer<DecodedPicture> pictures) {
    byte[] planes = new byte[stream.width() * stream.height() * 3 / 2];
    try {
      while (ffmpeg.getInputStream().readNBytes(planes, 0, planes.length) == planes.length) {
        CodedFrame frame = queued.remove();
        if (!frame.late()) {
          pictures.accept(new DecodedPicture(frame.clip(), frame.timeUs(), planes.clone()));
        }
      }
    } catch (IOException ended) {
      close();
    }
  }
}
