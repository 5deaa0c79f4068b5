package com.lumendome.cli.upgrade;

import com.lumendome.config.Member;
import com.lumendome.control.client.ControlClient;
import com.lumendome.control.history.Ancestry.EntryName;
import com.lumendome.traces.operator.TraceClient;
import com.lumendome.traces.upgrade.DeletesImport;
import com.lumendome.transport.client.NodePoll;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Has the control log take over the trace stores, and the deletes that they and the sites kept. */
final class TraceDeletesStep implements UpgradeStep {
  private static final Duration HAND_BACK_WAIT = Duration.ofSeconds(30);
  private static final Duration LOOK = Duration.ofMillis(200);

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
        awaitHandBacks(upgrade, stores);
        DeletesImport.plan(stores, upgrade.cluster(), upgrade.stopped()).carryOut();
      }
    }
  }

  /**
   * A node that a restore has passed by can hand its deletes back only past the gate. It has done
   * so once its copy is in the log's present epoch.
   */
  private static void awaitHandBacks(UpgradeRun upgrade, TraceClient stores) throws IOException {
    List<Member> behind =
        upgrade.cluster().members().stream()
            .filter(node -> !upgrade.stopped().contains(node.id()))
            .toList();
    for (long untilNs = System.nanoTime() + HAND_BACK_WAIT.toNanos();
        ;
        LockSupport.parkNanos(LOOK.toNanos())) {
      long epoch = stores.erasures().position().epoch();
      behind =
          NodePoll.ask(behind, id -> isInEpoch(upgrade, id, epoch)).stream()
              .filter(answer -> !Boolean.TRUE.equals(answer.value()))
              .map(NodePoll.Answer::node)
              .toList();
      if (behind.isEmpty()) {
        return;
      }
      if (System.nanoTime() - untilNs >= 0) {
        throw new IOException(
            String.join(", ", behind.stream().map(Member::id).toList())
                + " must follow the control log first, and may have deletes to hand back. See 'lumen status', and run this again");
      }
    }
  }

  private static boolean isInEpoch(UpgradeRun upgrade, String node, long epoch) throws IOException {
    EntryName applied = ControlClient.standing(upgrade.nodes(), node).applied();
    return applied != null && applied.epoch() == epoch;
  }
}
