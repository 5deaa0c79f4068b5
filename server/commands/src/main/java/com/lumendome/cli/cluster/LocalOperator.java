package com.lumendome.cli.cluster;

import com.lumendome.cli.upgrade.UpgradeRun;
import com.lumendome.config.ClusterFile;
import com.lumendome.config.MapBasis;
import com.lumendome.control.Format;
import com.lumendome.control.FormatGate;
import com.lumendome.control.client.ControlClient;
import com.lumendome.host.Causes;
import com.lumendome.host.files.Folders;
import com.lumendome.media.BadInputException;
import com.lumendome.node.NodeStatus;
import com.lumendome.node.ops.Supervisor;
import com.lumendome.state.map.KnownMap;
import com.lumendome.transport.client.OperatorClient;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;

/**
 * What {@code lumen up} does for the operator of a whole cluster: it finishes an upgrade, and
 * applies each edit of the file's map. It has a thread of its own, since both wait for nodes.
 */
final class LocalOperator implements Runnable {
  private static final Duration PERIOD = Duration.ofMillis(500);

  /** A file that is being saved can be valid for a moment, with its last nodes missing. */
  private static final Duration SAVING = Duration.ofMillis(1_500);

  /** What was refused may have been mended elsewhere, as by issuing keys. */
  private static final Duration AFTER_REFUSAL = Duration.ofSeconds(2);

  /** Once the log answers, the other nodes should within this time. */
  private static final Duration STARTING = Duration.ofSeconds(60);

  private final Path file;
  private final Supervisor supervisor;
  private final Consumer<String> log;
  private final Object stampAtStart;
  private volatile boolean settled;
  private boolean upgraded;
  private OptionalLong logAnsweredNs = OptionalLong.empty();
  private Object appliedStamp = "";
  private String complaint = "";

  LocalOperator(Path file, Supervisor supervisor, Consumer<String> log) {
    this.file = file;
    this.supervisor = supervisor;
    this.log = log;
    stampAtStart = Folders.stamp(file);
  }

  /** Whether it has done what was due at the start, or has said why it cannot. */
  boolean hasSettled() {
    return settled;
  }

  @Override
  public void run() {
    try {
      while (true) {
        Thread.sleep(PERIOD);
        try {
          work();
          complaint = "";
        } catch (BadInputException refusal) {
          settled = true;
          complain(refusal);
          Thread.sleep(AFTER_REFUSAL);
        } catch (IOException | RuntimeException e) {
          // While nodes start, that is usual. Whatever is wrong, they must run on.
          if (logAnsweredNs.isPresent()
              && System.nanoTime() - logAnsweredNs.getAsLong() > STARTING.toNanos()) {
            settled = true;
            complain(e);
          }
        }
      }
    } catch (InterruptedException ended) {
      Thread.currentThread().interrupt();
    }
  }

  private void complain(Exception cause) {
    String line =
        (upgraded ? "ignoring an edit: " : "the upgrade cannot be finished yet: ")
            + Causes.describe(cause);
    if (!line.equals(complaint)) {
      complaint = line;
      log.accept(line);
    }
  }

  private void work() throws IOException, InterruptedException {
    if (!upgraded) {
      finishUpgrade(supervisor.cluster());
      upgraded = true;
    }
    Object stamp = Folders.stamp(file);
    if (!stamp.equals(appliedStamp)) {
      applyEdit(stamp);
      settled = true;
    }
  }

  private void finishUpgrade(ClusterFile cluster) throws IOException {
    try (OperatorClient nodes = new OperatorClient(cluster, UpgradeRun.SILENCE);
        ControlClient control = new ControlClient(cluster)) {
      FormatGate gate = control.view().part(FormatGate.KIND);
      logAnsweredNs = OptionalLong.of(logAnsweredNs.orElse(System.nanoTime()));
      if (!gate.isFinished()) {
        Consumer<String> out = gate.isMidUpgradeTo(Format.NEWEST) ? log : _ -> {};
        ClusterFile mapped = KnownMap.committed(cluster, file).orRefuse("nothing was changed");
        new UpgradeRun(mapped, control, nodes, Set.of(), out).finish();
        out.accept("the upgrade is finished");
      }
    }
  }

  private void applyEdit(Object stamp) throws IOException, InterruptedException {
    try (MapRollOut edit = new MapRollOut(file)) {
      if (edit.age() != MapBasis.Age.CURRENT) {
        appliedStamp = stamp;
        throw new BadInputException(
            "the cluster has had a later map than the file's. Run 'lumen map pull', and make any edit again");
      }
      if (edit.isDone()) {
        appliedStamp = stamp;
        return;
      }
      edit.checkMap();
      List<String> leaving = edit.mustBeStopped();
      if (!leaving.isEmpty()) {
        Thread.sleep(SAVING);
      }
      if (!stamp.equals(Folders.stamp(file))) {
        return;
      }
      try {
        supervisor.keepStopped(leaving);
        edit.checkNodes(leaving);
        edit.changes().forEach(log);
        edit.apply(leaving, log).forEach(log);
      } finally {
        supervisor.keepStopped(List.of());
      }
    }
    if (stamp.equals(stampAtStart)) {
      // The edit is older than the nodes, so nobody expects to have to restart them for it.
      supervisor.keepStopped(
          MapSurvey.of(supervisor.cluster(), _ -> true)
              .statuses()
              .filter(node -> node.ignoredEdit() != null)
              .map(NodeStatus::id)
              .toList());
      supervisor.keepStopped(List.of());
    }
  }
}
