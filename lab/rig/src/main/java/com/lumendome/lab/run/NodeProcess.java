package com.lumendome.lab.run;

import com.lumendome.lab.run.disk.ThrottledDisk;
import com.lumendome.lab.run.net.RunNetwork;
import com.lumendome.lab.run.os.Children;
import com.lumendome.lab.run.os.SystemCalls;
import com.lumendome.lab.run.os.Tool;
import com.lumendome.lab.run.os.Usage;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One node's process and disk, through all its starts. One thread at a time applies faults to it;
 * any may ask about it.
 */
public final class NodeProcess {
  private enum State {
    RUNNING,
    CRASHED,
    STOPPED
  }

  private final String id;
  private final List<String> command;
  private final RunFolder folder;
  private final RunNetwork network;
  private final @Nullable ThrottledDisk disk;
  private final Children children;
  private final Consumer<String> died;

  private volatile State state = State.STOPPED;
  private volatile @Nullable Process process;
  private volatile Usage ofEarlierStarts = Usage.NONE;
  private volatile Usage ofThisStart = Usage.NONE;
  private boolean paused;
  private int starts;
  private int discardedDisks;

  /**
   * Starts nothing yet.
   *
   * @param disk null unless the node's disk is to be slow at some time
   * @param died is told the cause if the process ends unasked
   */
  NodeProcess(
      String id,
      List<String> command,
      RunFolder folder,
      RunNetwork network,
      @Nullable ThrottledDisk disk,
      Children children,
      Consumer<String> died) {
    this.id = id;
    this.command =
        Tool.concat(
            network.launcher(id), disk == null ? command : Tool.concat(disk.launcher(), command));
    this.disk = disk;
    this.folder = folder;
    this.network = network;
    this.children = children;
    this.died = died;
  }

  public boolean running() {
    return state == State.RUNNING;
  }

  boolean paused() {
    return paused;
  }

  int starts() {
    return starts;
  }

  void start() {
    start(UnaryOperator.identity());
  }

  /** Changes the command for this start alone. */
  void start(UnaryOperator<List<String>> change) {
    paused = false;
    starts++;
    Process started =
        children.start(
            new ProcessBuilder(change.apply(command))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(folder.log(id).toFile())));
    synchronized (this) {
      ofEarlierStarts = ofEarlierStarts.then(ofThisStart);
      ofThisStart = Usage.NONE;
      process = started;
      state = State.RUNNING;
    }
    started
        .onExit()
        .thenRun(
            () -> {
              if (running() && started.equals(process)) {
                died.accept(folder.causeOfExit(id, started));
              }
            });
  }

  void crash() {
    if (running()) {
      usage();
      state = State.CRASHED;
      network.powerOff(id, process());
    }
  }

  /** Crashes the node if it runs, and waits until its process is gone. */
  void kill() {
    crash();
    if (state == State.CRASHED) {
      if (disk != null) {
        disk.releaseWaiters();
      }
      network.powerOn(id, process());
      state = State.STOPPED;
    }
  }

  /** Asks the node to stop, as an operator would, and waits until it has. */
  void stop() {
    if (running()) {
      usage();
      state = State.STOPPED;
      process().destroy();
      process().onExit().join();
    }
  }

  void pause() {
    SystemCalls.setFrozen(process(), true);
    paused = true;
  }

  void resume() {
    if (running() && paused) {
      SystemCalls.setFrozen(process(), false);
    }
    paused = false;
  }

  /** For a noisy host, which must not end another fault's pause, or wake a crashed node. */
  void setHeldUp(boolean held) {
    if (running() && !paused) {
      SystemCalls.setFrozen(process(), held);
    }
  }

  void slowDisk(int iops, long forUs) {
    Objects.requireNonNull(disk).limit(iops, forUs);
  }

  /** Copies the disk. Files that vanish meanwhile are left out. */
  void copyDisk(String name) {
    Tool.run(
        List.of("env", "FROM=" + folder.data(id), "TO=" + spareDisk(name)),
        "mkdir -p \"$FROM\"; cp -a --reflink=auto \"$FROM\" \"$TO\" || test -d \"$TO\"");
  }

  /** Only renames it, since deleting a cache could take seconds. */
  void discardDisk() throws IOException {
    Files.move(Files.createDirectories(folder.data(id)), spareDisk("old" + discardedDisks++));
    Files.createDirectory(folder.data(id));
  }

  void useDisk(String name) throws IOException {
    discardDisk();
    Files.delete(folder.data(id));
    Files.move(spareDisk(name), folder.data(id));
  }

  /** What all the node's processes have used so far. */
  public synchronized Usage usage() {
    if (running()) {
      ofThisStart = Usage.of(process().toHandle()).orElse(ofThisStart);
    }
    return ofEarlierStarts.then(ofThisStart);
  }

  Optional<Long> residentMb() {
    return running() ? Usage.residentMb(process().toHandle()) : Optional.empty();
  }

  private Path spareDisk(String name) {
    return folder.data(id + " " + name);
  }

  private Process process() {
    return Objects.requireNonNull(process);
  }
}
