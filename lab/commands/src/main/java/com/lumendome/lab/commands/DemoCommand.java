package com.lumendome.lab.commands;

import com.lumendome.host.files.Folders;
import com.lumendome.lab.report.ReportJson;
import com.lumendome.lab.run.JudgedRun;
import com.lumendome.lab.run.NetworkMode;
import com.lumendome.lab.run.RunPlan;
import com.lumendome.lab.run.Runner;
import com.lumendome.lab.run.os.ExitHook;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.scenario.ScenarioReader;
import com.lumendome.packager.VideoShow;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description = "Plays a firework and a site crash to a small crowd on a real cluster.")
final class DemoCommand implements Callable<Integer> {
  /** A laptop takes some minutes to encode this much of a 4K film. */
  private static final int MAX_VIDEO_SECONDS = 60;

  @Option(
      names = "--keep",
      description =
          "Plays it again and again until Ctrl-C, without TLS, so that a browser can join.")
  boolean keep;

  @Option(
      names = "--video",
      paramLabel = "FILE",
      description =
          "Shows the first minute of your own equirectangular film, as with --keep. Needs ffmpeg.")
  @Nullable Path video;

  @Option(names = "--out", paramLabel = "DIR", description = "Keeps the record and logs there.")
  @Nullable Path keptIn;

  @Spec CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = spec.commandLine().getOut();
    Path folder = Files.createTempDirectory("lumen-demo");
    try (ExitHook _ = new ExitHook(() -> Folders.delete(folder))) {
      return play(folder, out);
    }
  }

  /** Rewrites the scenario for a film at its real size. A short one is repeated. */
  private static void useVideo(Path film, Path scenarioFile, PrintWriter out) throws IOException {
    int filmSeconds = new VideoShow("demo", film, _ -> {}).seconds();
    if (filmSeconds > MAX_VIDEO_SECONDS) {
      out.printf(
          "The demo shows the first %d s. 'lumen publish --video' takes a whole film.%n",
          MAX_VIDEO_SECONDS);
    }
    int usualSeconds = ScenarioReader.read(scenarioFile).shows().getFirst().seconds();
    // A JSON string is a YAML one.
    String show =
        "show_seconds: %d\n  video: %s"
            .formatted(
                Math.clamp(filmSeconds, usualSeconds, MAX_VIDEO_SECONDS),
                ReportJson.MAPPER.writeValueAsString(film.toAbsolutePath().toString()));
    Files.writeString(
        scenarioFile,
        Files.readString(scenarioFile)
            .replaceFirst("byte_scale: .*", "byte_scale: 1")
            .replace("show_seconds: " + usualSeconds, show));
  }

  private int play(Path scratch, PrintWriter out) throws IOException, InterruptedException {
    Path file = scratch.resolve("demo.yaml");
    try (InputStream scenario = DemoCommand.class.getResourceAsStream("demo.yaml")) {
      Files.copy(Objects.requireNonNull(scenario), file);
    }
    if (video != null) {
      keep = true;
      useVideo(video, file, out);
    }
    Scenario scenario = ScenarioReader.read(file);
    try (DemoStory story = new DemoStory(scenario, out)) {
      // A browser does not trust the cluster's authority, and all of the demo is on loopback.
      RunPlan plan = new RunPlan(file, "lumen", List.of(), 1, keep, 1, null);
      Runner runner =
          new Runner(
              plan, NetworkMode.LOOPBACK, Objects.requireNonNullElse(keptIn, scratch), story);

      story.introduce();
      if (keep) {
        runner.repeat();
      }
      JudgedRun outcome = runner.run();
      out.print(story.chart(outcome.report().timeline()));

      return RunCommand.print(outcome, spec);
    }
  }
}
