package com.lumendome.packager;

import static com.lumendome.media.Grid.LEVELS;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.files.Folders;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Catalog;
import com.lumendome.media.Digest;
import com.lumendome.media.Manifest;
import com.lumendome.media.VideoCodec;
import com.lumendome.media.VideoFormat;
import com.lumendome.origin.publishing.ShowDraft;
import com.lumendome.origin.publishing.ShowMaker;
import com.lumendome.origin.storage.ShowFolder;
import com.lumendome.packager.encode.ClipEncoder;
import com.lumendome.packager.encode.Edition;
import com.lumendome.packager.encode.EncodingPool;
import com.lumendome.packager.encode.FilmRates;
import com.lumendome.packager.encode.LadderCalibration;
import com.lumendome.packager.encode.SoundTrack;
import com.lumendome.packager.encode.StoredBase;
import com.lumendome.packager.encode.StoredSizes;
import com.lumendome.packager.encode.VideoEncoding;
import com.lumendome.packager.ffmpeg.Ffmpeg;
import com.lumendome.packager.source.FileStamp;
import com.lumendome.packager.source.FilmLayout;
import com.lumendome.packager.source.SourcePicture;
import com.lumendome.packager.source.SourceSound;
import com.lumendome.packager.source.SourceVideo;
import com.lumendome.state.catalogue.FilmCoding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import org.apache.commons.io.file.PathUtils;
import org.jspecify.annotations.Nullable;

/** Makes a show from an equirectangular video file. See docs/reference/video.md. */
public final class VideoShow implements ShowMaker {
  // Take a new number for any change to the bytes that a video gives, or old and new segments
  // would mix. Films whose bytes stay keep their number, so that publishing again finds their show.
  private static final int ENCODING_OF_060 = 8;
  private static final int ENCODING_OF_061 = 9;
  private static final int LOOPED_SOUND_ENCODING = 10;
  private static final int B_FRAMES_ENCODING = 11;
  private static final int SMALL_BASE_ENCODING = 12;

  private final int encoding;
  private final String title;
  private final SourceVideo video;
  private final VideoCodec codec;
  private final FilmLayout layout;
  private final ClipEncoder encoder;
  private final OptionalInt length;
  private final LadderCalibration ladder;
  private Consumer<String> warnings;
  private @Nullable FilmCoding film;

  /** Of the whole video. Refuses a file that cannot be published, with its name and the cause. */
  public VideoShow(String title, Path file, Consumer<String> warnings) throws IOException {
    this(title, file, OptionalInt.empty(), warnings);
  }

  /** In H.264. */
  public VideoShow(String title, Path file, OptionalInt length, Consumer<String> warnings)
      throws IOException {
    this(title, file, length, VideoCodec.H264, warnings);
  }

  /** As its tags describe it. */
  public VideoShow(
      String title, Path file, OptionalInt length, VideoCodec codec, Consumer<String> warnings)
      throws IOException {
    this(title, file, length, codec, FilmLayout.AS_TAGGED, warnings);
  }

  /** At the usual rates. */
  public VideoShow(
      String title,
      Path file,
      OptionalInt length,
      VideoCodec codec,
      FilmLayout layout,
      Consumer<String> warnings)
      throws IOException {
    this(title, file, length, codec, layout, FilmRates.USUAL, warnings);
  }

  /** The video is cut, or repeated, to any {@code length} in seconds. */
  public VideoShow(
      String title,
      Path file,
      OptionalInt length,
      VideoCodec codec,
      FilmLayout layout,
      FilmRates rates,
      Consumer<String> warnings)
      throws IOException {
    this(
        title,
        SourceVideo.probe(file, layout),
        length,
        codec,
        layout,
        rates,
        codec == VideoCodec.H264 ? SMALL_BASE_ENCODING : B_FRAMES_ENCODING,
        warnings);
  }

  private VideoShow(
      String title,
      SourceVideo video,
      OptionalInt length,
      VideoCodec codec,
      FilmLayout layout,
      FilmRates rates,
      int encoding,
      Consumer<String> warnings) {
    Path file = video.file();
    this.codec = codec;
    this.layout = layout;
    this.length = length;
    this.title = title;
    this.warnings = warnings;
    this.video = video;
    this.encoding = encoding;
    Edition edition =
        switch (encoding) {
          case SMALL_BASE_ENCODING -> Edition.CURRENT;
          case B_FRAMES_ENCODING -> Edition.FIRST_OF_07;
          default -> Edition.RELEASE_06;
        };
    encoder = ClipEncoder.of(codec, edition);
    try {
      encoder.requireFit(video.ffmpegVersion(), video.frameRate());
    } catch (BadInputException e) {
      throw new BadInputException(file + ": " + e.getMessage(), e);
    }
    SourcePicture picture = video.picture();
    ladder =
        LadderCalibration.forSource(
            Math.max(picture.detail(), encoder.leastWidth()),
            picture.eyes(),
            picture.cover(),
            codec,
            rates,
            edition);
    // A manifest checks the title and the length.
    var _ =
        new Manifest(
            title, length.orElse(1), 1, Digest.ZERO, format(Collections.nCopies(LEVELS, 1), 1));
    video.conversions().forEach(conversion -> warnings.accept(file + ": " + conversion));
  }

  @Override
  public String title() {
    return title;
  }

  @Override
  public int seconds() {
    return length.orElse(video.seconds());
  }

  @Override
  public Digest recipe() throws IOException {
    String ffmpeg = video.ffmpegVersion().lines().findFirst().orElseThrow();
    String rates = ladder.earlier() ? "" : " " + ladder.rates().text();
    return Digest.of(
        String.join("\0", "video" + encoding + rates, ffmpeg, title, film().orElseThrow().text())
            .getBytes(UTF_8));
  }

  @Override
  public Optional<FilmCoding> film() throws IOException {
    if (film == null) {
      SourcePicture picture = video.picture();
      String options =
          List.of(picture.layout(), picture.eyes(), picture.cover(), length.orElse(0))
              + (video.sound().filter(SourceSound::overruled).isPresent() ? " other sound" : "");
      film = new FilmCoding(FileStamp.digest(options, List.of(video.file())).toString(), codec);
    }
    video.stamp().requireUnchanged();
    return Optional.of(film);
  }

  @Override
  public List<ShowMaker> earlierReleases() throws IOException {
    video.stamp().requireUnchanged();
    List<ShowMaker> earlier = new ArrayList<>();
    if (encoding > B_FRAMES_ENCODING) {
      earlier.add(as(B_FRAMES_ENCODING, layout));
    }
    if (loopsSound()) {
      earlier.add(as(LOOPED_SOUND_ENCODING, layout));
    }
    earlier.add(as(ENCODING_OF_061, layout));
    earlier.add(as(ENCODING_OF_060, layout.inRelease06()));
    return earlier;
  }

  /** The same film as release 0.6 encodes it, which is all that its players can show. */
  public VideoShow forPlayersOf06() throws IOException {
    VideoShow earlier = as(loopsSound() ? LOOPED_SOUND_ENCODING : ENCODING_OF_061, layout);
    earlier.warnings = warnings;
    return earlier;
  }

  private VideoShow as(int earlierEncoding, FilmLayout told) throws IOException {
    FilmRates rates = earlierEncoding < B_FRAMES_ENCODING ? FilmRates.EARLIER : ladder.rates();
    SourceVideo read = told.equals(layout) ? video : SourceVideo.probe(video.file(), told);
    return new VideoShow(title, read, length, codec, told, rates, earlierEncoding, _ -> {});
  }

  @Override
  public boolean isWorthResuming() {
    return true;
  }

  @Override
  public int write(ShowDraft draft) throws IOException {
    // Repeats are copied from the draft, so it needs every second of the video.
    ShowDraft target = mayRepeat() ? draft.keepingOnlyItsOwn() : draft;
    return repeat(target, encode(target, 0, Integer.MAX_VALUE).end());
  }

  /** About how many of the show's seconds are encoded, and not repeated. */
  int encodedSeconds() {
    return Math.min(seconds(), video.seconds());
  }

  VideoEncoding.Made encode(ShowDraft draft, int from, int until) throws IOException {
    Path work = workFolder(draft);
    return readFilm(
        work,
        () -> {
          try (EncodingPool pool = new EncodingPool()) {
            int maxSeconds = length.orElse(Manifest.MAX_SEGMENTS + 1);
            return new VideoEncoding(video, encoder, maxSeconds, ladder, draft, work, pool)
                .run(
                    from,
                    until,
                    errors ->
                        warnings.accept(
                            video.file()
                                + " has damage, which may be seen in the show: "
                                + errors));
          }
        });
  }

  /** Fills the show up to any length that it was given, and returns its segments. */
  int repeat(ShowDraft draft, int encoded) throws IOException {
    if (length.orElse(0) <= encoded) {
      return encoded;
    }
    ShowFolder folder = draft.folder();
    draft.requireRoom(seconds() - encoded, PathUtils.sizeOfDirectory(folder.segment(0)), 0);
    Path work = workFolder(draft);
    return readFilm(
        work,
        () -> {
          List<SoundTrack> tracks = new ArrayList<>();
          for (SourceSound sound : video.sound().filter(_ -> loopsSound()).stream().toList()) {
            for (int mix = 0; mix < sound.mixes().size(); mix++) {
              tracks.add(
                  SoundTrack.looped(video, sound, mix, encoded, seconds(), ladder.rates(), work));
            }
          }
          new FilmLoop(folder, video.frameRate(), encoded, tracks).fill(seconds());
          return seconds();
        });
  }

  private boolean mayRepeat() {
    return length.orElse(0) >= video.seconds();
  }

  private boolean loopsSound() {
    return encoding >= LOOPED_SOUND_ENCODING && mayRepeat() && video.sound().isPresent();
  }

  private static Path workFolder(ShowDraft draft) {
    return draft.folder().path().resolve("work");
  }

  /** Gives the reading an empty folder, and names the film in any failure. */
  private <T> T readFilm(Path work, FileStamp.Reading<T> reading) throws IOException {
    Folders.delete(work);
    Files.createDirectory(work);
    try {
      return video.stamp().whileUnchanged(reading);
    } catch (BadInputException e) {
      throw new BadInputException(video.file() + ": " + e.getMessage(), e);
    } catch (Ffmpeg.Failure e) {
      throw new IOException("ffmpeg could not encode " + video.file() + ": " + e.getMessage(), e);
    } finally {
      Folders.delete(work);
    }
  }

  @Override
  public Catalog catalog(ShowFolder folder, int segments) throws IOException {
    StoredSizes sizes = StoredSizes.read(folder, segments);
    VideoFormat format = format(sizes.packBytes());
    if (VideoEncoding.hasGops(encoder, ladder)) {
      StoredBase base = StoredBase.read(folder, segments, video.frameRate());
      format = format.withBaseWidth(base.width()).with(base.gops());
    }
    return Catalog.of(title, format, sizes.digests());
  }

  /** Of a show whose packs have these sizes, by segment and level. */
  public VideoFormat format(List<List<Integer>> packBytes) {
    return format(StoredSizes.meanKilobytes(packBytes), StoredSizes.peakBaseKilobytes(packBytes));
  }

  public FilmFrames frames() {
    return new FilmFrames(video, ladder);
  }

  private VideoFormat format(List<Integer> meanKilobytes, int peakBaseKilobytes) {
    return new VideoFormat(
            video.frameRate(),
            video.sound().isPresent(),
            ladder.widths(),
            meanKilobytes,
            peakBaseKilobytes,
            codec,
            video.picture().eyes())
        .with(VideoFormat.Feature.GROUP, encoder.group());
  }
}
