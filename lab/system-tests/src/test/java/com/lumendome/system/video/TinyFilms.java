package com.lumendome.system.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.s3.Minio;
import java.io.IOException;
import java.nio.file.Path;

/** Makes the films that tests publish. */
final class TinyFilms {
  private TinyFilms() {}

  /** Runs ffmpeg in the folder, with options that are separated by spaces. */
  static void make(Path folder, String options) throws IOException, InterruptedException {
    assumeTrue(Minio.isInstalled("ffmpeg"), "ffmpeg is not on the PATH; .ci/run installs it");
    String[] words = ("ffmpeg -v error " + options).split(" ", -1);
    assertThat(new ProcessBuilder(words).directory(folder.toFile()).start().waitFor()).isZero();
  }
}
