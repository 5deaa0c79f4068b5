package com.lumendome.packager.correct;

import com.lumendome.media.BadInputException;
import com.lumendome.media.coding.BaseGops;
import com.lumendome.media.range.ShowRange;
import com.lumendome.node.about.Captions;
import com.lumendome.origin.about.ShowTime;
import com.lumendome.state.catalogue.Song;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The stretches of a show that a correction keeps, in order, with gaps between them. */
public record Cut(List<ShowRange> kept, int sourceSeconds) {
  /** Each costs a few runs of ffmpeg. */
  private static final int MAX_STRETCHES = 200;

  public static Cut none(int seconds) {
    return new Cut(List.of(new ShowRange(0, seconds)), seconds);
  }

  /** Such as {@code 0-600,15:04-}. No text keeps all. */
  public static Cut parse(@Nullable String text, int seconds) {
    if (text == null) {
      return none(seconds);
    }
    String[] stretches = text.split(",", -1);
    if (stretches.length > MAX_STRETCHES) {
      throw new BadInputException("a cut keeps at most " + MAX_STRETCHES + " stretches");
    }
    List<ShowRange> kept = new ArrayList<>();
    for (String stretch : stretches) {
      String[] ends = stretch.strip().split("-", -1);
      if (ends.length != 2) {
        throw new BadInputException("a stretch is like 0-600 or 15:04-, not '" + stretch + "'");
      }
      int fromS = ShowTime.parse(ends[0]);
      int untilS = ends[1].isEmpty() ? seconds : ShowTime.parse(ends[1]);
      int lastS = kept.isEmpty() ? -1 : kept.getLast().untilS();
      if (fromS < lastS || untilS <= fromS || untilS > seconds) {
        throw new BadInputException(
            "stretches are in order, and within the show's %d s, which '%s' is not"
                .formatted(seconds, stretch));
      }
      kept.add(new ShowRange(fromS == lastS ? kept.removeLast().fromS() : fromS, untilS));
    }
    return new Cut(kept, seconds);
  }

  public int seconds() {
    return kept.stream().mapToInt(ShowRange::seconds).sum();
  }

  public boolean keepsAll() {
    return seconds() == sourceSeconds;
  }

  public int sourceOf(int segment) {
    int left = segment;
    for (ShowRange stretch : kept) {
      if (left < stretch.seconds()) {
        return stretch.fromS() + left;
      }
      left -= stretch.seconds();
    }
    throw new IllegalArgumentException("no segment " + segment);
  }

  /** One cut that does what this and then the next do. */
  Cut then(Cut next) {
    List<ShowRange> both = new ArrayList<>();
    for (int segment = 0; segment < next.seconds(); segment++) {
      int atS = sourceOf(next.sourceOf(segment));
      boolean goesOn = !both.isEmpty() && both.getLast().untilS() == atS;
      both.add(new ShowRange(goesOn ? both.removeLast().fromS() : atS, atS + 1));
    }
    return new Cut(both, sourceSeconds);
  }

  /** Whether something was cut out just before this segment, which may be the one past the end. */
  boolean hasSeamAt(int segment) {
    int before = segment == 0 ? -1 : sourceOf(segment - 1);
    return before + 1 != (segment == seconds() ? sourceSeconds : sourceOf(segment));
  }

  /** Those of the cut base layer, whose key frames must again fall where a manifest can say. */
  BaseGops gopsAfter(BaseGops before) {
    int step = before.seconds();
    return Stream.of(before, new BaseGops(step, 0, before.group()))
        .filter(
            after ->
                IntStream.range(0, seconds())
                    .allMatch(
                        it ->
                            (after.keyOf(it) == it) == (before.keyOf(sourceOf(it)) == sourceOf(it))
                                && (after.keyOf(it) == it || !hasSeamAt(it))))
        .findFirst()
        .orElseThrow(
            () ->
                new BadInputException(
                    before.loopSeconds() > 0
                        ? "this show repeats a film of %d s, and can be cut only at multiples of that"
                            .formatted(before.loopSeconds())
                        : "this show's base layer has a key frame every %d s, and can be cut only there; the nearest that keeps no more is --keep-seconds %s"
                            .formatted(step, roundedInwards(step))));
  }

  /** Refuses a cut that a plain rendition cannot follow, but for its last seconds. */
  void requireSegmentsOf(int step) {
    if (IntStream.range(0, seconds())
        .anyMatch(it -> hasSeamAt(it) && (it % step != 0 || sourceOf(it) % step != 0))) {
      throw new BadInputException(
          "this show's plain rendition can be cut only every %d s; the nearest that keeps no more is --keep-seconds %s"
              .formatted(step, roundedInwards(step)));
    }
  }

  private String roundedInwards(int step) {
    return kept.stream()
        .map(
            it ->
                Math.ceilDiv(it.fromS(), step) * step
                    + "-"
                    + (it.equals(kept.getLast()) ? it.untilS() : it.untilS() / step * step))
        .collect(Collectors.joining(","));
  }

  /** A song that is cut in the middle stays one song. */
  public List<Song> of(List<Song> songs) {
    return songs.stream()
        .filter(song -> keptBefore(song.fromS()) < keptBefore(song.untilS()))
        .map(song -> new Song(song.title(), keptBefore(song.fromS()), keptBefore(song.untilS())))
        .toList();
  }

  public Captions of(Captions captions) {
    return new Captions(
        kept.stream()
            .flatMap(it -> captions.within(it, keptBefore(it.fromS())).cues().stream())
            .toList());
  }

  private int keptBefore(int sourceS) {
    return kept.stream().mapToInt(it -> Math.clamp(sourceS - it.fromS(), 0, it.seconds())).sum();
  }

  /** For a show's recipe, so it must not change. */
  String text() {
    return kept.stream().map(it -> it.fromS() + "-" + it.untilS()).collect(Collectors.joining(","));
  }
}
