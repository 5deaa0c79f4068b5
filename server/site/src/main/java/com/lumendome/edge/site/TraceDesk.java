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

/** Passes viewers' trace chunks to the trace stores, and the stores' crowd maps to viewers. */
final class TraceDesk {
  private static final long MAPS_EVERY_US = 250_000;

  private final TraceRelay relay;

  TraceDesk(TraceRelay relay) {
    this.relay = relay;
  }

  void upload(Session session, UploadAllowance allowance, byte[] chunk, long nowUs) {
    session.uploads();
    Digest key = Digest.of(chunk);
    if (!allowance.start(chunk.length, nowUs)) {
      answer(session, new Receipt(key, Outcome.RETRY));
      return;
    }
    relay.upload(
        session.show,
        session.viewer,
        chunk,
        result -> {
          allowance.finish(result == UploadResult.SAVED ? chunk.length : 0);
          answer(session, new Receipt(key, outcome(result)));
        },
        nowUs);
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
        byte[] map = relay.crowdMap(stream.session.show, segment, nowUs);
        if (map != null) {
          sent[segment % sent.length] = segment;
          stream.session.outbox.addNotice(new CrowdMap(segment, map));
        }
      }
    }
  }

  /** A standby has no bursts for its receipts to go with. */
  private static void answer(Session session, Receipt receipt) {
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
