package com.lumendome.lab.sim;

import com.lumendome.media.BadInputException;
import java.util.List;

/**
 * How the clocks, the network between nodes and the edges' CPUs behave throughout a simulation.
 *
 * @param maxDrift each clock runs fast or slow by up to this fraction
 * @param jitterUs a message between nodes takes up to this much longer than the shortest time
 * @param loss the chance that such a message is lost, once the scenario has started
 * @param stragglers the chance that it arrives a second time, up to {@link #STRAGGLER_US} later
 * @param cpuShare the share of its link that an edge has the CPU to write; may be infinite
 * @param cpuSlowdown multiplies what everything costs a site that has {@code cores}, so that a few
 *     viewers load it as a crowd would
 * @param shards how many each edge has, or 0 for as many as its viewers and cores call for
 * @param mapEdits each machine's in the order of their times
 */
public record SimulatedConditions(
    double maxDrift,
    long jitterUs,
    double loss,
    double stragglers,
    double cpuShare,
    double cpuSlowdown,
    List<OwnerFault> ownerFaults,
    int shards,
    List<MapEdit> mapEdits) {
  /** Longer than a seat. */
  static final long STRAGGLER_US = 3_000_000;

  /** Ordinary quartz, and a good network. */
  public static final SimulatedConditions CALM = new SimulatedConditions(100e-6, 1_000, 0, 0);

  /** With CPU to spare. */
  public SimulatedConditions(double maxDrift, long jitterUs, double loss, double stragglers) {
    this(
        maxDrift, jitterUs, loss, stragglers, Double.POSITIVE_INFINITY, 1, List.of(), 0, List.of());
  }

  public SimulatedConditions withOwnerFaults(List<OwnerFault> faults) {
    return new SimulatedConditions(
        maxDrift, jitterUs, loss, stragglers, cpuShare, cpuSlowdown, faults, shards, mapEdits);
  }

  public SimulatedConditions withMapEdits(List<MapEdit> edits) {
    return new SimulatedConditions(
        maxDrift, jitterUs, loss, stragglers, cpuShare, cpuSlowdown, ownerFaults, shards, edits);
  }

  public SimulatedConditions withCpuShare(double share) {
    if (!(share >= 0.01)) {
      throw new BadInputException("--cpu-share: a share is at least 0.01, not " + share);
    }
    return new SimulatedConditions(
        maxDrift, jitterUs, loss, stragglers, share, cpuSlowdown, ownerFaults, shards, mapEdits);
  }

  public SimulatedConditions withCpuSlowdown(double factor) {
    if (!(factor >= 0.01 && factor <= 1_000)) {
      throw new BadInputException("--cpu-slowdown: a factor is 0.01 to 1,000, not " + factor);
    }
    return new SimulatedConditions(
        maxDrift, jitterUs, loss, stragglers, cpuShare, factor, ownerFaults, shards, mapEdits);
  }

  public SimulatedConditions withShards(int count) {
    if (count < 0 || count > 64) {
      throw new BadInputException("--shards: an edge has 1 to 64 shards, not " + count);
    }
    return new SimulatedConditions(
        maxDrift, jitterUs, loss, stragglers, cpuShare, cpuSlowdown, ownerFaults, count, mapEdits);
  }
}
