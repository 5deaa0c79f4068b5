package com.lumendome.traces.server;

import com.lumendome.machine.Peers;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage.MapReply;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Lets a request ask the store for crowd maps as a site does, under a name that no node can have.
 */
final class MapCallers implements Peers {
  private static final String MARK = "request ";

  private final Peers nodes;
  private final AtomicLong count = new AtomicLong();
  private final Map<String, CompletableFuture<List<byte[]>>> waiting = new ConcurrentHashMap<>();

  MapCallers(Peers nodes) {
    this.nodes = nodes;
  }

  /** Returns the name under which to ask. It is forgotten once the future has ended. */
  String enter(CompletableFuture<List<byte[]>> maps) {
    String name = MARK + count.incrementAndGet();
    waiting.put(name, maps);
    maps.whenComplete((_, _) -> waiting.remove(name));
    return name;
  }

  @Override
  public void send(String to, byte[] message) {
    if (!to.startsWith(MARK)) {
      nodes.send(to, message);
      return;
    }
    CompletableFuture<List<byte[]>> maps = waiting.get(to);
    // A reply with no maps says that they are being built.
    if (maps != null
        && TraceCodec.decode(message) instanceof MapReply reply
        && !reply.maps().isEmpty()) {
      maps.complete(reply.maps());
    }
  }
}
