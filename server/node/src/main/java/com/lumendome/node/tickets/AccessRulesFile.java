package com.lumendome.node.tickets;

import com.lumendome.media.BadInputException;
import com.lumendome.node.Causes;
import com.lumendome.node.FailingParts;
import com.lumendome.node.Node;
import com.lumendome.node.config.Member;
import com.lumendome.node.config.Role;
import com.lumendome.node.files.AtomicFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's copy of the rules on disk. A thread of its own writes it, so nothing else can hang. */
final class AccessRulesFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(AccessRulesFile.class);
  private static final String NAME = "access.json";

  private final Path path;
  private final FailingParts parts;
  private final Supplier<SavedAccess> current;
  private final ExecutorService writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("access-file").daemon().factory());

  /** All who ask before a write begins share it, so at most one waits. Guarded by this. */
  private @Nullable CompletableFuture<Void> waiting;

  // The writer's thread only.
  private SavedAccess written = SavedAccess.NONE;

  AccessRulesFile(Path path, Supplier<SavedAccess> current, FailingParts parts) {
    this.parts = parts;
    this.path = path;
    this.current = current;
  }

  /** Moves a registrar's file from where earlier versions kept it, if that was elsewhere. */
  static Path pathOf(Node node) {
    Member self = node.membership().self();
    if (self.role() == Role.EDGE) {
      return node.dataFolder().resolve(NAME);
    }
    Path usual = node.cluster().settings().data().resolve(self.id()).resolve(NAME);
    Path folder = self.data();
    // An origin's own folder holds its shows, and may be shared, read-only or served to others.
    if (folder == null || self.role() == Role.ORIGIN) {
      return usual;
    }
    // Earlier versions let a registrar name another node's folder.
    Path own = folder.resolve(self.id() + "-" + NAME);
    if (Files.exists(usual)) {
      move(usual, own);
    }
    return own;
  }

  /** A file that was left behind could later pass for one that has lost nothing. */
  private static void move(Path from, Path to) {
    try {
      AtomicFiles.writePrivate(to, Files.readAllBytes(from));
      AtomicFiles.delete(from);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot move %s to %s: %s".formatted(from, to, Causes.describe(e)), e);
    }
  }

  /** A file that is missing or damaged counts as empty: other nodes have the rules too. */
  SavedAccess read() {
    try {
      return SavedAccess.parse(Files.readAllBytes(path));
    } catch (NoSuchFileException e) {
      return SavedAccess.NONE;
    } catch (IOException | BadInputException e) {
      LOG.warn("{} cannot be read, and is taken from other nodes: {}", path, e.toString());
      return SavedAccess.NONE;
    }
  }

  /** Completes once the rules as they are now are on disk. */
  synchronized CompletableFuture<Void> save() {
    if (writer.isShutdown()) {
      return CompletableFuture.failedFuture(new IOException("the node is stopping"));
    }
    if (waiting == null) {
      waiting = CompletableFuture.runAsync(this::write, writer);
    }
    return waiting.copy();
  }

  private void write() {
    synchronized (this) {
      waiting = null;
    }
    SavedAccess rules = current.get();
    if (rules.saysTheSameAs(SavedAccess.NONE)
        || (rules.saysTheSameAs(written) && Files.exists(path))) {
      return;
    }
    String part = "the writing of " + path;
    try {
      AtomicFiles.writePrivate(path, rules.toJson());
      written = rules;
      parts.works(part);
    } catch (IOException e) {
      if (written.isAsGoodAs(rules) && Files.exists(path)) {
        // The rules are on the disk, so nobody who waits for them may be told otherwise.
        LOG.debug("{} keeps an older time", path, e);
        return;
      }
      parts.fails(part, Causes.describe(e));
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      writer.shutdown();
    }
    try {
      writer.awaitTermination(1, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
