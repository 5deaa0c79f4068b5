package com.lumendome.lab.sim.media;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.DiskPort;
import com.lumendome.edge.cache.machine.port.ModelDisk;
import com.lumendome.edge.cache.machine.port.Wanted;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.sim.Host;
import com.lumendome.lab.sim.World;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;

/** A site's cache disk through the faults that replace it. It outlasts the site's process. */
public final class PhantomDisk {
  private final Map<Fault, ModelDisk> backups = new HashMap<>();
  private final Function<Wanted, Answer> truth;
  private ModelDisk disk;

  public PhantomDisk(World world) {
    truth = wanted -> Objects.requireNonNull(world.published().get(wanted.show())).answer(wanted);
    disk = new ModelDisk(truth);
  }

  public void warm(PhantomShow show) {
    disk.warmLike(show.onDisk());
  }

  public void mirror(PhantomShow show) {
    disk.warmLike(show.baseOnDisk());
  }

  public void keep(PhantomShow show, int firstSegment) {
    disk.keep(show.catalog(), firstSegment);
  }

  public void backUp(Fault.Rollback rollback) {
    backups.put(rollback, disk.copy());
  }

  /** For a wipe or a rollback. */
  public void replace(Fault fault) {
    disk = Objects.requireNonNullElseGet(backups.remove(fault), () -> new ModelDisk(truth));
  }

  /** For one start of the site, to whose cache {@code machine} hands a reply. */
  public DiskPort open(Host host, Consumer<Runnable> machine) {
    host.disk().clear();
    return disk.open(
        (bytes, done) ->
            host.later(
                host.disk().doneAtUs(bytes, host.lane().nowUs()), () -> machine.accept(done)),
        _ -> {});
  }
}
