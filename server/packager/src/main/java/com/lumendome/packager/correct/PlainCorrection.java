package com.lumendome.packager.correct;

import static com.lumendome.node.about.PlainAccess.SEGMENT_S;

import com.lumendome.host.files.Folders;
import com.lumendome.media.BadInputException;
import com.lumendome.origin.plain.PlainFolder;
import com.lumendome.origin.plain.PlainLadder;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.origin.storage.FolderStorage;
import com.lumendome.origin.storage.StoredCopy;
import com.lumendome.packager.encode.PlainOutput;
import com.lumendome.packager.encode.PlainPicture;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.ffmpeg.WorkFolder;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;

/** Gives a corrected show its source's plain rendition: the same pictures, with its own sound. */
public final class PlainCorrection {
  /** Base layers, each of about 100 kB. */
  private static final int READ_AT_ONCE = 128;

  private final PlainFolder source;
  private final PlainLadder ladder;
  private final Cut cut;

  /** Less than the show's only if release 0.7.0 has cut the source's rendition short. */
  private final int seconds;

  /** It refuses what it could not do, before the show itself is corrected. */
  public PlainCorrection(StoredCopy show, Cut cut) throws IOException {
    cut.requireSegmentsOf(SEGMENT_S);
    this.cut = cut;
    source = new PlainFolder(show);
    ladder =
        source
            .checked()
            .filter(it -> cut.sourceOf(0) < it.seconds())
            .orElseThrow(
                () ->
                    new IOException(
                        show.storage().name()
                            + " lacks files of the show's plain rendition, or they are damaged; publish its film with --plain first"));
    int sourceSeconds = ladder.seconds();
    seconds =
        (int)
            IntStream.range(0, cut.seconds())
                .filter(it -> cut.sourceOf(it) < sourceSeconds)
                .count();
  }

  /**
   * Makes or mends it.
   *
   * @param work a folder to make and delete, which is best in the same storage
   */
  public void addTo(StoredCopy corrected, boolean retitled, FolderStorage shelf, String work)
      throws IOException {
    if (new PlainFolder(corrected).checked().filter(it -> it.seconds() == seconds).isPresent()) {
      return;
    }
    if (retitled) {
      source.copyTo(corrected, ladder);
      return;
    }
    SourceShow show = SourceShow.of(corrected);
    boolean sound = show.video().sound();
    try (WorkFolder folder = new WorkFolder(shelf.path().resolve(work));
        PlainOutput output = new PlainOutput(shelf, work, seconds, ladder.frameRate(), sound)) {
      Folders.delete(folder.path());
      Files.createDirectories(folder.path());
      if (sound) {
        writeSound(show, folder.path());
      }
      for (PlainLadder.Rung rung : ladder.rungs()) {
        byte[] init = source.read(PlainLadder.initFile(rung.width()), ladder);
        output.begin(rung.width(), init);
        for (int second = 0; second < seconds; second += SEGMENT_S) {
          output.add(rung.width(), picture(rung.width(), init, second, folder.path()));
        }
      }
      output.finishIn(corrected);
    }
  }

  /** Frames refer to later ones, so a segment in which the show ends is encoded again. */
  private byte[] picture(int width, byte[] init, int second, Path work) throws IOException {
    int fromS = cut.sourceOf(second);
    byte[] whole = source.read(PlainLadder.segmentFile(width, fromS / SEGMENT_S), ladder);
    int keptS = seconds - second;
    if (keptS >= Math.min(SEGMENT_S, ladder.seconds() - fromS)) {
      return whole;
    }
    Files.write(Files.write(work.resolve("end.mp4"), init), whole, StandardOpenOption.APPEND);
    PlainPicture end =
        PlainPicture.encode(
            Ffmpeg.ffmpeg().options("-i end.mp4"), width, ladder.frameRate(), fromS, keptS, work);
    if (!end.follows(init)) {
      throw new BadInputException(
          "this machine encodes the show's plain rendition differently, so its end can be cut only at a multiple of %d s"
              .formatted(SEGMENT_S));
    }
    return end.fragment();
  }

  private void writeSound(SourceShow show, Path work) throws IOException {
    Path opus = work.resolve("sound.ogg");
    try (OutputStream file = new BufferedOutputStream(Files.newOutputStream(opus))) {
      OggOpus ogg = new OggOpus(file);
      for (int from = 0; from < seconds; from += READ_AT_ONCE) {
        int first = from;
        int count = Math.min(READ_AT_ONCE, seconds - first);
        for (List<ByteBuffer> packets :
            EachSegment.map(count, _ -> {}, it -> show.packets(first + it, 0))) {
          ogg.add(packets);
        }
      }
    }
    Ffmpeg.ffmpeg()
        .options("-i sound.ogg %s %s", PlainOutput.SOUND_OPTIONS, PlainOutput.SOUND_FILE)
        .run(work);
  }
}
