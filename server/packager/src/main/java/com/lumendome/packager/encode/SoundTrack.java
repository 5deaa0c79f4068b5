package com.lumendome.packager.encode;

import static com.lumendome.media.VideoFormat.SOUND_PACKETS_A_SEGMENT;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Manifest;
import com.lumendome.media.VideoFormat;
import com.lumendome.packager.container.FileRange;
import com.lumendome.packager.container.Rereading;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.source.SourceSound;
import com.lumendome.packager.source.SourceVideo;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Two channels of a show's sound as one Opus stream, so that segments join with no click. Its rate
 * is constant, so the file is packets of one size, end to end.
 *
 * @param errors the last damage that the decoder hid, or nothing
 */
public record SoundTrack(Path file, int packetBytes, String errors) {
  /**
   * Opus delays its input by this much. Cutting it from the start leaves players nothing to skip.
   */
  private static final int ENCODER_DELAY_SAMPLES = 312;

  /** A full-band stereo frame of 20 ms whose silence flag is set (RFC 6716, 3.1 and 4.3). */
  private static final byte[] SILENCE = {(byte) 0xFC, (byte) 0xFF, (byte) 0xFE};

  /** ffmpeg holds a dropout's silence in memory, and has room for about 45 minutes at 48 kHz. */
  private static final Pattern UNFILLED =
      Pattern.compile("Failed to compensate for timestamp delta of ([0-9]+)");

  public static SoundTrack encode(
      SourceVideo video, SourceSound sound, int mix, int maxSeconds, FilmRates rates, Path work)
      throws IOException {
    Path file = work.resolve("sound" + mix);
    Ffmpeg.Command encoder =
        inStep("atrim=start_sample=" + ENCODER_DELAY_SAMPLES + ",apad=pad_dur=0.1");
    return new SoundTrack(
            file,
            rates.soundPacketBytes(),
            decodeInto(opus(encoder, rates, file), video, sound, mix, maxSeconds, work))
        .checked(video, sound, maxSeconds);
  }

  /**
   * The film's first {@code loopSeconds}, again and again. Their packets cannot simply be used
   * again: Opus predicts each packet's energy from the last, and the first was made from none.
   */
  public static SoundTrack looped(
      SourceVideo video,
      SourceSound sound,
      int mix,
      int loopSeconds,
      int seconds,
      FilmRates rates,
      Path work)
      throws IOException {
    Ffmpeg.Command samples = inStep("anull").options("-f f32le loop%d", mix);
    String errors = decodeInto(samples, video, sound, mix, loopSeconds, work);
    // It is cut, or filled with silence. An ffmpeg that did so would leave its input unread.
    try (RandomAccessFile loop = new RandomAccessFile(work.resolve("loop" + mix).toFile(), "rw")) {
      loop.setLength((long) loopSeconds * VideoFormat.SAMPLE_RATE * 2 * Float.BYTES);
    }
    Path file = work.resolve("sound" + mix);
    Ffmpeg.Command encoder =
        Ffmpeg.ffmpeg()
            .options(
                "-stream_loop -1 -f f32le -ar %d -ac 2 -i loop%d", VideoFormat.SAMPLE_RATE, mix)
            .options("-af atrim=start_sample=%d -t %d", ENCODER_DELAY_SAMPLES, seconds + 1);
    opus(encoder, rates, file).run(work);
    return new SoundTrack(file, rates.soundPacketBytes(), errors)
        .checked(video, sound, loopSeconds);
  }

  /** Of stereo samples at 48 kHz, which are the one input of {@code source}. */
  public static SoundTrack ofSamples(Ffmpeg.Command source, FilmRates rates, Path work)
      throws IOException {
    Path file = work.resolve("sound");
    opus(
            source.options("-af atrim=start_sample=%d,apad=pad_dur=0.1", ENCODER_DELAY_SAMPLES),
            rates,
            file)
        .run(work);
    return new SoundTrack(file, rates.soundPacketBytes(), "");
  }

  /** Writes the film's stereo in AAC, for players that know no Opus. It lasts at least so long. */
  public static void writeAac(SourceVideo video, SourceSound sound, int seconds, Path file)
      throws IOException {
    Ffmpeg.Command encoder =
        inStep("apad=whole_dur=" + seconds)
            .options("%s %s", PlainOutput.SOUND_OPTIONS, file.getFileName());
    var _ = decodeInto(encoder, video, sound, 0, seconds, AtomicFiles.folderOf(file));
  }

  /** Whether it stands in for a packet after the end of the film's sound. */
  public static boolean isFiller(ByteBuffer packet) {
    return packet.equals(ByteBuffer.wrap(SILENCE));
  }

  /**
   * Decoder and encoder are two programs. ffmpeg sets its filters up again when the channels change
   * in mid-stream, and those that keep the time must not start again.
   *
   * @return the last damage that the decoder hid, or nothing
   */
  private static String decodeInto(
      Ffmpeg.Command taker,
      SourceVideo video,
      SourceSound sound,
      int mix,
      int maxSeconds,
      Path work)
      throws IOException {
    String errors;
    Ffmpeg.Command decoder = decoder(video, sound, mix, maxSeconds);
    try (Ffmpeg encoder = taker.start(work)) {
      Rereading.Reader<Long> feeder = samples -> feed(samples, encoder);
      errors = decode(decoder, maxSeconds > Manifest.MAX_SEGMENTS, feeder);
      requireFilled(errors);
      encoder.input().close();
      encoder.finishCleanly();
    } catch (Ffmpeg.Failure e) {
      requireFilled(String.valueOf(e.getMessage()));
      throw e;
    }
    return errors;
  }

  private SoundTrack checked(SourceVideo video, SourceSound sound, int maxSeconds)
      throws IOException {
    if (Files.size(file) % packetBytes != 0) {
      throw new IOException("ffmpeg's Opus packets are not of one size");
    }
    if (!errors.isEmpty()) {
      SourceVideo.requireLength(
          Math.min(maxSeconds, video.times().extent(sound.streams().getFirst()).heldSeconds()),
          seconds());
    }
    return this;
  }

  private static void requireFilled(String errors) {
    Matcher dropout = UNFILLED.matcher(errors);
    if (dropout.find()) {
      throw new BadInputException(
          "its sound drops out for %s s, which is too long to fill; export it with silence there"
              .formatted(dropout.group(1)));
    }
  }

  public double seconds() throws IOException {
    return (double) Files.size(file) / packetBytes / SOUND_PACKETS_A_SEGMENT;
  }

  private static Ffmpeg.Command decoder(
      SourceVideo video, SourceSound sound, int mix, int maxSeconds) {
    return video.keepInStep(
        video
            .openWith(Ffmpeg.ffmpeg().options("-t %d", maxSeconds + 1))
            .options(
                "-filter_complex %s[sound] -map [sound]",
                sound.graph(sound.mixes().get(mix), video.times(), video.startSeconds()))
            .options("-c:a pcm_f32le -f nut pipe:1"),
        video.picture().stream());
  }

  private static Ffmpeg.Command inStep(String filters) {
    return Ffmpeg.ffmpeg()
        .options("-copyts -f nut -i pipe:0")
        .options("-af aresample=%d:%s,%s", VideoFormat.SAMPLE_RATE, SourceSound.FILL_GAPS, filters);
  }

  private static Ffmpeg.Command opus(Ffmpeg.Command source, FilmRates rates, Path file) {
    return source.options(
        "-c:a libopus -vbr off -frame_duration 20 -b:a %d -map 0 -f data %s",
        1_000 * rates.soundKbps(), file.getFileName());
  }

  private static long feed(InputStream samples, Ffmpeg encoder) throws IOException {
    try {
      long bytes = samples.transferTo(encoder.input());
      encoder.input().flush();
      return bytes;
    } catch (IOException encoderHasEnded) {
      try {
        encoder.finishCleanly();
      } catch (Ffmpeg.Failure e) {
        requireFilled(String.valueOf(e.getMessage()));
        throw new IOException("ffmpeg could not encode the sound: " + e.getMessage(), e);
      }
      throw encoderHasEnded;
    }
  }

  private static String decode(
      Ffmpeg.Command decoder, boolean toTheEnd, Rereading.Reader<Long> feeder) throws IOException {
    try {
      return (toTheEnd ? Rereading.ofWholeFilm(decoder, feeder) : Rereading.of(decoder, feeder))
          .errors();
    } catch (Ffmpeg.Failure e) {
      throw new BadInputException("its sound cannot be decoded: " + e.getMessage(), e);
    }
  }

  /** The packets of one segment, which are silent once the source's sound has ended. */
  public List<ByteBuffer> packets(int segment) throws IOException {
    int length = SOUND_PACKETS_A_SEGMENT * packetBytes;
    ByteBuffer bytes;
    try (FileChannel channel = FileChannel.open(file)) {
      bytes = FileRange.read(channel, (long) segment * length, length);
    }
    List<ByteBuffer> packets = new ArrayList<>();
    for (int at = 0; at < bytes.capacity(); at += packetBytes) {
      packets.add(at < bytes.limit() ? bytes.slice(at, packetBytes) : ByteBuffer.wrap(SILENCE));
    }
    return packets;
  }
}
