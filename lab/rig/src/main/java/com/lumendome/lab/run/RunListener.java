package com.lumendome.lab.run;

import com.lumendome.lab.scenario.Fault;
import java.nio.file.Path;

/** Hears how a run goes. Calls come from several threads. */
public interface RunListener {
  /** Work before or after the viewers play, such as "Starting 9 nodes". */
  void step(String what);

  /** Every node is ready, and the viewers are about to join. */
  default void ready(Path clusterFile) {}

  /** Called once a second while viewers play. */
  void playing(long atUs, long durationUs, int viewers, double gbps);

  /** Called when a fault is due. It is applied, and dated, once this has returned. */
  void fault(Fault fault);
}
