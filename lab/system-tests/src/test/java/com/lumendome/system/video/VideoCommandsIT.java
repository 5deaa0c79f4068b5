package com.lumendome.system.video;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.lumendome.system.cluster.Launched;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The commands that take a video, as a user types them. */
public class VideoCommandsIT {
  @TempDir Path folder;

  /** One second, under a name that ffmpeg would take for an option, a protocol or a pattern. */
  public static Path film(Path folder) throws IOException, InterruptedException {
    assumeTrue(Files.isExecutable(Path.of("/usr/bin/ffmpeg")), "needs ffmpeg");
    new FfmpegDecoder(folder).run("-f lavfi -i testsrc2=384x192:rate=5:duration=1 -f mp4");
    return Files.move(folder.resolve("decoded"), folder.resolve("-my film: 100%d.mp4"));
  }

  @ParameterizedTest
  @CsvSource({"viewers=3, h264", "viewers=3 codec=av1, av1"})
  void aScenarioPlaysAVideoAndKeepsThePromises(String keys, String codec) throws Exception {
    Path film = film(folder);
    List<String> generate =
        new ArrayList<>(List.of(("generate --out=s --duration=6 --expand " + keys).split(" ")));
    generate.add("video=" + film.getFileName());
    Launched.lumen(folder, generate.toArray()).exitsWith(0);
    assertThat(Launched.lumen(folder, "simulate", "s/scenario.yaml", "--out=out").exitsWith(0))
        .contains("Publishing show1 from " + film.toRealPath(), "Every promise held.");

    Path scenario = folder.resolve("s/scenario.yaml");
    assertThat(scenario).content().contains("codec: " + codec);
    Files.writeString(
        scenario, Files.readString(scenario).replace("byte_scale: 1.0", "byte_scale: 0.5"));
    assertThat(Launched.lumen(folder, "run", scenario, "--out=scaled").exitsWith(2))
        .contains("the video of 'show1' cannot be scaled");
  }

  @Test
  void severalSeedsOfOneFilmAreComparedSideBySide() throws Exception {
    String video = "video=" + film(folder).getFileName();
    Launched.lumen(folder, "generate", "--out=s", "--duration=5", "viewers=2", video).exitsWith(0);

    String compare = "compare s/scenario.yaml --seeds=4 --threads=4 --policy=lumen --link-scales=1";
    Launched.lumen(folder, (Object[]) compare.split(" ", -1)).exitsWith(0);

    assertThat(Files.readAllLines(folder.resolve("compare.csv"))).hasSize(1 + 4);
  }

  @Test
  void aMissingFfmpegIsRefusedWithTheFileAndTheCause() throws Exception {
    Files.writeString(folder.resolve("film.mp4"), "never read");
    ProcessBuilder demo =
        new ProcessBuilder(
            Launched.JAVA, "-jar", System.getProperty("lumen.jar"), "demo", "--video", "film.mp4");
    demo.directory(folder.toFile()).environment().put("PATH", folder.toString());
    assertThat(Launched.start(demo, folder).exitsWith(2))
        .contains("lumen: film.mp4: publishing it needs ffmpeg and ffprobe");
  }
}
