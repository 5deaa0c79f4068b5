package com.lumendome.lab.sim;

import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.machine.PeerMachine;
import com.lumendome.state.MemoryLog;
import com.lumendome.traces.StoreGroups;
import com.lumendome.traces.disk.Ledger;
import com.lumendome.traces.disk.MemoryStorage;
import com.lumendome.traces.disk.MemoryWitness;
import com.lumendome.traces.disk.ProgressWitness;
import com.lumendome.traces.store.StoreConfig;
import com.lumendome.traces.store.TraceStore;
import com.lumendome.traces.wire.Entry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A trace store, on a disk that loses unsynced writes when the power is cut. */
final class StoreProgram implements Program {
  private final List<List<String>> groups;
  private final Map<Fault, MemoryStorage> backups = new HashMap<>();
  private final ProgressWitness witness = new MemoryWitness();
  private MemoryStorage disk = new MemoryStorage();

  StoreProgram(List<List<String>> groups) {
    this.groups = groups;
  }

  @Override
  public PeerMachine start(Host host) {
    StoreConfig config =
        new StoreConfig(
            host.name(),
            new StoreGroups(groups).groupOf(host.name()),
            host.random().nextLong(),
            Scenario.HISTORY_PREFIX);
    TraceStore store = new TraceStore(config, new MemoryLog(), disk, witness, host, Runnable::run);
    store.useGroups(groups, groups);
    return store;
  }

  @Override
  public void killed(Host host) {
    disk.crash(host.random());
  }

  @Override
  public void backUp(Fault.Rollback rollback) {
    backups.put(rollback, disk.backup());
  }

  @Override
  public void replaceDisk(Fault fault) {
    disk = Objects.requireNonNullElseGet(backups.remove(fault), MemoryStorage::new);
  }

  /** What would survive a power cut now. */
  List<Entry.Chunk> syncedChunks() {
    return Ledger.chunksIn(disk.backup());
  }
}
