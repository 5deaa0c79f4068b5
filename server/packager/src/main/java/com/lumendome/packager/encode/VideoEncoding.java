package com.lumendome.packager.encode;

import static com.lumendome.media.Grid.BASE_LEVEL;
import static com.lumendome.media.Grid.ROWS;
import static com.lumendome.media.Grid.TOP_LEVEL;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.Grid;
import com.lumendome.origin.publishing.ShowDraft;
import com.lumendome.origin.storage.SegmentFiles;
import com.lumendome.packager.container.ClockJumps;
import com.lumendome.packager.source.RawSecond;
import com.lumendome.packager.source.SourceDecoder;
import com.lumendome.packager.source.SourceNote;
import com.lumendome.packager.source.SourceSound;
import com.lumendome.packager.source.SourceVideo;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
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
public record VideoEncoding(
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
  public record Made(int end, String firstPixels, String nextPixels) {}

  /** Keeps a digest of one second's pixels, unless that is the show's first. */
  private record Witness(int wanted, StringBuilder pixels) {
    boolean wants(int segment) {
      return segment == wanted && segment > 0;
    }

    void see(int segment, RawSecond second) throws IOException {
      pixels.append(wants(segment) ? second.digest() : "");
    }
  }

  /** Makes the segments from one until another, or until the video ends. */
  public Made run(int from, int until, Consumer<String> damage) throws IOException {
    int own = Math.min(until, seconds()) - from;
    // A decoded second's base picture and tiles are as large again, and so are x264's pictures.
    long workBytes =
        3L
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
          .mapToObj(
              mix ->
                  pool.job(
                      () ->
                          SoundTrack.encode(video, source, mix, maxSeconds, ladder.rates(), work)))
          .forEach(encodingSound::add);
    }
    TrialSizes sizes = trialSizes();
    List<Rendition> sharp = ladder.choose(sizes, encoder.maxCrf());
    double segmentBytes =
        Grid.sphereBytes(BASE_LEVEL)
            + sharp.stream()
                .mapToDouble(level -> sizes.sphereBytes(level.width(), level.crf()))
                .sum();
    draft.requireRoom(own, (long) (segmentBytes * DISK_MARGIN), workBytes);
    List<SoundTrack> sound = new ArrayList<>();
    for (Future<SoundTrack> track : encodingSound) {
      sound.add(EncodingPool.result(track));
    }
    int segments = from;
    StringBuilder firstPixels = new StringBuilder();
    String nextPixels = "";
    String pictureErrors;
    try (SourceDecoder decoder = SourceDecoder.from(from, video, width(), work)) {
      if (!sound.isEmpty() && video.times().jumps().map(ClockJumps::soundGoesOn).orElse(true)) {
        // Rounded, since sound often runs on for a packet or two.
        decoder.holdUntil(Math.round(sound.getFirst().seconds()));
      }
      Witness witness = new Witness(from, firstPixels);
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
      pictureErrors = decoder.confirm();
    }
    if (segments == 0) {
      throw new BadInputException("none of its frames can be decoded: " + pictureErrors);
    }
    Stream.concat(Stream.of(pictureErrors), sound.stream().map(SoundTrack::errors))
        .filter(errors -> !errors.isEmpty())
        .findFirst()
        .ifPresent(damage);
    while (pool.underWay() > 0) {
      pool.awaitAtMost(pool.underWay() - 1);
      draft.progress().accept(segments - pool.underWay());
    }
    for (int segment = from; segment < segments; segment++) {
      new SourceNote(draft.folder(), segment).delete();
    }
    return new Made(segments, firstPixels.toString(), nextPixels);
  }

  private TrialSizes trialSizes() throws IOException {
    Queue<long[][]> samples = new ConcurrentLinkedQueue<>();
    for (int second : LadderCalibration.samples(seconds())) {
      pool.add(() -> tryOut(second).ifPresent(samples::add));
    }
    pool.awaitAtMost(0);
    if (samples.isEmpty()) {
      // A seek can land after a short file's last key frame.
      samples.add(
          tryOut(0).orElseThrow(() -> new BadInputException("none of its frames can be decoded")));
    }
    return new TrialSizes(ladder.trials(), List.copyOf(samples));
  }

  private Optional<long[][]> tryOut(int fromSecond) throws IOException {
    Optional<RawSecond> sample = SourceDecoder.sample(video, width(), work, fromSecond);
    if (sample.isEmpty()) {
      return Optional.empty();
    }
    RawSecond second = sample.get();
    List<Rendition> trials = ladder.trials();
    List<Future<List<List<byte[]>>>> rows =
        IntStream.range(0, ROWS)
            .mapToObj(row -> pool.job(new RowEncoder(encoder, second, row, trials)::encode))
            .toList();
    long[][] bytes = new long[trials.size()][Grid.COLUMNS];
    for (Future<List<List<byte[]>>> row : rows) {
      List<List<byte[]>> tiles = EncodingPool.result(row);
      for (int trial = 0; trial < trials.size(); trial++) {
        for (int column = 0; column < tiles.get(trial).size(); column++) {
          bytes[trial][column] += tiles.get(trial).get(column).length;
        }
      }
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
    SourceNote note = new SourceNote(draft.folder(), segment);
    if (!draft.needs(segment) && !note.exists() && !witness.wants(segment)) {
      return decoder.skip();
    }
    Optional<RawSecond> second = decoder.next();
    video.stamp().requireUnchanged();
    if (second.isEmpty()) {
      return false;
    }
    witness.see(segment, second.get());
    List<ByteBuffer> packets = new ArrayList<>();
    for (SoundTrack track : sound) {
      packets.addAll(track.packets(segment));
    }
    Digest source = source(decoder.checksum(), sharp, packets);
    if (draft.needs(segment) || note.contradicts(source)) {
      note.write(source);
      pool.add(() -> encode(second.get(), segment, sharp, packets));
    } else {
      second.get().delete();
    }
    return true;
  }

  /** A digest of all that a segment takes from the film. */
  private static Digest source(long pixelChecksum, List<Rendition> sharp, List<ByteBuffer> sound) {
    List<Digest> packets = sound.stream().map(packet -> Digest.of(packet.duplicate())).toList();
    return Digest.of(List.of(pixelChecksum, sharp, packets).toString().getBytes(UTF_8));
  }

  private void encode(RawSecond second, int segment, List<Rendition> sharp, List<ByteBuffer> sound)
      throws IOException {
    Future<List<CodedTile>> base =
        pool.job(new BaseEncoder(encoder, second, ladder, sound)::encodeAndMeasure);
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
    CodedTile.write(tiles, new SegmentFiles(draft.folder(), segment));
  }

  private int seconds() {
    return Math.min(video.seconds(), maxSeconds);
  }

  private int width() {
    return ladder.widths().get(TOP_LEVEL);
  }
}
