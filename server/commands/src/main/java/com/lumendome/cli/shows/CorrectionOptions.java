package com.lumendome.cli.shows;

import com.lumendome.media.BadInputException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

/** The options of {@code publish} that make a show from another. */
final class CorrectionOptions {
  private static final List<String> OWN = List.of("--from", "--keep-seconds", "--new-sound");
  private static final List<String> OF_SOUND = List.of("--sound", "--sound-kbps");
  private static final List<String> GENERAL = List.of("--origin", "--wait", "--av1-only", "--json");

  @Option(
      names = "--from",
      paramLabel = "SHOW",
      description =
          "Make it from this show, and from its twin, without encoding the picture again.")
  @Nullable String from;

  @Option(
      names = "--keep-seconds",
      paramLabel = "A-B,C-D",
      description = "The stretches of that show to keep, such as 0-600,15:04-.")
  @Nullable String kept;

  @Option(
      names = "--new-sound",
      paramLabel = "FILE",
      description = "A new mix, as long as that show before any cut.")
  @Nullable Path sound;

  void check(ParseResult given) {
    for (OptionSpec option : given.matchedOptions()) {
      String name = option.longestName();
      boolean fits =
          OWN.contains(name)
              || GENERAL.contains(name)
              || (sound != null && OF_SOUND.contains(name));
      if (from == null ? OWN.contains(name) : !fits) {
        throw new BadInputException(
            name + (from == null ? " goes only with --from" : " does not go with --from"));
      }
    }
  }
}
