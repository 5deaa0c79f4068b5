package com.lumendome.edge.server.rehearsal;

import static com.lumendome.transport.MachineLoop.nowUs;

import com.lumendome.machine.Peers;
import com.lumendome.media.CrowdMap;
import com.lumendome.media.Digest;
import com.lumendome.seats.Registrar;
import com.lumendome.seats.SeatMap;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.wire.MapWindow;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage;
import com.lumendome.transport.MachineLoop;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The other nodes of a {@link Rehearsal}: real registrars, and stores that keep nothing. */
final class RehearsalBackend implements Peers {
  static final String SITE = "rehearsal";
  static final List<String> STORES = List.of("t1", "t2", "t3");
  static final SeatMap SEATS =
      new SeatMap(List.of(List.of("r1", "r2", "r3")), SeatMap.MAX_LEASE_US);

  private static final List<byte[]> MAPS =
      Collections.nCopies(MapWindow.SEGMENTS, new byte[CrowdMap.MAX_BYTES / 2]);

  private final Map<String, Registrar> registrars = new HashMap<>();
  private final MachineLoop loop;

  RehearsalBackend(MachineLoop loop) {
    this.loop = loop;
    // They had no earlier life, whose seats a registrar waits out in silence.
    long startedUs = nowUs() - SeatMap.MAX_LEASE_US;
    for (String name : SEATS.groups().getFirst()) {
      registrars.put(
          name, new Registrar(SEATS, (_, reply) -> loop.deliver(name, reply), startedUs));
    }
  }

  @Override
  public void send(String node, byte[] message) {
    Registrar registrar = registrars.get(node);
    if (registrar != null) {
      registrar.receive(SITE, message, nowUs());
    } else if (STORES.contains(node)) {
      TraceMessage reply =
          TraceCodec.decode(message) instanceof TraceMessage.MapQuery query
              ? new TraceMessage.MapReply(query.window(), 1, query.askedUs(), MAPS)
              : new TraceMessage.Outcome(UploadResult.SAVED, List.of(Digest.of(message)));
      loop.deliver(node, TraceCodec.encode(reply));
    }
  }
}
