package com.lumendome.traces.server;

import com.lumendome.control.ControlLog;
import com.lumendome.control.Format;
import com.lumendome.control.history.Ancestry.EntryName;
import com.lumendome.node.control.ErasuresClient;
import com.lumendome.state.erasures.ErasureChange;
import com.lumendome.state.erasures.ErasureLog;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.state.erasures.Generations;

/** The log as a store's route reaches it, through the store's own copy. */
record NodeErasureLog(ControlLog log) implements ErasureLog {
  @Override
  public Generations generations() {
    ErasuresClient.awaitRead(log);
    log.require(Format.OF_0_8, "a show's delete");
    return Erasures.in(log).generations();
  }

  @Override
  public EntryName position() {
    ErasuresClient.awaitRead(log);
    return log.lastEntry();
  }

  @Override
  public void commit(ErasureChange change) {
    change.proposeTo(log).join().orThrow();
  }
}
