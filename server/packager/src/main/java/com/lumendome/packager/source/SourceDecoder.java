package com.lumendome.packager.source;

import static com.lumendome.media.Grid.ROWS;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.lumendome.media.BadInputException;
import com.lumendome.packager.container.Rereading;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * Decodes a video second by second, at the show's size and frame rate. One process reads all that
 * is wanted, since the place of a frame in time depends on the frames before it.
 */
public final class SourceDecoder implements AutoCloseable {
  /** Fixed, so that a show's bytes do not depend on the machine's cores. */
  private static final int FILTER_THREADS = 8;

  /**
   * A sample is decoded until two tries agree, since a failed read would change the show's quality
   * and id. None may agree where the film is damaged.
   */
  private static final int SAMPLE_TRIES = 3;

  private final SourceVideo video;
  private final int width;
  private final Path work;
  private final Ffmpeg.Command command;
  private final Ffmpeg ffmpeg;

  /** The latest frame, row by row. */
  private final byte[][] strips;

  /** How much of the picture a run that meets errors must give all the same. */
  private final double owedSeconds;

  /** Counted from the start of the film. */
  private long frames;

  private long leastFrames;
  private boolean isSecondRun;
  private boolean ended;
  private String errors = "";
  private final long firstFrame;

  /** Of the frames of the latest second. */
  private final CRC32C pixels = new CRC32C();

  /** One for each second that was asked for. */
  private final List<Long> checksums = new ArrayList<>();

  private SourceDecoder(
      SourceVideo video,
      int width,
      Path work,
      double owedSeconds,
      int fromSecond,
      Ffmpeg.Command command)
      throws IOException {
    firstFrame = (long) fromSecond * video.frameRate();
    frames = firstFrame;
    this.owedSeconds = owedSeconds;
    this.video = video;
    this.width = width;
    this.work = work;
    strips = new byte[ROWS][video.picture().eyes() * RawSecond.stripBytes(width)];
    this.command = command;
    ffmpeg = command.start(work);
  }

  /**
   * From a second to the end, with the same frames from whichever it starts. The first frame is
   * repeated back to the start of the sound.
   */
  public static SourceDecoder from(int second, SourceVideo video, int width, Path work)
      throws IOException {
    Ffmpeg.Command ffmpeg = Ffmpeg.ffmpeg();
    int seek = video.indexed() ? lastFirmSecond(video, second - 1) : 0;
    if (seek > 0) {
      // The offset gives the frames the times that they have without a seek.
      ffmpeg.options("-noaccurate_seek -ss %1$d -itsoffset %1$d", seek);
    }
    Ffmpeg.Command command = decode(ffmpeg, video, width, timing(video, second), "");
    video.sound().ifPresent(sound -> sound.streams().forEach(it -> video.keepInStep(command, it)));
    return new SourceDecoder(video, width, work, video.times().pictureSeconds(), second, command);
  }

  /** The filters that give the show's frames from a second on. */
  public static String timing(SourceVideo video, int fromSecond) {
    return "%s%s,fps=%s:start_time=%s"
        .formatted(video.retiming(), onGrid(video), video.frameRate(), fromSecond);
  }

  /** At most one second, from about that time. Empty if there is none, or it cannot be decoded. */
  public static Optional<RawSecond> sample(SourceVideo video, int width, Path work, int fromSecond)
      throws IOException {
    Optional<RawSecond> sample = Optional.empty();
    Set<Long> seen = new HashSet<>();
    for (int tries = 0; tries < SAMPLE_TRIES && seen.size() == tries; tries++) {
      sample.ifPresent(RawSecond::delete);
      try (SourceDecoder decoder = sampler(video, width, work, fromSecond)) {
        sample = decoder.next();
        seen.add(decoder.checksum());
      } catch (BadInputException e) {
        if (fromSecond == 0) {
          throw e;
        }
        return Optional.empty();
      }
    }
    return sample;
  }

  private static SourceDecoder sampler(SourceVideo video, int width, Path work, int fromSecond)
      throws IOException {
    // In a transport stream, a seek to 0 can land after the first key frame.
    Ffmpeg.Command seek =
        fromSecond == 0 ? Ffmpeg.ffmpeg() : Ffmpeg.ffmpeg().options("-ss %d", fromSecond);
    return new SourceDecoder(
        video,
        width,
        work,
        0,
        0,
        decode(
            seek,
            video,
            width,
            "fps=" + video.frameRate(),
            "-frames:v " + ROWS * video.frameRate() + " "));
  }

  /**
   * Counts time in thousandths of a frame, and puts each frame right after the last, unless it is
   * due three quarters of a frame away from there. Rounding alone would lose and repeat frames
   * whose times waver around a half.
   */
  private static String onGrid(SourceVideo video) {
    return "settb=1/"
        + 1000L * video.frameRate() * video.times().divisor()
        + ",setpts='if(lt(abs(PTS-PREV_OUTPTS-1000),750),PREV_OUTPTS+1000,1000*round(PTS/1000))'";
  }

  /**
   * A whole second that lies before a frame, shown by {@code until}, which is within a quarter of a
   * frame of the grid. {@link #onGrid} puts such a frame in one place whatever came before it.
   */
  private static int lastFirmSecond(SourceVideo video, int until) {
    DoubleBuffer shownS = video.times().shownS();
    for (int frame = shownS.limit() - 1; frame > 0; frame--) {
      double seconds = shownS.get(frame) - video.startSeconds();
      double place = seconds * video.frameRate() * video.times().divisor();
      if (seconds <= until && Math.abs(place - Math.rint(place)) < 0.2) {
        return (int) (shownS.get(frame - 1) - video.startSeconds());
      }
    }
    return 0;
  }

  private static Ffmpeg.Command decode(
      Ffmpeg.Command command, SourceVideo video, int width, String rate, String limit) {
    SourcePicture picture = video.picture();
    // Setting the filters up again at a change of size would start their clock again.
    return video
        .openWith(command.options("-filter_threads %d -reinit_filter:v 0", FILTER_THREADS))
        .options(
            "-map 0:%d -vf %s%s,%s,untile=1x%d",
            picture.stream(), picture.deinterlace(), rate, picture.filters(width), ROWS)
        .options("%s-fps_mode passthrough -f rawvideo pipe:1", limit);
  }

  /** Holds the last frame, if the picture ends before then. */
  public void holdUntil(long seconds) {
    leastFrames = seconds * video.frameRate();
  }

  /** Empty at the end. A last part of a second is filled with its last frame. */
  public Optional<RawSecond> next() throws IOException {
    if (!readFrame()) {
      endSecond();
      return Optional.empty();
    }
    RawSecond second =
        new RawSecond(
            Files.createTempDirectory(work, "second"), width, video.frameRate(), video.picture());
    for (int frame = 0; frame < video.frameRate(); frame++) {
      if (frame > 0) {
        readFrame();
      }
      for (int row = 0; row < ROWS; row++) {
        try (FileChannel file = FileChannel.open(second.file(row), CREATE, APPEND)) {
          for (ByteBuffer strip = ByteBuffer.wrap(strips[row]); strip.hasRemaining(); ) {
            file.write(strip);
          }
        }
      }
    }
    endSecond();
    return Optional.of(second);
  }

  /** Passes over one second, and returns false at the end. */
  public boolean skip() throws IOException {
    boolean any = false;
    for (int frame = 0; frame < video.frameRate(); frame++) {
      any |= readFrame();
    }
    endSecond();
    return any;
  }

  private void skip(int seconds) throws IOException {
    for (int second = 0; second < seconds; second++) {
      skip();
    }
  }

  /** Of the pixels of the latest second. */
  public long checksum() {
    return checksums.getLast();
  }

  /**
   * Fails unless all that it has given is the film's. ffmpeg may go on from a failed read with
   * wrong frames, and name it only at the film's end. So short of a clean end, the same seconds are
   * decoded again.
   *
   * @return the last damage that the decoder hid, or nothing
   */
  public String confirm() throws IOException {
    if (ended && errors.isEmpty()) {
      return errors;
    }
    List<Long> again;
    try (SourceDecoder other = restarted()) {
      other.skip(checksums.size());
      if (other.frames != frames) {
        throw Rereading.disagreement();
      }
      again = other.checksums;
    } catch (BadInputException unlikeThisRun) {
      throw Rereading.disagreement();
    }
    if (again.equals(checksums)) {
      return ffmpeg.stop();
    }
    // A decoder's threads hide damage differently from run to run, so ffmpeg has the last word.
    ffmpeg.output().transferTo(OutputStream.nullOutputStream());
    return ffmpeg.finish();
  }

  private SourceDecoder restarted() throws IOException {
    int fromSecond = (int) (firstFrame / video.frameRate());
    SourceDecoder other = new SourceDecoder(video, width, work, owedSeconds, fromSecond, command);
    other.leastFrames = leastFrames;
    other.isSecondRun = true;
    return other;
  }

  private void endSecond() {
    checksums.add(pixels.getValue());
    pixels.reset();
  }

  private boolean readFrame() throws IOException {
    for (int row = 0; row < ROWS && !ended; row++) {
      int read = ffmpeg.output().readNBytes(strips[row], 0, strips[row].length);
      if (read < strips[row].length) {
        ended = true;
        finishOrRetry();
        if (row > 0 || read > 0) {
          throw new IOException("ffmpeg ended within a frame of " + video.file());
        }
      }
    }
    boolean any = !ended || (frames > firstFrame && frames < leastFrames);
    if (any) {
      frames++;
      Arrays.stream(strips).forEach(pixels::update);
    }
    return any;
  }

  /** The film is to blame for a refusal only if another run refuses it too. */
  private void finishOrRetry() throws IOException {
    try {
      finish();
    } catch (BadInputException refusal) {
      if (isSecondRun) {
        throw refusal;
      }
      try (SourceDecoder other = restarted()) {
        other.skip(checksums.size() + 1);
      }
      throw Rereading.disagreement();
    }
  }

  private void finish() throws IOException {
    try {
      errors = ffmpeg.finish();
    } catch (Ffmpeg.Failure e) {
      throw new BadInputException("its picture cannot be decoded: " + e.getMessage(), e);
    }
    if (!errors.isEmpty() && frames > 0) {
      SourceVideo.requireLength(owedSeconds, (double) frames / video.frameRate());
    }
  }

  @Override
  public void close() {
    ffmpeg.close();
  }
}
