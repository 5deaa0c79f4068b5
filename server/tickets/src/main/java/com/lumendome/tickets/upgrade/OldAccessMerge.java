package com.lumendome.tickets.upgrade;

import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.control.ControlLog;
import com.lumendome.control.LogUnavailableException;
import com.lumendome.host.Causes;
import com.lumendome.media.BadInputException;
import com.lumendome.node.Node;
import com.lumendome.state.access.AccessChange;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.catalogue.CatalogueChange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts a node's {@link OldAccessFile} into the control log, and then renames it. Every node does,
 * since any of them may be the only one that a revocation reached. One thread at a time.
 */
public final class OldAccessMerge {
  private static final String NAME = "access.json";
  private static final Logger LOG = LoggerFactory.getLogger(OldAccessMerge.class);

  private final Node node;
  private final ControlLog log;
  private final Optional<Path> path;
  private @Nullable OldAccessFile waiting;

  public OldAccessMerge(Node node, ControlLog log) {
    this.node = node;
    this.log = log;
    path = places(node).filter(Files::exists).findFirst();
    try {
      waiting = path.isEmpty() ? null : OldAccessFile.parse(Files.readAllBytes(path.get()));
    } catch (IOException | BadInputException e) {
      LOG.warn("{} cannot be read, so only other nodes' count: {}", path.get(), Causes.describe(e));
    }
  }

  /** An origin's own folder holds its shows, and a registrar's may be another node's too. */
  private static Stream<Path> places(Node node) {
    Member self = node.membership().self();
    if (self.role() == Role.EDGE) {
      return Stream.of(node.dataFolder().resolve(NAME));
    }
    return Stream.concat(
        Stream.of(node.cluster().settings().data().resolve(self.id()).resolve(NAME)),
        Stream.ofNullable(self.role() == Role.ORIGIN ? null : self.data())
            .map(folder -> folder.resolve(self.id() + "-" + NAME)));
  }

  public boolean isWaiting() {
    return waiting != null;
  }

  /**
   * Returns once the file is merged, or is set aside as another cluster's. Throws {@link
   * LogUnavailableException}.
   */
  public void attempt() {
    OldAccessFile file = waiting;
    if (file == null) {
      return;
    }
    String part = "the upgrade of " + path.orElseThrow();
    if (!isOurs(file.ticketKeys().keySet())) {
      node.parts()
          .fails(part, "it names none of this cluster's ticket keys, and is left out; delete it");
      return;
    }
    commit(file);
    waiting = null;
    node.parts().works(part);
    LOG.info("the control log has {} and its {} revocations", path.get(), file.viewers().size());
    rename(path.get());
  }

  private void commit(OldAccessFile file) {
    long index = 0;
    for (AccessChange change : file.accessChanges()) {
      index = change.proposeTo(log).join().orThrow().index();
    }
    for (CatalogueChange change : file.catalogueChanges()) {
      index = change.proposeTo(log).join().orThrow().index();
    }
    log.await(index).join();
  }

  /**
   * A cluster whose keys were made anew during a stop has only files of unknown keys. So those of
   * origins and registrars are taken while the log knows of no ticket.
   */
  private boolean isOurs(Set<String> keyIds) {
    AccessState state = log.part(AccessState.KIND);
    return keyIds.isEmpty()
        || keyIds.stream()
            .anyMatch(id -> node.tickets().hasKey(id) || !state.use(id).passSecret().isEmpty())
        || (node.membership().self().role() != Role.EDGE
            && state.horizon().sold().lastExpiryS() == 0);
  }

  private static void rename(Path file) {
    try {
      Files.move(
          file,
          file.resolveSibling(file.getFileName() + ".merged"),
          StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.warn("{} will be merged again at the next start: {}", file, Causes.describe(e));
    }
  }
}
