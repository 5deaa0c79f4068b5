package com.lumendome.packager.correct;

import com.lumendome.host.files.Folders;
import com.lumendome.node.about.PlainAccess;
import com.lumendome.origin.plain.PlainFolder;
import com.lumendome.origin.plain.PlainLadder;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.packager.encode.PlainOutput;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.ffmpeg.WorkFolder;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Gives a corrected show its source's plain rendition: the same pictures, with its own sound. */
public final class PlainCorrection {
  /** Base layers, each of about 100 kB. */
  private static final int READ_AT_ONCE = 128;

  private final PlainFolder source;
  private final PlainLadder ladder;
  private final Cut cut;

  /** It refuses what it could not do, before the show itself is corrected. */
  public PlainCorrection(StoredCopy show, Cut cut) throws IOException {
    source = new PlainFolder(show);
    if (!source.hasEveryFile()) {
      throw new IOException(
          show.storage().name()
              + " lacks files of the show's plain rendition; publish its film with --plain first");
    }
    ladder = source.ladder().orElseThrow();
    this.cut = cut;
    cut.requireSegmentsOf(PlainAccess.SEGMENT_S);
  }

  /**
   * Returns false if the cut leaves less than a segment.
   *
   * @param work a folder to make and delete, which is best in the same storage
   */
  public boolean addTo(StoredCopy corrected, boolean retitled, FolderStorage shelf, String work)
      throws IOException {
    if (retitled || new PlainFolder(corrected).hasEveryFile()) {
      return source.copyTo(corrected);
    }
    int seconds = seconds();
    if (seconds == 0) {
      return false;
    }
    SourceShow show = SourceShow.of(corrected);
    try (WorkFolder folder = new WorkFolder(shelf.path().resolve(work))) {
      Folders.delete(folder.path());
      Files.createDirectories(folder.path());
      PlainOutput output =
          new PlainOutput(folder.path(), seconds, ladder.frameRate(), show.video().sound());
      if (output.sound()) {
        writeSound(show, output);
      }
      List<Integer> widths = ladder.rungs().stream().map(PlainLadder.Rung::width).toList();
      EachSegment.map(widths.size(), _ -> {}, rung -> remux(widths.get(rung), output));
      output.finish(widths);
      return new PlainFolder(new StoredCopy(shelf, work)).copyTo(corrected);
    }
  }

  /** A segment of the source is kept whole or not at all, so a cut end may lose up to 3 s. */
  private int seconds() {
    int seconds = 0;
    while (seconds < cut.seconds()) {
      int length = Math.min(PlainAccess.SEGMENT_S, ladder.seconds() - cut.sourceOf(seconds));
      if (length <= 0 || seconds + length > cut.seconds()) {
        break;
      }
      seconds += length;
    }
    return seconds;
  }

  private static void writeSound(SourceShow show, PlainOutput output) throws IOException {
    Path opus = output.work().resolve("sound.ogg");
    try (OutputStream file = new BufferedOutputStream(Files.newOutputStream(opus))) {
      OggOpus ogg = new OggOpus(file);
      for (int from = 0; from < output.seconds(); from += READ_AT_ONCE) {
        int first = from;
        int count = Math.min(READ_AT_ONCE, output.seconds() - first);
        for (List<ByteBuffer> packets :
            EachSegment.map(count, _ -> {}, it -> show.packets(first + it, 0))) {
          ogg.add(packets);
        }
      }
    }
    Ffmpeg.ffmpeg()
        .options("-i sound.ogg %s %s", PlainOutput.SOUND_OPTIONS, PlainOutput.SOUND_FILE)
        .run(output.work());
  }

  /** The frames are numbered anew, which closes the gaps of a cut. */
  private boolean remux(int width, PlainOutput output) throws IOException {
    Ffmpeg.Command ffmpeg = Ffmpeg.ffmpeg().options("-f mp4 -i pipe:0");
    if (output.sound()) {
      ffmpeg.options("-i %s", PlainOutput.SOUND_FILE);
    }
    String stored = "N*DURATION-(STARTPTS-STARTDTS)";
    ffmpeg.options(
        "-map 0:v -c:v copy -bsf:v setts=dts=%s:pts=%s+PTS-DTS -max_interleave_delta 0",
        stored, stored);
    output.addRung(ffmpeg, width);
    try (Ffmpeg run = ffmpeg.start(output.work())) {
      try (OutputStream fragments = run.input()) {
        fragments.write(source.read(PlainLadder.initFile(width)));
        for (int second = 0; second < output.seconds(); second += PlainAccess.SEGMENT_S) {
          fragments.write(
              source.read(
                  PlainLadder.segmentFile(width, cut.sourceOf(second) / PlainAccess.SEGMENT_S)));
        }
      }
      run.finishCleanly();
    }
    return true;
  }
}
