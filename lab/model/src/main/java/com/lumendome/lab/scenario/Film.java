package com.lumendome.lab.scenario;

import com.lumendome.config.YamlValue;
import com.lumendome.media.VideoCodec;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The video file that a scenario's show is made of, and the codec that it is published in.
 *
 * @param tiles its published show's folder, or a table of its tiles, which a simulation plays in
 *     place of encoding it
 */
public record Film(Path file, VideoCodec codec, Optional<Path> tiles) {
  /** Reads a block's {@code video}, {@code codec} and {@code tiles}. */
  static Optional<Film> read(YamlValue block) {
    for (String key : List.of("codec", "tiles")) {
      if (block.find(key).isPresent() && block.find("video").isEmpty()) {
        throw block.get(key).error("'" + key + "' goes only with 'video'");
      }
    }
    return block
        .find("video")
        .map(
            video ->
                new Film(
                    file(video),
                    block
                        .find("codec")
                        .map(it -> it.choice(VideoCodec.class))
                        .orElse(VideoCodec.H264),
                    block.find("tiles").map(it -> it.path().toAbsolutePath())));
  }

  private static Path file(YamlValue value) {
    Path file = value.path().toAbsolutePath();
    if (!Files.isRegularFile(file)) {
      throw value.error(file + " is not a file");
    }
    return file;
  }
}
