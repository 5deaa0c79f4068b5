package com.lumendome.edge.server.feeding;

import com.lumendome.edge.cache.Cache;
import com.lumendome.edge.cache.Source;
import com.lumendome.edge.cache.machine.peers.PeerOutbox;
import com.lumendome.edge.cache.machine.peers.PeerReply;
import com.lumendome.edge.cache.machine.peers.PeerRequest;
import com.lumendome.edge.cache.machine.port.Pieces;
import com.lumendome.edge.server.feeding.FeedingMessage.AnswerChunk;
import com.lumendome.edge.server.feeding.FeedingMessage.Ask;
import com.lumendome.edge.server.feeding.FeedingMessage.Declined;
import com.lumendome.edge.server.feeding.FeedingMessage.Item;
import com.lumendome.edge.server.feeding.FeedingMessage.Pending;
import com.lumendome.host.Background;
import com.lumendome.media.BadInputException;
import com.lumendome.node.Node;
import com.lumendome.transport.pacing.Urgency;
import com.lumendome.transport.peers.SocketPeers;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries what this site and others ask of each other. Two sites have one connection for all their
 * calls, in both directions, so a call costs neither a handshake nor a thread. See
 * journal/owners.md.
 */
public final class FeedingWire implements AutoCloseable {
  /** A call ends after 1.5 s of silence, or a beat more. */
  private static final long BEAT_MS = 1_500 / SiteSource.MOST_SILENT_BEATS;

  /** Past this, a site whose path has a backlog gets no further answers. */
  private static final long MOST_BACKLOG_BYTES = 32 << 20;

  private static final Logger LOG = LoggerFactory.getLogger(FeedingWire.class);

  /** As {@link Cache#serve}. */
  public interface Answerer {
    void serve(PeerRequest request, Urgency urgency, PeerReply reply);
  }

  private record OtherSite(SiteSource source, AnswerSender sender) {}

  private final Map<String, OtherSite> others = new ConcurrentHashMap<>();
  private final AtomicLong backlogBytes = new AtomicLong();
  private final ScheduledExecutorService timer = Background.timer("feeding");
  private final Answerer cache;
  private final SocketPeers peers;

  /** Before the node starts. */
  public FeedingWire(Node node, Answerer cache) {
    this.cache = cache;
    peers = node.bulkPeers(this::receive);
    timer.scheduleWithFixedDelay(this::beat, BEAT_MS, BEAT_MS, TimeUnit.MILLISECONDS);
  }

  /** By node id. */
  public Map<String, Source> sources(List<String> edges) {
    return edges.stream().collect(Collectors.toMap(id -> id, this::source));
  }

  public Source source(String edge) {
    return other(edge).source;
  }

  private OtherSite other(String id) {
    return others.computeIfAbsent(
        id,
        _ ->
            new OtherSite(
                new SiteSource(message -> peers.send(id, message)),
                new AnswerSender((message, gone) -> peers.send(id, message, gone), backlogBytes)));
  }

  private void receive(String from, byte[] message) {
    OtherSite other = other(from);
    try {
      switch (FeedingMessage.decode(message)) {
        case Ask ask -> answer(ask, other.sender);
        case Pending pending -> other.source.heardOf(pending.call());
        case AnswerChunk chunk -> other.source.take(chunk);
        case Declined declined -> other.source.declined(declined.call(), declined.failure());
      }
    } catch (BadInputException e) {
      LOG.debug("a message of {} is left out", from, e);
    }
  }

  private void answer(Ask ask, AnswerSender sender) {
    if (ask.item() == Item.PONG) {
      sender.pong(ask.call());
    } else if (backlogBytes.get() > MOST_BACKLOG_BYTES && sender.hasBacklog()) {
      sender.decline(ask.call(), PeerOutbox.refusal(ask.urgency().kind()));
    } else {
      cache.serve(request(ask), ask.urgency(), sender.replyTo(ask));
    }
  }

  private static PeerRequest request(Ask ask) {
    return switch (ask.item()) {
      case INDEX, BASE_LAYER ->
          new PeerRequest.ForHead(ask.show(), ask.segment(), ask.item() == Item.BASE_LAYER);
      case TILES ->
          new PeerRequest.ForPieces(
              ask.show(), ask.segment(), new Pieces(ask.pieces().stream().toArray()), ask.bytes());
      default -> new PeerRequest.ForShowFiles(ask.show());
    };
  }

  private void beat() {
    for (OtherSite other : others.values()) {
      other.sender.beat();
      other.source.beat();
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }
}
