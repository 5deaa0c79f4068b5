package com.lumendome.lab.scenario;

import com.lumendome.media.VideoCodec;
import com.lumendome.node.config.YamlValue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** The video file that a scenario's show is made of, and the codec that it is published in. */
public record Film(Path file, VideoCodec codec) {
  /** Reads a block's {@code video} and {@code codec}. */
  static Optional<Film> read(YamlValue block) {
    Optional<YamlValue> codec = block.find("codec");
    if (codec.isPresent() && block.find("video").isEmpty()) {
      throw codec.get().error("'codec' goes only with 'video'");
    }
    return block
        .find("video")
        .map(
            video ->
                new Film(
                    file(video),
                    codec.map(it -> it.choice(VideoCodec.class)).orElse(VideoCodec.H264)));
  }

  private static Path file(YamlValue value) {
    Path file = value.path().toAbsolutePath();
    if (!Files.isRegularFile(file)) {
      throw value.error(file + " is not a file");
    }
    return file;
  }
}
