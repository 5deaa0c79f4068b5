package com.lumendome.lab.run;

import com.lumendome.lab.crowd.Crowd;
import com.lumendome.lab.crowd.CrowdLines;
import com.lumendome.lab.run.os.SystemCalls;
import com.lumendome.lab.run.os.Tool;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.node.NodeLauncher;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/** The runner's handle on one {@code lumen crowd}. */
final class CrowdProcess {

  private final Process process;
  private volatile boolean ready;
  private volatile boolean finished;
  private volatile double gbps;
  private volatile Crowd.Progress progress = new Crowd.Progress(0, 0);

  /**
   * Starts as many crowds as the scenario's viewers need. They then wait to be told when to start.
   *
   * @param homes the sites to which the scenario was narrowed, or none if it is whole
   */
  static List<CrowdProcess> start(RunPlan plan, Scenario scenario, List<String> homes, Rig rig) {
    int parts = Crowd.partsFor(scenario);
    return IntStream.rangeClosed(1, parts)
        .mapToObj(
            number ->
                new CrowdProcess(plan, scenario, new Crowd.Part(number, parts), parts, homes, rig))
        .toList();
  }

  /** Starts one machine's equal share of all the viewers. */
  static List<CrowdProcess> startShare(RunPlan plan, Scenario scenario, Crowd.Part share, Rig rig) {
    int own = Math.ceilDiv(Crowd.partsFor(scenario), share.of());
    return IntStream.range(0, own)
        .mapToObj(i -> new Crowd.Part(share.number() + i * share.of(), own * share.of()))
        .map(part -> new CrowdProcess(plan, scenario, part, own, List.of(), rig))
        .toList();
  }

  private CrowdProcess(
      RunPlan plan,
      Scenario scenario,
      Crowd.Part part,
      int crowdsOnMachine,
      List<String> homes,
      Rig rig) {
    RunFolder folder = rig.folder();
    List<String> command = command(plan, scenario, part, folder);
    boolean packets = rig.network().includesOwnLinks();
    boolean taped = Files.exists(folder.bids());
    command.add("--threads=" + Crowd.threadsFor(scenario, part, crowdsOnMachine, packets, taped));
    command.add("--start-at=-");
    command.addAll(packets ? List.of("--packet-network") : List.of());
    if (taped) {
      command.add("--bids=" + folder.bids());
    }
    homes.forEach(home -> command.add("--sites=" + home));
    process =
        rig.children()
            .start(new ProcessBuilder(command).redirectError(folder.log(part.name()).toFile()));
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              follow();
              if (process.onExit().join().exitValue() == 0) {
                finished = true;
              } else {
                rig.alarm().raise(folder.causeOfExit(part.name(), process));
              }
            });
  }

  /** The caller may add options. */
  static List<String> command(RunPlan plan, Scenario scenario, Crowd.Part part, RunFolder folder) {
    List<String> arguments =
        List.of(
            "crowd",
            plan.scenarioFile().toAbsolutePath().toString(),
            "--cluster=" + folder.clusterFile(),
            "--out=" + folder.root(),
            "--part=" + part.number() + "/" + part.of());
    return NodeLauncher.java(
        Crowd.jvmOptions(scenario, part, plan.isLeisurely()),
        Tool.concat(arguments, plan.policyOptions()));
  }

  boolean ready() {
    return ready;
  }

  boolean finished() {
    return finished;
  }

  Crowd.Progress progress() {
    return progress;
  }

  double gbps() {
    return gbps;
  }

  void setHeldUp(boolean held) {
    SystemCalls.setFrozen(process, held);
  }

  void startAt(Instant start) throws IOException {
    try (Writer in = process.outputWriter()) {
      in.write(start + "\n");
    }
  }

  /** A crowd prints a line a second. */
  private void advance(Crowd.Progress now) {
    gbps = (now.tcpBytes() - progress.tcpBytes()) * 8 / 1e9;
    progress = now;
  }

  private void follow() {
    try (BufferedReader out = process.inputReader()) {
      for (String line; (line = out.readLine()) != null; ) {
        ready |= line.equals(CrowdLines.READY);
        CrowdLines.parse(line).ifPresent(this::advance);
      }
    } catch (IOException killed) {
      process.destroyForcibly();
    }
  }
}
