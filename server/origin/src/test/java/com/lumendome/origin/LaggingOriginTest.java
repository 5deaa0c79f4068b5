package com.lumendome.origin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.node.Node;
import com.lumendome.node.config.Role;
import com.lumendome.node.control.ControlLog;
import com.lumendome.node.control.MemoryLog;
import com.lumendome.node.tickets.AccessChange.Revocation;
import com.lumendome.node.tickets.NodeAccess;
import com.lumendome.node.tickets.RevocationKey;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A revocation is committed, and reaches an origin only once that reads the log. */
class LaggingOriginTest {
  private final AtomicBoolean missed = new AtomicBoolean();

  @Test
  void aTicketThatItSellsAfterTheRevocationWorks(@TempDir Path folder) throws IOException {
    try (OriginRig rig = new OriginRig(folder);
        Node origin = new Node(rig.file, "origin1", Role.ORIGIN)) {
      OriginRig.publish(rig.shows, "encore", 1);
      NodeAccess access = new NodeAccess(origin, lagging(rig.log));
      OriginServer.install(origin, new FolderStorage(rig.shows), access);
      origin.start();
      String before = rig.sell("origin1", "encore").tickets().getFirst();

      missed.set(true);
      String after = rig.sell("origin1", "encore").tickets().getFirst();
      catchUp(rig.log);

      assertThatThrownBy(() -> access.judge().admit(before)).hasMessageContaining("revoked");
      assertThat(access.judge().admit(after).ticket().viewer()).isEqualTo("ann");
    }
  }

  /** Its reads take a while, so that a sale which does not wait for one is seen. */
  private ControlLog lagging(MemoryLog log) {
    return (ControlLog)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {ControlLog.class},
            (_, method, arguments) ->
                method.getName().equals("read")
                    ? CompletableFuture.supplyAsync(
                        () -> catchUp(log), CompletableFuture.delayedExecutor(300, MILLISECONDS))
                    : method.invoke(log, arguments));
  }

  private synchronized long catchUp(MemoryLog log) {
    if (missed.getAndSet(false)) {
      new Revocation(List.of(RevocationKey.of("ann"))).proposeTo(log).join().orThrow();
    }
    return log.index();
  }
}
