package com.lumendome.lab.sim;

import java.util.ArrayDeque;
import java.util.List;

/**
 * The cores of one start of an edge. Its kinds of thread each work through a queue, and those that
 * have work share the cores equally, as under Linux. Work that costs nothing is done at once.
 */
public final class EdgeCpu {
  /** The cores are shared out anew this often. */
  private static final long SLICE_US = 1_000;

  /** The serving threads' CPU is measured over this long, as a real edge's is. */
  private static final long MEASURE_US = 100_000;

  public final CpuCosts costs;
  final int cores;
  final Threads site;
  public final Threads serving;
  public final Threads handshaking;

  private final Threads compiler;
  private final Host host;
  private final List<Threads> all;
  private boolean running;
  private boolean visited;
  private double usedUs;
  private long measuredAtUs;
  private double servingCores;

  private record Job(long queuedAtUs, double costUs, Runnable done) {}

  /** Threads that take jobs from one queue. */
  public final class Threads {
    private final int count;
    private final ArrayDeque<Job> jobs = new ArrayDeque<>();

    /** What the first job has had so far. */
    private double spentUs;

    private double unmeasuredUs;
    private boolean held;

    private Threads(int count) {
      this.count = count;
    }

    public void run(double costUs, Runnable done) {
      if (costUs == 0 && !held) {
        done.run();
      } else {
        jobs.addLast(new Job(host.lane().nowUs(), costUs, done));
        start();
      }
    }

    /** For a job that has just ended, and goes on with a second part. */
    public void runNext(double costUs, Runnable done) {
      if (costUs == 0) {
        done.run();
      } else {
        jobs.addFirst(new Job(host.lane().nowUs(), costUs, done));
      }
    }

    /** Stops the threads, or lets them go on. */
    void hold(boolean stop) {
      held = stop;
      if (!idle()) {
        start();
      }
    }

    boolean idle() {
      return held || jobs.isEmpty();
    }

    /** How long the oldest job has waited. */
    long behindUs() {
      return idle() ? 0 : host.lane().nowUs() - jobs.element().queuedAtUs();
    }

    /** Returns how much of the time it used. */
    private double work(double givenUs) {
      double unusedUs = givenUs;
      while (!idle()) {
        double leftUs = jobs.element().costUs() - spentUs;
        if (leftUs > unusedUs) {
          spentUs += unusedUs;
          return givenUs;
        }
        unusedUs -= leftUs;
        spentUs = 0;
        jobs.remove().done().run();
      }
      return givenUs - unusedUs;
    }
  }

  EdgeCpu(Host host, int cores, int shards, CpuCosts costs) {
    this.host = host;
    this.cores = cores;
    this.costs = costs;
    measuredAtUs = host.lane().nowUs();
    site = new Threads(shards);
    serving = new Threads(cores);
    handshaking = new Threads(cores);
    compiler = new Threads(1);
    all = List.of(site, handshaking, serving, compiler);
  }

  /** Real viewers take paths that no rehearsal did, so the first sets the compiler off. */
  public void viewerCame() {
    if (!visited) {
      visited = true;
      compiler.run(costs.compileUs() / cores, () -> {});
    }
  }

  /** How many cores the site's threads and the writers have used lately. */
  double servingCores() {
    long sinceUs = host.lane().nowUs() - measuredAtUs;
    if (sinceUs >= MEASURE_US) {
      servingCores = (site.unmeasuredUs + serving.unmeasuredUs) / sinceUs;
      site.unmeasuredUs = 0;
      serving.unmeasuredUs = 0;
      measuredAtUs += sinceUs;
    }
    return servingCores;
  }

  double usedUs() {
    return usedUs;
  }

  private void start() {
    if (!running) {
      running = true;
      nextSlice();
    }
  }

  private void nextSlice() {
    host.later(host.lane().nowUs() + SLICE_US, () -> host.run(this::slice));
  }

  /** What one kind of thread leaves of its share goes to the others, in a further round. */
  private void slice() {
    double unusedUs = (double) cores * SLICE_US;
    double threadUs = SLICE_US;
    for (int round = 0; round < all.size() && busyThreads() > 0; round++) {
      double shareUs = Math.min(threadUs, unusedUs / busyThreads());
      threadUs -= shareUs;
      for (Threads threads : all.stream().filter(it -> !it.idle()).toList()) {
        double workedUs = threads.work(shareUs * threads.count);
        threads.unmeasuredUs += workedUs;
        unusedUs -= workedUs;
      }
    }
    usedUs += (double) cores * SLICE_US - unusedUs;
    running = busyThreads() > 0;
    if (running) {
      nextSlice();
    }
  }

  private int busyThreads() {
    return all.stream().mapToInt(threads -> threads.idle() ? 0 : threads.count).sum();
  }
}
