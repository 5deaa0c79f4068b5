package com.lumendome.packager.encode;

import com.lumendome.media.range.ShowRange;
import com.lumendome.node.about.PlainAccess;
import com.lumendome.origin.plain.PlainFile;
import com.lumendome.origin.plain.PlainFolder;
import com.lumendome.origin.plain.PlainLadder;
import com.lumendome.origin.plain.PlainLadder.Sum;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * Joins the pictures of a plain rendition with its sound. ffmpeg says nothing when it fails to
 * write a segment, so it gives them through a pipe, and they are written and summed here.
 */
public final class PlainOutput implements Closeable {
  /** What must lie in the work folder, if there is sound. */
  public static final String SOUND_FILE = "sound.m4a";

  public static final String SOUND_OPTIONS = "-c:a aac -b:a 192k";

  /** Browsers ignore edit lists, and would show the picture late by the B frames' delay. */
  static final String FRAGMENTS =
      "-f mp4 -use_editlist 0 -movflags"
          + " frag_keyframe+delay_moov+default_base_moof+frag_discont+skip_trailer pipe:1";

  private record Muxer(Ffmpeg run, Future<PlainLadder.Rung> stored) {}

  private final PlainFolder folder;
  private final int seconds;
  private final int frameRate;
  private final boolean sound;
  private final Path work;
  private final Map<Integer, Muxer> muxers = new LinkedHashMap<>();
  private final Map<String, Sum> sums = new ConcurrentHashMap<>();

  /** {@code work} is a folder in {@code shelf}, which the caller makes and deletes. */
  public PlainOutput(FolderStorage shelf, String work, int seconds, int frameRate, boolean sound) {
    folder = new PlainFolder(new StoredCopy(shelf, work));
    this.work = shelf.path().resolve(work);
    this.seconds = seconds;
    this.frameRate = frameRate;
    this.sound = sound;
  }

  /** Begins a rung. Its frames are numbered anew, which closes any gaps between its segments. */
  public void begin(int width, byte[] init) throws IOException {
    String stored = "N*DURATION-(STARTPTS-STARTDTS)";
    Ffmpeg run =
        Ffmpeg.ffmpeg()
            .options("-f mp4 -i pipe:0")
            .options("%s-map 0:v", sound ? "-t " + seconds + " -i " + SOUND_FILE + " " : "")
            .options("%s-c copy", sound ? "-map 1:a " : "")
            .options("-bsf:v setts=dts=%1$s:pts=%1$s+PTS-DTS -max_interleave_delta 0", stored)
            .options("-map_metadata -1 -map_chapters -1 %s", FRAGMENTS)
            .start(work);
    FutureTask<PlainLadder.Rung> storing = new FutureTask<>(() -> store(width, run));
    muxers.put(width, new Muxer(run, storing));
    Thread.ofPlatform().daemon().start(storing);
    add(width, init);
  }

  /** Gives a rung its next segment, of which only the picture counts. */
  public void add(int width, byte[] fragment) throws IOException {
    Muxer muxer = Objects.requireNonNull(muxers.get(width));
    try {
      muxer.run.input().write(fragment);
      muxer.run.input().flush();
    } catch (IOException hasEnded) {
      var _ = await(muxer.stored);
      throw hasEnded;
    }
  }

  /** Gives the rendition to a copy of its show, once every segment has been added. */
  public void finishIn(StoredCopy show) throws IOException {
    List<PlainLadder.Rung> rungs = new ArrayList<>();
    for (Muxer muxer : muxers.values()) {
      muxer.run.input().close();
      rungs.add(await(muxer.stored));
    }
    folder.copyTo(show, new PlainLadder(seconds, frameRate, rungs, sums));
  }

  /** Waits until nothing more is written to the work folder. */
  @Override
  public void close() {
    for (Muxer muxer : muxers.values()) {
      muxer.run.close();
      try {
        var _ = await(muxer.stored);
      } catch (IOException endedJustNow) {
        // Any earlier failure has been thrown.
      }
    }
  }

  /** Throws what the work threw. */
  public static <T> T await(Future<T> work) throws IOException {
    try {
      return work.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("publishing was interrupted");
    }
  }

  private PlainLadder.Rung store(int width, Ffmpeg run) throws IOException {
    try (run) {
      byte[] init = storeNext(PlainLadder.initFile(width), run);
      LongSummaryStatistics bytes = new LongSummaryStatistics();
      for (int segment : PlainAccess.segments(ShowRange.WHOLE, seconds)) {
        bytes.accept(storeNext(PlainLadder.segmentFile(width, segment), run).length);
      }
      if (run.output().read() >= 0) {
        throw new IOException("ffmpeg made more segments than the plain rendition has");
      }
      run.finishCleanly();
      // The profile, its constraints and the level follow the box's version.
      byte[] profile = new byte[3];
      PlainPicture.decoderSetup(init).get(1, profile);
      long meanBps = Byte.SIZE * bytes.getSum() / seconds;
      return new PlainLadder.Rung(
          width,
          "avc1." + HexFormat.of().formatHex(profile) + (sound ? ",mp4a.40.2" : ""),
          Math.max(meanBps, Byte.SIZE * bytes.getMax() / PlainAccess.SEGMENT_S),
          meanBps);
    }
  }

  private byte[] storeNext(String file, Ffmpeg run) throws IOException {
    byte[] bytes;
    try {
      bytes = PlainFile.next(run.output());
    } catch (EOFException early) {
      run.finishCleanly();
      throw new IOException("ffmpeg ended before it had made " + file, early);
    }
    folder.write(file, bytes);
    sums.put(file, Sum.of(bytes));
    return bytes;
  }
}
