package com.lumendome.cli.shows;

import com.lumendome.media.BadInputException;
import com.lumendome.media.VideoCodec;
import com.lumendome.packager.FilmPart;
import com.lumendome.packager.encode.FilmRates;
import com.lumendome.packager.source.EyeLayout;
import com.lumendome.packager.source.FilmLayout;
import com.lumendome.packager.source.SoundLayout;
import com.lumendome.packager.source.SphereCover;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

/** The options of {@code publish} that go only with a video. */
final class FilmOptions {
  private static final List<String> NAMES =
      List.of(
          "--codec",
          "--av1-only",
          "--eyes",
          "--degrees",
          "--left-eye-only",
          "--sound",
          "--base-kbps",
          "--top-kbps",
          "--sound-kbps",
          "--for-old-players",
          "--plain",
          "--part",
          "--join",
          "--parts-folder");

  @Option(
      names = "--codec",
      paramLabel = "h264|av1",
      description =
          "Of a video. AV1 needs less link, more CPU to encode, and newer devices; default h264.")
  VideoCodec codec = VideoCodec.H264;

  @Option(
      names = "--av1-only",
      description =
          "Let an AV1 show replace the title's H.264 version, which locks out devices that lack AV1.")
  boolean av1Only;

  @Option(
      names = "--eyes",
      paramLabel = "LAYOUT",
      description =
          "Where a video has its left and right eye: one, top-bottom, left-right, bottom-top or right-left; by default as its tags say.")
  private @Nullable String eyes;

  @Option(
      names = "--degrees",
      paramLabel = "180|360",
      description = "How far round a video goes; by default as its tags say, or 360.")
  private @Nullable Integer degrees;

  @Option(
      names = "--left-eye-only",
      description = "Drop a right eye, for players that cannot show two.")
  private boolean leftEyeOnly;

  @Option(
      names = "--sound",
      paramLabel = "ambix|speakers",
      description = "What a video's four channels of sound are; by default as its tags say.")
  private @Nullable SoundLayout sound;

  @Option(
      names = "--base-kbps",
      paramLabel = "N",
      description =
          "The mean rate of a video's base layer, without its sound. More looks better after a fast turn, and leaves less for sharp tiles.")
  private @Nullable Integer baseKbps;

  @Option(
      names = "--top-kbps",
      paramLabel = "N",
      description =
          "The most that a video's whole sphere takes at the top level; default ${DEFAULT-VALUE}. A view has about a third of it.")
  private int topKbps = FilmRates.USUAL.topKbps();

  @Option(
      names = "--sound-kbps",
      paramLabel = "N",
      description =
          "The rate of a video's sound in Opus, which ambisonics takes twice; default ${DEFAULT-VALUE}.")
  private int soundKbps = FilmRates.USUAL.soundKbps();

  // Off, since it needs over half as much link again. See journal/film-ladder.md.
  @Option(
      names = "--for-old-players",
      description =
          "Encode a video as release 0.6 did, which needs more link. Give it until no viewer has a player of that release.")
  boolean forOldPlayers;

  // Off, since it is outside seats and the auction. It reaches devices that cannot decode tiles,
  // and any CDN. See journal/plain-rendition.md.
  @Option(
      names = "--plain",
      description = "Also encode a video without tiles, as HLS for any player or CDN.")
  boolean plain;

  @Option(
      names = "--part",
      paramLabel = "K/N",
      description = "Only encode the Kth of N parts of a video, and print its folder.")
  private @Nullable String part;

  @Option(
      names = "--join",
      paramLabel = "N",
      description = "Check a video's N parts, publish them as one show, and delete them.")
  @Nullable Integer join;

  @Option(
      names = "--parts-folder",
      paramLabel = "DIR",
      description = "Where the parts are; by default 'parts' beside the cluster file.")
  private @Nullable Path partsFolder;

  void check(ParseResult given) {
    if (given.hasMatchedOption("--from")) {
      return;
    }
    for (String name : NAMES) {
      boolean kept = name.equals("--av1-only") && given.hasMatchedOption("--keep");
      if (given.hasMatchedOption(name) && !given.hasMatchedOption("--video") && !kept) {
        throw new BadInputException(name + " goes only with --video");
      }
    }
    if (av1Only && codec != VideoCodec.AV1 && !given.hasMatchedOption("--keep")) {
      throw new BadInputException("--av1-only goes only with --codec av1");
    }
    if (forOldPlayers && !rates().equals(FilmRates.USUAL)) {
      throw new BadInputException(
          "--for-old-players has that release's rates, and takes no others");
    }
    if (plain && (part != null || (codec == VideoCodec.AV1 && !av1Only))) {
      throw new BadInputException(
          "--plain goes with the whole show in H.264, and not with a part or a twin");
    }
    if (part != null && join != null) {
      throw new BadInputException("--part does not go with --join, which comes after all parts");
    }
    if (partsFolder != null && part == null && join == null) {
      throw new BadInputException("--parts-folder goes only with --part or --join");
    }
  }

  FilmLayout layout() {
    return new FilmLayout(
            Optional.ofNullable(eyes).map(EyeLayout::parse),
            Optional.ofNullable(degrees).map(SphereCover::ofDegrees),
            leftEyeOnly)
        .withSound(Optional.ofNullable(sound));
  }

  FilmRates rates() {
    return new FilmRates(
        baseKbps == null ? OptionalInt.empty() : OptionalInt.of(baseKbps), topKbps, soundKbps);
  }

  Optional<FilmPart> part() {
    return Optional.ofNullable(part).map(FilmPart::parse);
  }

  Path partsFolder(Path clusterFile) {
    return Objects.requireNonNullElse(partsFolder, clusterFile.resolveSibling("parts"));
  }
}
