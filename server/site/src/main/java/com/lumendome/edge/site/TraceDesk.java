package com.lumendome.edge.site;

import com.lumendome.edge.site.session.MediaSession;
import com.lumendome.edge.site.session.Session;
import com.lumendome.edge.site.session.UploadAllowance;
import com.lumendome.media.Digest;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.SiteMessage.CrowdMap;
import com.lumendome.protocol.SiteMessage.Outcome;
import com.lumendome.protocol.SiteMessage.Receipt;
import com.lumendome.traces.TraceRelay;
import com.lumendome.traces.UploadResult;
import com.lumendome.traces.wire.Entry;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** Passes viewers' trace chunks to the trace stores, and the stores' crowd maps to viewers. */
final class TraceDesk {
  private static final long MAPS_EVERY_US = 250_000;

  private final TraceRelay relay;
  private final Consumer<Session> redial;
  private long saved;
  private long deferred;

  /** {@code redial} closes a connection so that its player opens another. */
  TraceDesk(TraceRelay relay, Consumer<Session> redial) {
    this.relay = relay;
    this.redial = redial;
  }

  /** The generation of the upload that has just come, or none if it may have crossed a delete. */
  OptionalInt generationOfUpload(Session session) {
    int present = relay.generation(session.tracedShow(), session.viewer);
    return session.mayUploadIn(present) ? OptionalInt.of(present) : OptionalInt.empty();
  }

  void upload(
      Session session,
      UploadAllowance allowance,
      byte[] chunk,
      OptionalInt generation,
      long nowUs) {
    session.uploads();
    Digest key = Digest.of(chunk);
    if (generation.isEmpty()) {
      answer(session, new Receipt(key, Outcome.RETRY));
      if (session.cannotPassFence()) {
        redial.accept(session);
      }
      return;
    }
    if (!allowance.start(chunk.length, nowUs)) {
      answer(session, new Receipt(key, Outcome.RETRY));
      return;
    }
    relay.upload(
        new Entry.Chunk(session.tracedShow(), session.viewer, chunk, generation.getAsInt()),
        result -> {
          allowance.finish(result == UploadResult.SAVED ? chunk.length : 0);
          answer(session, new Receipt(key, outcome(result)));
        },
        nowUs);
  }

  UploadCounts counts() {
    return new UploadCounts(saved, deferred, relay.waiting());
  }

  /** Adds the maps of the coming segments that the viewer lacks and the relay has. */
  void addMaps(MediaSession stream, long nowUs) {
    if (nowUs - stream.mapsCheckedUs < MAPS_EVERY_US) {
      return;
    }
    stream.mapsCheckedUs = nowUs;
    int[] sent = stream.mapsSent;
    int first = stream.session.clock.segment(nowUs);
    for (int segment = first; segment < Math.min(first + sent.length, stream.segments); segment++) {
      if (sent[segment % sent.length] != segment) {
        byte[] map = relay.crowdMap(stream.session.tracedShow(), segment, nowUs);
        if (map != null) {
          sent[segment % sent.length] = segment;
          stream.session.outbox.addNotice(new CrowdMap(segment, map));
        }
      }
    }
  }

  /** A standby has no bursts for its receipts to go with. */
  private void answer(Session session, Receipt receipt) {
    saved += receipt.outcome() == Outcome.SAVED ? 1 : 0;
    deferred += receipt.outcome() == Outcome.RETRY ? 1 : 0;
    if (!session.hello.can(Ability.STANDBY)) {
      session.outbox.addNotice(receipt);
    } else if (session.open()) {
      session.outbox.sendNow(receipt);
    }
  }

  private static Outcome outcome(UploadResult result) {
    return switch (result) {
      case SAVED -> Outcome.SAVED;
      case REFUSED -> Outcome.REFUSED;
      case RETRY -> Outcome.RETRY;
    };
  }
}
