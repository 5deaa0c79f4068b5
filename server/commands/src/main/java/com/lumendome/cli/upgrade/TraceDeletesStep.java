package com.lumendome.cli.upgrade;

import com.lumendome.traces.operator.TraceClient;
import com.lumendome.traces.upgrade.DeletesImport;
import java.io.IOException;

/** Has the control log take over the trace stores, and the deletes that they and the sites kept. */
final class TraceDeletesStep implements UpgradeStep {
  @Override
  public void check(UpgradeRun upgrade) throws IOException {
    try (TraceClient stores = new TraceClient(upgrade.cluster())) {
      if (stores.needsImport()) {
        DeletesImport plan = DeletesImport.plan(stores, upgrade.cluster(), upgrade.stopped());
        upgrade.say(plan.describe());
        plan.doubts().forEach(doubt -> upgrade.say("Left out: " + doubt));
      }
    } catch (IOException e) {
      throw new IOException(
          e.getMessage()
              + ". If the control log was restored to before this upgrade and the stores were not, run 'lumen control rebuild --from STORE'",
          e);
    }
  }

  /** It plans again, since an older command may have deleted more until the gate. */
  @Override
  public void carryOver(UpgradeRun upgrade) throws IOException {
    try (TraceClient stores = new TraceClient(upgrade.cluster())) {
      if (stores.needsImport()) {
        DeletesImport.plan(stores, upgrade.cluster(), upgrade.stopped()).carryOut();
      }
    }
  }
}
