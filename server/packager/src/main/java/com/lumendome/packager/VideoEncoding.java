package com.lumendome.packager;

import static com.lumendome.media.Grid.BASE_LEVEL;
import static com.lumendome.media.Grid.ROWS;
import static com.lumendome.media.Grid.TOP_LEVEL;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Grid;
import com.lumendome.media.SegmentIndex;
import com.lumendome.node.files.Folders;
import com.lumendome.origin.SegmentFiles;
import com.lumendome.origin.ShowDraft;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One pass from a video to a draft's segments.
 *
 * @param maxSeconds where to stop, if the video goes on
 * @param work a folder for files that are of no use afterwards
 */
record VideoEncoding(
    SourceVideo video,
    ClipEncoder encoder,
    int maxSeconds,
    LadderCalibration ladder,
    ShowDraft draft,
    Path work,
    EncodingPool pool) {
  /** The samples may be simpler than the show. */
  private static final double DISK_MARGIN = 1.2;

  /**
   * What a pass has made.
   *
   * @param end the segment after its last
   * @param firstPixels a digest of its first second as it was decoded, or empty at the show's start
   * @param nextPixels the same of the second after its last, or empty at the video's end
   */
  record Made(int end, String firstPixels, String nextPixels) {}

  private interface Witness {
    void see(int segment, RawSecond second) throws IOException;
  }

  /** Makes the segments from one until another, or until the video ends. */
  Made run(int from, int until, Consumer<String> damage) throws IOException {
    int own = Math.min(until, seconds()) - from;
    // Decoded seconds are as large again with their base picture and tiles, at the most.
    long workBytes =
        2L
            * video.picture().eyes()
            * RawSecond.stripBytes(width())
            * ROWS
            * video.frameRate()
            * Math.min(seconds(), EncodingPool.SECONDS_AT_ONCE + 1);
    draft.requireRoom(own, 0, workBytes);
    draft.progress().accept(0);
    video.picture().writeTables(work);
    List<Future<SoundTrack>> encodingSound = new ArrayList<>();
    for (SourceSound source : video.sound().stream().toList()) {
      IntStream.range(0, source.mixes().size())
          .mapToObj(mix -> pool.job(() -> SoundTrack.encode(video, source, mix, maxSeconds, work)))
          .forEach(encodingSound::add);
    }
    double[] trialBytes = trialBytes();
    List<Rendition> sharp =
        IntStream.rangeClosed(1, TOP_LEVEL)
            .mapToObj(level -> ladder.choose(level, trialBytes, encoder.maxCrf()))
            .toList();
    double segmentBytes =
        Grid.sphereBytes(BASE_LEVEL)
            + sharp.stream().mapToDouble(level -> ladder.expectedBytes(level, trialBytes)).sum();
    draft.requireRoom(own, (long) (segmentBytes * DISK_MARGIN), workBytes);
    List<SoundTrack> sound = new ArrayList<>();
    for (Future<SoundTrack> track : encodingSound) {
      sound.add(EncodingPool.result(track));
    }
    int segments = from;
    StringBuilder firstPixels = new StringBuilder();
    String nextPixels = "";
    try (SourceDecoder decoder = SourceDecoder.from(from, video, width(), work)) {
      if (!sound.isEmpty() && video.times().jumps().map(ClockJumps::soundGoesOn).orElse(true)) {
        // Rounded, since sound often runs on for a packet or two.
        decoder.holdUntil(Math.round(sound.getFirst().seconds()));
      }
      Witness witness =
          (segment, second) ->
              firstPixels.append(segment == from && from > 0 ? second.digest() : "");
      while (segments < Math.min(until, maxSeconds)
          && take(decoder, segments, sharp, sound, witness)) {
        SourceVideo.checkLength(++segments);
        draft.progress().accept(segments - pool.underWay());
      }
      if (segments == until) {
        for (RawSecond next : decoder.next().stream().toList()) {
          nextPixels = next.digest().toString();
        }
      }
      if (segments == 0) {
        throw new BadInputException("none of its frames can be decoded: " + decoder.errors());
      }
      Stream.concat(Stream.of(decoder.errors()), sound.stream().map(SoundTrack::errors))
          .filter(errors -> !errors.isEmpty())
          .findFirst()
          .ifPresent(damage);
      video.stamp().requireUnchanged();
    }
    while (pool.underWay() > 0) {
      pool.awaitAtMost(pool.underWay() - 1);
      draft.progress().accept(segments - pool.underWay());
    }
    return new Made(segments, firstPixels.toString(), nextPixels);
  }

  /** What a mean second of the samples costs in each of the ladder's trials. */
  private double[] trialBytes() throws IOException {
    Queue<long[]> samples = new ConcurrentLinkedQueue<>();
    for (int second : LadderCalibration.samples(seconds())) {
      pool.add(() -> tryOut(second).ifPresent(samples::add));
    }
    pool.awaitAtMost(0);
    if (samples.isEmpty()) {
      // A seek can land after a short file's last key frame.
      samples.add(
          tryOut(0).orElseThrow(() -> new BadInputException("none of its frames can be decoded")));
    }
    return IntStream.range(0, ladder.trials().size())
        .mapToDouble(
            trial -> samples.stream().mapToLong(bytes -> bytes[trial]).average().orElseThrow())
        .toArray();
  }

  private Optional<long[]> tryOut(int fromSecond) throws IOException {
    Optional<RawSecond> sample;
    try (SourceDecoder decoder = SourceDecoder.sample(video, width(), work, fromSecond)) {
      sample = decoder.next();
    } catch (BadInputException e) {
      if (fromSecond == 0) {
        throw e;
      }
      return Optional.empty();
    }
    if (sample.isEmpty()) {
      return Optional.empty();
    }
    RawSecond second = sample.get();
    List<Rendition> trials = ladder.trials();
    List<Future<List<List<byte[]>>>> rows =
        IntStream.range(0, ROWS)
            .mapToObj(row -> pool.job(new RowEncoder(encoder, second, row, trials)::encode))
            .toList();
    long[] bytes = new long[trials.size()];
    for (Future<List<List<byte[]>>> row : rows) {
      List<List<byte[]>> tiles = EncodingPool.result(row);
      Arrays.setAll(
          bytes, i -> bytes[i] + tiles.get(i).stream().mapToLong(tile -> tile.length).sum());
    }
    second.delete();
    return Optional.of(bytes);
  }

  /** False at the end of the video. */
  private boolean take(
      SourceDecoder decoder,
      int segment,
      List<Rendition> sharp,
      List<SoundTrack> sound,
      Witness witness)
      throws IOException {
    if (!draft.needs(segment)) {
      return decoder.skip();
    }
    Optional<RawSecond> second;
    try {
      second = decoder.next();
    } catch (IOException | BadInputException e) {
      // A read that failed may have cut the frames just before, which a resumed publish would keep.
      if (segment > 0 && draft.needs(segment - 1)) {
        pool.awaitAtMost(0);
        Folders.delete(draft.folder().segment(segment - 1));
      }
      throw e;
    }
    video.stamp().requireUnchanged();
    if (second.isPresent()) {
      witness.see(segment, second.get());
      List<ByteBuffer> packets = new ArrayList<>();
      for (SoundTrack track : sound) {
        packets.addAll(track.packets(segment));
      }
      // A resumed publish looks for whole segments up to the first that has no folder.
      Files.createDirectories(draft.folder().segment(segment));
      pool.add(() -> encode(second.get(), segment, sharp, packets));
    }
    return second.isPresent();
  }

  private void encode(RawSecond second, int segment, List<Rendition> sharp, List<ByteBuffer> sound)
      throws IOException {
    Future<List<CodedTile>> base =
        pool.job(
            new BaseEncoder(encoder, second, ladder.widths().get(BASE_LEVEL), sound)
                ::encodeAndMeasure);
    List<Future<List<List<CodedTile>>>> rows =
        IntStream.range(0, ROWS)
            .mapToObj(
                row -> pool.job(new RowEncoder(encoder, second, row, sharp)::encodeAndMeasure))
            .toList();
    List<CodedTile> tiles = new ArrayList<>(EncodingPool.result(base));
    for (int level = 0; level < sharp.size(); level++) {
      for (Future<List<List<CodedTile>>> row : rows) {
        tiles.addAll(EncodingPool.result(row).get(level));
      }
    }
    second.delete();
    new SegmentFiles(draft.folder(), segment)
        .write(
            tiles.stream().map(CodedTile::bytes).toList(),
            new SegmentIndex(tiles.stream().map(CodedTile::entry).toList()));
  }

  private int seconds() {
    return Math.min(video.seconds(), maxSeconds);
  }

  private int width() {
    return ladder.widths().get(TOP_LEVEL);
  }
}
