package com.lumendome.suite;

import static java.util.Comparator.comparingDouble;
import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/**
 * Runs jobs side by side, the longest first. Each has a lane: cores, a network and a process group
 * that no other job shares. So a test meets the same conditions on any size of machine.
 */
final class Lanes {
  private record Lane(Job job, List<Integer> cores, Process process, long startNs) {}

  private final TestHost host;
  private final int patienceS;
  private final Set<Lane> running = ConcurrentHashMap.newKeySet();
  private final BlockingQueue<Lane> ended = new LinkedBlockingQueue<>();

  /** A job is taken to hang {@code patienceS} after three times its expected length. */
  Lanes(TestHost host, int patienceS) {
    this.host = host;
    this.patienceS = patienceS;
  }

  /** Runs every job, whatever becomes of the others. */
  List<JobResult> run(List<Job> jobs, Consumer<JobResult> progress)
      throws IOException, InterruptedException {
    Queue<Job> waiting =
        new ArrayDeque<>(jobs.stream().sorted(comparingDouble(Job::seconds).reversed()).toList());
    TreeSet<Integer> free = new TreeSet<>(host.cores());
    List<JobResult> outcomes = new ArrayList<>();
    while (outcomes.size() < jobs.size()) {
      while (!waiting.isEmpty() && width(waiting.element()) <= free.size()) {
        Job job = waiting.remove();
        List<Integer> cores = free.stream().limit(width(job)).toList();
        cores.forEach(free::remove);
        start(job, cores);
      }
      Lane lane = ended.take();
      clear(lane);
      free.addAll(lane.cores());
      double seconds = (System.nanoTime() - lane.startNs()) / 1e9;
      outcomes.add(
          JobResult.read(
              lane.job(), lane.process().exitValue(), seconds, seconds >= limitS(lane.job())));
      progress.accept(outcomes.getLast());
    }
    return outcomes;
  }

  /** Ends the jobs that still run. Any thread may call it. */
  void stop() {
    running.forEach(this::clear);
  }

  private int width(Job job) {
    return Math.min(job.cores(), host.cores().size());
  }

  private long limitS(Job job) {
    return patienceS + Math.round(3 * job.seconds());
  }

  private void start(Job job, List<Integer> cores) throws IOException {
    // timeout makes the process group. Its first signal has each JVM print its threads.
    List<String> command =
        new ArrayList<>(List.of("timeout", "--signal=QUIT", "--kill-after=3", "" + limitS(job)));
    command.addAll(
        List.of("taskset", "-c", cores.stream().map(String::valueOf).collect(joining(","))));
    if (!job.command().getFirst().equals("mvn")) { // Maven may have to download a linter.
      command.addAll(host.ownNetwork());
    }
    command.addAll(job.command());
    Files.createDirectories(job.output());
    long startNs = System.nanoTime();
    Process process =
        new ProcessBuilder(command)
            .directory(job.directory().toFile())
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(job.log().toFile())
            .start();
    Lane lane = new Lane(job, cores, process, startNs);
    running.add(lane);
    process.onExit().thenRun(() -> ended.add(lane));
  }

  /** Kills what the job left running, which would take CPU from the next on its cores. */
  private void clear(Lane lane) {
    try {
      new ProcessBuilder("sh", "-c", "kill -s KILL -- -" + lane.process().pid())
          .start()
          .onExit()
          .join();
      running.remove(lane);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
