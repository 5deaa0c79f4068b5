package com.lumendome.cli.rollout;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.cli.cluster.RestartRoute;
import com.lumendome.config.Member;
import com.lumendome.node.NodeStatus;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The restart of one node. Its methods block. */
final class NodeRestart {
  private static final String NOT_ENDED = "it has not ended";
  private static final Duration POLL_PERIOD = Duration.ofMillis(250);

  /** Of a failed command's output. */
  private static final int LAST_CHARS = 500;

  private final OperatorClient client;
  private final Member node;
  private final Duration patience;
  private final @Nullable String command;

  /** Absent if the node did not answer. */
  private final @Nullable NodeStatus before;

  private final long seenNs;

  NodeRestart(OperatorClient client, Member node, Duration patience, @Nullable String command)
      throws IOException {
    this.client = client;
    this.node = node;
    this.patience = patience;
    this.command = command;
    before = statusBefore();
    seenNs = System.nanoTime();
  }

  /** The operator's command can also start a node that is down, or runs at its former address. */
  private @Nullable NodeStatus statusBefore() throws IOException {
    try {
      return status();
    } catch (IOException silent) {
      if (command == null) {
        throw silent;
      }
      return null;
    }
  }

  /** Ends the node with the operator's shell command, or else by asking it. */
  void begin() throws IOException, InterruptedException {
    if (command == null) {
      client.call(node.id(), "POST", RestartRoute.PATH, new byte[0]);
      return;
    }
    // Not a pipe, which a node that the command leaves running would hold open.
    Path output = Files.createTempFile("lumen-restart", ".txt");
    try {
      ProcessBuilder shell =
          new ProcessBuilder("sh", "-c", command)
              .redirectErrorStream(true)
              .redirectOutput(output.toFile());
      shell
          .environment()
          .putAll(
              Map.of(
                  "NODE", node.id(), "HOST", node.address().host(), "ROLE", node.role().command()));
      Process process = shell.start();
      process.getOutputStream().close();
      if (!process.waitFor(patience)) {
        process.descendants().forEach(ProcessHandle::destroy);
        process.destroy();
        throw new IOException("its command has not ended after " + patience.toSeconds() + " s");
      }
      if (process.exitValue() != 0) {
        String said = new String(Files.readAllBytes(output), UTF_8).strip();
        throw new IOException(
            "its command exited with %d: %s"
                .formatted(
                    process.exitValue(), said.substring(Math.max(0, said.length() - LAST_CHARS))));
      }
    } finally {
      Files.delete(output);
    }
  }

  /** The status of the new process, once it is ready or {@code mayStayUnready}. */
  NodeStatus awaitReturn(Predicate<NodeStatus> mayStayUnready)
      throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + patience.toNanos();
    String state = NOT_ENDED;
    for (boolean ended = false; System.nanoTime() - deadlineNs < 0; ) {
      Thread.sleep(POLL_PERIOD);
      try {
        long askedNs = System.nanoTime();
        NodeStatus now = status();
        ended = ended || isNewProcess(now, askedNs);
        if (ended && (now.problem() == null || mayStayUnready.test(now))) {
          return now;
        }
        state = ended ? String.valueOf(now.problem()) : NOT_ENDED;
      } catch (IOException | HttpError down) {
        state = "nothing has started it again (" + down.getMessage() + ")";
      }
    }
    throw new IOException("after " + patience.toSeconds() + " s, " + state);
  }

  /**
   * In a container each process may have the same id, but a new one is younger than the former
   * would be by now. A hundredth is allowed for clocks that run at different rates.
   */
  private boolean isNewProcess(NodeStatus now, long askedNs) {
    if (before == null) {
      return now.uptimeS() <= TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - seenNs);
    }
    long passedS = TimeUnit.NANOSECONDS.toSeconds((askedNs - seenNs) / 100 * 99);
    return now.pid() != before.pid() || now.uptimeS() < before.uptimeS() + passedS;
  }

  private NodeStatus status() throws IOException {
    return client.get(node.id(), NodeStatus.PATH, NodeStatus.class);
  }
}
