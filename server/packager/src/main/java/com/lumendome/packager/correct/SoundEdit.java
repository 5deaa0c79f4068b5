package com.lumendome.packager.correct;

import com.lumendome.media.VideoFormat;
import com.lumendome.media.range.ShowRange;
import com.lumendome.origin.storage.EachSegment;
import com.lumendome.packager.encode.FilmRates;
import com.lumendome.packager.encode.SoundTrack;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.FloatBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Encodes the seconds of a show's sound that a correction changes: all, or those beside a seam,
 * where the sound fades out and in. Each <em>run</em> of seconds has an encoder of its own, which
 * first hears the second before it. Its state is then nearly that of the encoder whose packets it
 * follows, so runs can be made side by side, and join the old sound, with no click.
 */
final class SoundEdit {
  static final String RAW = "-f f32le -ar " + VideoFormat.SAMPLE_RATE + " -ac 2";
  static final int BYTES_A_SECOND = VideoFormat.SAMPLE_RATE * 2 * Float.BYTES;

  /** Under 2% of the work goes to lead-ins, and two hours keep 60 cores busy. */
  private static final int RUN_S = 120;

  /** Shorter fades of a low note are heard as a thump. */
  private static final int FADE_SAMPLES = VideoFormat.SAMPLE_RATE / 25;

  /** Gives a second of the source's samples, and so silence after its end. */
  private interface Samples {
    ByteBuffer of(int sourceSegment, Path folder) throws IOException;
  }

  private record Run(int first, SoundTrack track) {}

  private final SourceShow source;
  private final Cut cut;
  private final Optional<NewSound> replacement;

  /** For each mix, by segment. */
  private final List<Map<Integer, Run>> runs = new ArrayList<>();

  SoundEdit(SourceShow source, Cut cut, Optional<NewSound> replacement, Path work)
      throws IOException {
    this.source = source;
    this.cut = cut;
    this.replacement = replacement;
    int mixes =
        replacement.isPresent()
            ? replacement.get().sound().mixes().size()
            : cut.keepsAll() ? 0 : source.mixes();
    for (int mix = 0; mix < mixes; mix++) {
      runs.add(encode(mix, work));
    }
  }

  boolean changes(int segment) {
    return !runs.isEmpty() && runs.getFirst().containsKey(segment);
  }

  /** Of all mixes, as a base layer holds them. */
  List<ByteBuffer> packets(int segment) throws IOException {
    List<ByteBuffer> packets = new ArrayList<>();
    for (Map<Integer, Run> mix : runs) {
      Run run = Objects.requireNonNull(mix.get(segment));
      packets.addAll(run.track.packets(segment - run.first));
    }
    return packets;
  }

  private Map<Integer, Run> encode(int mix, Path work) throws IOException {
    Samples samples;
    FilmRates rates;
    Cut seams;
    if (replacement.isPresent()) {
      NewSound.Decoded all = replacement.get().decode(mix, cut.sourceSeconds(), work);
      samples = (segment, _) -> second(all.samples(), all.cut().sourceOf(segment));
      seams = all.cut().then(cut);
      rates = replacement.get().rates();
    } else {
      samples = (segment, folder) -> decodeOwn(segment, mix, folder);
      seams = cut;
      int kbps =
          source.packets(0, mix).getFirst().remaining()
              * VideoFormat.SOUND_PACKETS_A_SEGMENT
              * Byte.SIZE
              / 1_000;
      rates = new FilmRates(OptionalInt.empty(), FilmRates.USUAL.topKbps(), Math.max(64, kbps));
    }
    List<ShowRange> stretches = changedStretches();
    List<Run> made =
        EachSegment.map(
            stretches.size(),
            _ -> {},
            it ->
                encode(
                    stretches.get(it),
                    samples,
                    seams,
                    rates,
                    Files.createDirectory(work.resolve(mix + "-" + it))));
    Map<Integer, Run> bySegment = new HashMap<>();
    for (int it = 0; it < made.size(); it++) {
      for (int segment = stretches.get(it).fromS();
          segment < stretches.get(it).untilS();
          segment++) {
        bySegment.put(segment, made.get(it));
      }
    }
    return bySegment;
  }

  private List<ShowRange> changedStretches() {
    List<ShowRange> stretches = new ArrayList<>();
    for (int segment = 0; segment < cut.seconds(); segment++) {
      if (replacement.isPresent() || cut.hasSeamAt(segment) || cut.hasSeamAt(segment + 1)) {
        boolean goesOn =
            !stretches.isEmpty()
                && stretches.getLast().untilS() == segment
                && stretches.getLast().seconds() < RUN_S;
        stretches.add(
            new ShowRange(goesOn ? stretches.removeLast().fromS() : segment, segment + 1));
      }
    }
    return stretches;
  }

  private Run encode(ShowRange stretch, Samples samples, Cut seams, FilmRates rates, Path folder)
      throws IOException {
    int first = Math.max(0, stretch.fromS() - 1);
    Path raw = folder.resolve("raw");
    try (OutputStream out = Files.newOutputStream(raw)) {
      // The last packet overlaps the next second.
      for (int segment = first;
          segment < Math.min(cut.seconds(), stretch.untilS() + 1);
          segment++) {
        out.write(faded(samples.of(cut.sourceOf(segment), folder), segment, seams).array());
      }
    }
    SoundTrack track =
        SoundTrack.ofSamples(Ffmpeg.ffmpeg().options("%s -i raw", RAW), rates, folder);
    Files.delete(raw);
    return new Run(first, track);
  }

  private static ByteBuffer faded(ByteBuffer second, int segment, Cut seams) {
    FloatBuffer samples = second.order(ByteOrder.LITTLE_ENDIAN).asFloatBuffer();
    boolean fadesIn = seams.hasSeamAt(segment);
    boolean fadesOut = seams.hasSeamAt(segment + 1);
    for (int at = 0; (fadesIn || fadesOut) && at < 2 * FADE_SAMPLES; at++) {
      float gain = (float) (0.5 - 0.5 * Math.cos(Math.PI * (at >> 1) / FADE_SAMPLES));
      int mirrored = samples.limit() - 1 - at;
      samples.put(at, samples.get(at) * (fadesIn ? gain : 1));
      samples.put(mirrored, samples.get(mirrored) * (fadesOut ? gain : 1));
    }
    return second;
  }

  /** A decoder too needs the second before. */
  private ByteBuffer decodeOwn(int segment, int mix, Path folder) throws IOException {
    int first = Math.max(0, segment - 1);
    List<ByteBuffer> packets = new ArrayList<>();
    for (int each = first; each <= segment; each++) {
      packets.addAll(source.packets(each, mix));
    }
    Files.write(folder.resolve("own.ogg"), OggOpus.of(packets));
    Ffmpeg.ffmpeg().options("-i own.ogg %s own", RAW).run(folder);
    return second(folder.resolve("own"), segment - first);
  }

  private static ByteBuffer second(Path file, int number) throws IOException {
    ByteBuffer second = ByteBuffer.allocate(BYTES_A_SECOND);
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(Math.min(Files.size(file), (long) number * BYTES_A_SECOND));
      int _ = in.readNBytes(second.array(), 0, BYTES_A_SECOND);
    }
    return second;
  }
}
