package com.lumendome.packager.encode;

import static com.lumendome.media.Grid.BASE_LEVEL;
import static com.lumendome.media.Grid.ROWS;
import static com.lumendome.media.Grid.TOP_LEVEL;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Chunks;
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
  /** Every GOP of a base layer lies within one such stretch, counted from the film's start. */
  public static final int LONGEST_GOP_S = 4;

  /** The samples may be simpler than the show. */
  private static final double DISK_MARGIN = 1.2;

  /**
   * What a pass has made.
   *
   * @param end the segment after its last
   * @param firstPixels a digest of its first GOP as it was decoded, or empty at the show's start
   * @param nextPixels the same of the GOP of the second after its last, or empty at the video's end
   */
  public record Made(int end, String firstPixels, String nextPixels) {}

  /** Keeps a digest of the GOP at a bound between two parts. The show's start is no such bound. */
  private record Witness(int bound, int wantedKey, StringBuilder pixels) {
    Witness(int bound, BaseEncoder base) {
      this(bound, bound - bound % base.gopSeconds(), new StringBuilder());
    }

    boolean wants(int key) {
      return key == wantedKey && bound > 0;
    }

    void see(int key, RawSecond second) throws IOException {
      pixels.append(wants(key) ? second.digest() : "");
    }

    /** If so, one part's frames will lean on the other's, so both must encode the same bytes. */
    boolean splits(int key) {
      return key == wantedKey && bound > key;
    }
  }

  /** What a pass has chosen for the whole film, and its own segments. */
  private record Pass(
      BaseEncoder base,
      List<Rendition> sharp,
      List<SoundTrack> sound,
      int from,
      int until,
      List<Witness> witnesses) {
    boolean owns(int segment) {
      return segment >= from && segment < until;
    }
  }

  /** One second of a GOP, with its sound. */
  private record Taken(int segment, RawSecond second, List<ByteBuffer> sound) {}

  /** Makes the segments from one until another, or until the video ends. */
  public Made run(int from, int until, Consumer<String> damage) throws IOException {
    int own = Math.min(until, seconds()) - from;
    draft.requireRoom(own, 0, workBytes(1));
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
    BaseCalibration baseTrials = new BaseCalibration(ladder);
    TrialSizes sizes = trialSizes(baseTrials);
    BaseEncoder base =
        hasGops(encoder, ladder)
            ? baseTrials.choose(encodingSound.size() * FilmRates.bytes(ladder.rates().soundKbps()))
            : new BudgetBase(encoder, ladder);
    List<Rendition> sharp = ladder.choose(sizes, encoder.maxCrf());
    double segmentBytes =
        Grid.sphereBytes(BASE_LEVEL)
            + sharp.stream()
                .mapToDouble(level -> sizes.sphereBytes(level.width(), level.crf()))
                .sum();
    draft.requireRoom(own, (long) (segmentBytes * DISK_MARGIN), workBytes(base.gopSeconds()));
    List<SoundTrack> sound = EncodingPool.results(encodingSound);
    Witness first = new Witness(from, base);
    Witness next = new Witness(until, base);
    Pass pass = new Pass(base, sharp, sound, from, until, List.of(first, next));
    int segments = from;
    String pictureErrors;
    try (SourceDecoder decoder = SourceDecoder.from(first.wantedKey, video, width(), work)) {
      if (!sound.isEmpty() && video.times().jumps().map(ClockJumps::soundGoesOn).orElse(true)) {
        // Rounded, since sound often runs on for a packet or two.
        decoder.holdUntil(Math.round(sound.getFirst().seconds()));
      }
      // A GOP that two parts share is read, and its base layer encoded, by both.
      for (int key = first.wantedKey, read = key;
          key == read && key <= until;
          key += base.gopSeconds()) {
        read += take(decoder, key, pass);
        segments = Math.clamp(read, from, until);
        SourceVideo.checkLength(segments);
        draft.progress().accept(segments - pool.underWay());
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
    return new Made(segments, first.pixels.toString(), next.pixels.toString());
  }

  /** Whether the base layer is a {@link GopBase}. */
  public static boolean hasGops(ClipEncoder encoder, LadderCalibration ladder) {
    return encoder instanceof X264 && !ladder.earlier();
  }

  /** A decoded second's base picture and tiles are as large again, and so are x264's pictures. */
  private long workBytes(int gopSeconds) {
    return 3L
        * video.picture().eyes()
        * RawSecond.stripBytes(width())
        * ROWS
        * video.frameRate()
        * Math.min(seconds(), EncodingPool.SECONDS_AT_ONCE + 2 * gopSeconds - 1);
  }

  private TrialSizes trialSizes(BaseCalibration base) throws IOException {
    Queue<long[][]> samples = new ConcurrentLinkedQueue<>();
    for (int second : LadderCalibration.samples(seconds())) {
      pool.add(1, () -> tryOut(second, base).ifPresent(samples::add));
    }
    pool.awaitAtMost(0);
    if (samples.isEmpty()) {
      // A seek can land after a short file's last key frame.
      samples.add(
          tryOut(0, base)
              .orElseThrow(() -> new BadInputException("none of its frames can be decoded")));
    }
    return new TrialSizes(ladder.trials(), List.copyOf(samples));
  }

  private Optional<long[][]> tryOut(int fromSecond, BaseCalibration base) throws IOException {
    Optional<RawSecond> sample = SourceDecoder.sample(video, width(), work, fromSecond);
    if (sample.isEmpty()) {
      return Optional.empty();
    }
    RawSecond second = sample.get();
    Future<BaseCalibration> sampled =
        pool.job(() -> hasGops(encoder, ladder) ? base.sample(second) : base);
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
    EncodingPool.result(sampled);
    second.delete();
    return Optional.of(bytes);
  }

  /** Reads one GOP, and returns its seconds, which are fewer at the end of the video. */
  private int take(SourceDecoder decoder, int key, Pass pass) throws IOException {
    int end = Math.min(key + pass.base.gopSeconds(), maxSeconds);
    boolean wanted =
        pass.witnesses.stream().anyMatch(witness -> witness.wants(key))
            || IntStream.range(key, end)
                .filter(pass::owns)
                .anyMatch(it -> draft.needs(it) || new SourceNote(draft.folder(), it).exists());
    List<Taken> gop = new ArrayList<>();
    List<Object> sources = new ArrayList<>(List.of(pass.base, pass.sharp));
    int segment = key;
    while (!wanted && segment < end && decoder.skip()) {
      segment++;
    }
    for (; wanted && segment < end; segment++) {
      Optional<RawSecond> second = decoder.next();
      video.stamp().requireUnchanged();
      if (second.isEmpty()) {
        break;
      }
      for (Witness witness : pass.witnesses) {
        witness.see(key, second.get());
      }
      List<ByteBuffer> packets = new ArrayList<>();
      for (SoundTrack track : pass.sound) {
        packets.addAll(track.packets(segment));
      }
      gop.add(new Taken(segment, second.get(), packets));
      sources.add(List.of(decoder.checksum(), Digest.of(Chunks.join(packets))));
    }
    for (Witness witness : pass.witnesses) {
      if (witness.splits(key) && !gop.isEmpty()) {
        List<List<ByteBuffer>> frames = pass.base.encode(scale(gop, pass), soundBytes(gop));
        frames.forEach(second -> witness.pixels.append(Digest.of(Chunks.join(second))));
      }
    }
    // Each segment's base layer depends on all that its GOP takes from the film.
    Digest source = Digest.of(sources.toString().getBytes(UTF_8));
    List<Taken> due = new ArrayList<>();
    for (Taken each : gop) {
      SourceNote note = new SourceNote(draft.folder(), each.segment);
      if (pass.owns(each.segment) && (draft.needs(each.segment) || note.contradicts(source))) {
        note.write(source);
        due.add(each);
      }
    }
    if (due.isEmpty()) {
      gop.forEach(each -> each.second.delete());
    } else {
      pool.add(due.size(), () -> encode(gop, due, pass));
    }
    return segment - key;
  }

  private void encode(List<Taken> gop, List<Taken> due, Pass pass) throws IOException {
    List<BasePicture> pictures = scale(gop, pass);
    Future<List<List<ByteBuffer>>> frames =
        pool.job(() -> pass.base.encode(pictures, soundBytes(gop)));
    List<List<Future<List<List<CodedTile>>>>> rows =
        due.stream().map(each -> sharpRows(each.second, pass.sharp)).toList();
    List<Future<List<CodedTile>>> bases = new ArrayList<>();
    for (Taken each : due) {
      int place = gop.indexOf(each);
      List<ByteBuffer> chunks = new ArrayList<>(EncodingPool.result(frames).get(place));
      chunks.addAll(each.sound);
      byte[] pack = Chunks.join(chunks);
      bases.add(
          pool.job(() -> pictures.get(place).measured(pack, encoder, pictures.getFirst(), place)));
    }
    for (int i = 0; i < due.size(); i++) {
      List<CodedTile> tiles = new ArrayList<>(EncodingPool.result(bases.get(i)));
      for (int level = 0; level < pass.sharp.size(); level++) {
        for (Future<List<List<CodedTile>>> row : rows.get(i)) {
          tiles.addAll(EncodingPool.result(row).get(level));
        }
      }
      CodedTile.write(tiles, new SegmentFiles(draft.folder(), due.get(i).segment));
    }
    gop.forEach(each -> each.second.delete());
  }

  private List<BasePicture> scale(List<Taken> gop, Pass pass) throws IOException {
    List<Integer> width = List.of(pass.base.width());
    return EncodingPool.results(
        gop.stream()
            .map(
                each ->
                    pool.job(
                        () -> BasePicture.scale(each.second, width, ladder.edition()).getFirst()))
            .toList());
  }

  private static int soundBytes(List<Taken> gop) {
    return gop.stream().mapToInt(each -> Chunks.join(each.sound).length).sum();
  }

  private List<Future<List<List<CodedTile>>>> sharpRows(RawSecond second, List<Rendition> sharp) {
    return IntStream.range(0, ROWS)
        .mapToObj(row -> pool.job(new RowEncoder(encoder, second, row, sharp)::encodeAndMeasure))
        .toList();
  }

  private int seconds() {
    return Math.min(video.seconds(), maxSeconds);
  }

  private int width() {
    return ladder.widths().get(TOP_LEVEL);
  }
}
