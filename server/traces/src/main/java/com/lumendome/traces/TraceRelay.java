package com.lumendome.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.machine.PeerMachine;
import com.lumendome.machine.Peers;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.TraceChunk;
import com.lumendome.node.keys.Ticket;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage.MapReply;
import com.lumendome.traces.wire.TraceMessage.Outcome;
import com.lumendome.traces.wire.TraceMessage.ShowGeneration;
import com.lumendome.traces.wire.TraceMessage.Upload;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A site's door to the trace stores: chunks go in, crowd maps come out. It runs on the site's
 * thread and never waits. It keeps nothing that a crash could lose, since players keep their chunks
 * until they are saved.
 */
public final class TraceRelay implements PeerMachine {
  private static final int USUAL_VIEWERS = 2_400;

  /** Ten seconds of a usual site's chunks, and 17 MB at most. Past it, uploads hear RETRY. */
  static final int MAX_WAITING = 4_096;

  /** Two syncs and two round trips between regions, with room to spare. */
  static final long ATTEMPT_US = 1_000_000;

  /** A player leaves a site that has been silent for this long, and saves its chunks elsewhere. */
  static final long PAUSE_US = 350_000;

  private static final class Attempt {
    final Entry.Chunk chunk;
    final byte[] message;
    final List<String> untried;
    final List<Consumer<UploadResult>> callers = new ArrayList<>(1);
    String store = "";
    long sentUs;

    /** Elsewhere, while this site stood still. A delete since then must not be undone. */
    boolean mayBeSaved;

    Attempt(Entry.Chunk chunk, byte[] message, List<String> stores) {
      this.chunk = chunk;
      this.message = message;
      this.untried = new ArrayList<>(stores);
    }
  }

  private final StoreGroups groups;
  private final Set<String> stores;
  private final Peers peers;
  private final MapCache maps;
  private final long maxWaiting;
  private final StoreChooser chooser = new StoreChooser();

  /** Keyed by content, so that an answer meant for an earlier run of this site is still true. */
  private final LinkedHashMap<Digest, Attempt> oldestFirst = new LinkedHashMap<>();

  /** Of the shows whose traces have been deleted whole, as a store last said. */
  private final Map<Digest, Integer> generations = new HashMap<>();

  /** The stores of the groups that have saved a chunk for this run; see {@link Upload#first}. */
  private final Set<String> confirmed = new HashSet<>();

  private long awakeUs = Long.MAX_VALUE;

  /** Until then, uploads may have waited out a pause of this site. */
  private long backlogUntilUs = Long.MIN_VALUE;

  private int waiting;
  private long turnedAway;
  private long badMessages;

  public TraceRelay(List<List<String>> groups, Peers peers) {
    this(groups, peers, 0);
  }

  /** Has room for so many viewers, or for a usual site in a failover if that is more. */
  public TraceRelay(List<List<String>> groups, Peers peers, int viewers) {
    this.groups = new StoreGroups(groups);
    this.stores = groups.stream().flatMap(List::stream).collect(Collectors.toSet());
    this.peers = peers;
    this.maps = new MapCache(this.groups, peers, Math.max(viewers, USUAL_VIEWERS));
    this.maxWaiting = (long) MAX_WAITING * Math.max(viewers, USUAL_VIEWERS) / USUAL_VIEWERS;
  }

  /** Whether the node's messages belong to this relay. */
  public boolean isStore(String node) {
    return stores.contains(node);
  }

  /** Calls {@code done} exactly once, within about three seconds, and perhaps before it returns. */
  public void upload(
      Digest show, String viewer, byte[] chunk, Consumer<UploadResult> done, long nowUs) {
    if (chunk.length == 0
        || chunk.length > TraceChunk.MAX_BYTES
        || viewer.getBytes(UTF_8).length > Ticket.MAX_VIEWER_BYTES) {
      done.accept(UploadResult.REFUSED);
      return;
    }
    if (waiting == maxWaiting) {
      turnedAway++;
      done.accept(UploadResult.RETRY);
      return;
    }
    wake(nowUs);
    waiting++;
    Entry.Chunk entry = new Entry.Chunk(show, viewer, chunk, generations.getOrDefault(show, 0));
    begin(entry, groups.forViewer(viewer), List.of(done), nowUs);
  }

  /** The segment's crowd map if there is one here. Asking fetches it, and those that follow. */
  public byte @Nullable [] crowdMap(Digest show, int segment, long nowUs) {
    return segment < 0 ? null : maps.get(show, segment, nowUs);
  }

  @Override
  public void receive(String from, byte[] message, long nowUs) {
    wake(nowUs);
    try {
      switch (TraceCodec.decode(message)) {
        case Outcome outcome ->
            outcome.uploads().forEach(id -> answered(from, id, outcome.result(), nowUs));
        case ShowGeneration news -> resend(from, news, nowUs);
        case MapReply reply -> maps.receive(reply);
        default -> badMessages++;
      }
    } catch (BadInputException e) {
      badMessages++;
    }
  }

  @Override
  public void tick(long nowUs) {
    wake(nowUs);
    while (!oldestFirst.isEmpty()) {
      var oldest = oldestFirst.firstEntry();
      if (nowUs - oldest.getValue().sentUs < ATTEMPT_US) {
        return;
      }
      chooser.failed(oldest.getValue().store, nowUs);
      tryNextStore(oldest.getKey(), oldest.getValue(), nowUs);
    }
  }

  /** Uploads that have no result yet. */
  public int waiting() {
    return waiting;
  }

  /** Uploads that heard RETRY because too many were waiting. */
  public long turnedAway() {
    return turnedAway;
  }

  public long badMessages() {
    return badMessages;
  }

  private void wake(long nowUs) {
    if (nowUs - PAUSE_US > awakeUs) {
      backlogUntilUs = nowUs + ATTEMPT_US;
      oldestFirst.values().forEach(attempt -> attempt.mayBeSaved = true);
    }
    awakeUs = nowUs;
  }

  private void begin(
      Entry.Chunk chunk, List<String> untried, List<Consumer<UploadResult>> callers, long nowUs) {
    boolean first = !confirmed.contains(groups.forViewer(chunk.viewer()).getFirst());
    byte[] message = TraceCodec.encode(new Upload(chunk, first));
    Digest id = Digest.of(message);
    Attempt attempt = oldestFirst.computeIfAbsent(id, _ -> new Attempt(chunk, message, untried));
    attempt.mayBeSaved |= nowUs < backlogUntilUs;
    attempt.callers.addAll(callers);
    if (attempt.callers.size() == callers.size()) {
      tryNextStore(id, attempt, nowUs);
    }
  }

  /**
   * Uploads that the store turns away for their generation are sent again, in the one that it
   * names. One that may be saved already is left to its player, who knows.
   */
  private void resend(String store, ShowGeneration news, long nowUs) {
    if (nowUs >= backlogUntilUs) {
      generations.put(news.show(), news.generation());
    }
    List<Attempt> stale =
        oldestFirst.values().stream()
            .filter(
                attempt -> attempt.store.equals(store) && attempt.chunk.show().equals(news.show()))
            .filter(attempt -> attempt.chunk.generation() != news.generation())
            .toList();
    oldestFirst.values().removeAll(Set.copyOf(stale));
    for (Attempt attempt : stale) {
      if (attempt.mayBeSaved) {
        finish(Digest.of(attempt.message), attempt, UploadResult.RETRY);
        continue;
      }
      // A store that lags behind the delete has had its turn.
      List<String> untried = new ArrayList<>(attempt.untried);
      if (news.generation() > attempt.chunk.generation()) {
        untried.addFirst(store);
      }
      begin(attempt.chunk.inGeneration(news.generation()), untried, attempt.callers, nowUs);
    }
  }

  private void answered(String store, Digest id, UploadResult result, long nowUs) {
    Attempt attempt = oldestFirst.get(id);
    if (attempt == null) {
      return;
    }
    if (result == UploadResult.SAVED && !confirmed.contains(store)) {
      confirmed.addAll(groups.forViewer(attempt.chunk.viewer()));
    }
    if (result != UploadResult.RETRY) {
      finish(id, attempt, result);
    } else if (store.equals(attempt.store)) {
      chooser.failed(store, nowUs);
      tryNextStore(id, attempt, nowUs);
    }
  }

  private void tryNextStore(Digest id, Attempt attempt, long nowUs) {
    if (attempt.untried.isEmpty()) {
      finish(id, attempt, UploadResult.RETRY);
      return;
    }
    attempt.store = chooser.choose(attempt.untried, nowUs);
    attempt.untried.remove(attempt.store);
    attempt.sentUs = nowUs;
    oldestFirst.putLast(id, attempt);
    peers.send(attempt.store, attempt.message);
  }

  private void finish(Digest id, Attempt attempt, UploadResult result) {
    oldestFirst.remove(id);
    waiting -= attempt.callers.size();
    attempt.callers.forEach(done -> done.accept(result));
  }
}
