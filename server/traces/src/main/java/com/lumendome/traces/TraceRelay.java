package com.lumendome.traces;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.control.ControlView;
import com.lumendome.keys.Ticket;
import com.lumendome.machine.PeerMachine;
import com.lumendome.machine.Peers;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.media.TraceChunk;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.erasures.Erasures;
import com.lumendome.traces.wire.Entry;
import com.lumendome.traces.wire.TraceCodec;
import com.lumendome.traces.wire.TraceMessage.MapReply;
import com.lumendome.traces.wire.TraceMessage.Outcome;
import com.lumendome.traces.wire.TraceMessage.ShowGeneration;
import com.lumendome.traces.wire.TraceMessage.Upload;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  private static final class Attempt {
    final byte[] message;
    final List<String> untried;
    final List<Consumer<UploadResult>> callers = new ArrayList<>(1);
    String store = "";
    long sentUs;

    Attempt(byte[] message, List<String> stores) {

      this.message = message;
      this.untried = new ArrayList<>(stores);
    }
  }

  private final Peers peers;
  private final MapCache maps;
  private final long maxWaiting;
  private final StoreChooser chooser = new StoreChooser();

  /** Keyed by content, so that an answer meant for an earlier run of this site is still true. */
  private final LinkedHashMap<Digest, Attempt> oldestFirst = new LinkedHashMap<>();

  /**
   * By group and show, the generation that a store last named. This site's copy of the control log
   * may lag, or lack the deletes of an earlier release.
   */
  private final Map<String, Map<Digest, Integer>> named = new ConcurrentHashMap<>();

  private volatile ControlView log = new MemoryLog();
  private volatile StoreGroups groups;
  private Set<String> stores = Set.of();
  private int waiting;
  private long turnedAway;
  private long badMessages;

  public TraceRelay(List<List<String>> groups, Peers peers) {
    this(groups, peers, 0);
  }

  /** Has room for so many viewers, or for a usual site in a failover if that is more. */
  public TraceRelay(List<List<String>> groups, Peers peers, int viewers) {
    this.groups = new StoreGroups(groups);
    this.peers = peers;
    this.maps = new MapCache(() -> this.groups, peers, Math.max(viewers, USUAL_VIEWERS));
    useGroups(groups);
    this.maxWaiting = (long) MAX_WAITING * Math.max(viewers, USUAL_VIEWERS) / USUAL_VIEWERS;
  }

  /** Takes deletes from this copy of the control log. Until then it knows none. */
  public void follow(ControlView copy) {
    log = copy;
  }

  /** Takes the groups that new uploads go to. Answers of earlier ones are still heard. */
  public void useGroups(List<List<String>> open) {
    groups = new StoreGroups(open);
    stores =
        Stream.concat(stores.stream(), open.stream().flatMap(List::stream))
            .collect(Collectors.toSet());
  }

  /**
   * The one in which the viewer's chunks of the show are saved now, as far as this site knows. Any
   * thread may ask.
   */
  public int generation(Digest show, String viewer) {
    Map<Digest, Integer> ofGroup =
        named.isEmpty()
            ? Map.of()
            : named.getOrDefault(StoreGroups.name(groups.forViewer(viewer)), Map.of());
    Erasures logged = Erasures.in(log);
    Integer told = ofGroup.get(show);
    return told == null || logged.hasLeft(show, told) ? logged.generation(show) : told;
  }

  /** Whether the node's messages belong to this relay. */
  public boolean isStore(String node) {
    return stores.contains(node);
  }

  /** For a caller whose chunks cannot have waited anywhere. A site asks an {@link UploadFence}. */
  public void upload(
      Digest show, String viewer, byte[] chunk, Consumer<UploadResult> done, long nowUs) {
    upload(new Entry.Chunk(show, viewer, chunk, generation(show, viewer)), done, nowUs);
  }

  /**
   * Calls {@code done} exactly once, within about three seconds, and perhaps before it returns. The
   * chunk is saved in its own generation or not at all.
   */
  public void upload(Entry.Chunk chunk, Consumer<UploadResult> done, long nowUs) {
    if (chunk.bytes().length == 0
        || chunk.bytes().length > TraceChunk.MAX_BYTES
        || chunk.viewer().getBytes(UTF_8).length > Ticket.MAX_VIEWER_BYTES
        || Erasures.in(log).bans(chunk.viewer(), chunk.show())) {
      done.accept(UploadResult.REFUSED);
      return;
    }
    if (waiting == maxWaiting) {
      turnedAway++;
      done.accept(UploadResult.RETRY);
      return;
    }
    waiting++;
    byte[] message = TraceCodec.encode(new Upload(chunk));
    Digest id = Digest.of(message);
    Attempt attempt =
        oldestFirst.computeIfAbsent(
            id, _ -> new Attempt(message, groups.forViewer(chunk.viewer())));
    attempt.callers.add(done);
    if (attempt.callers.size() == 1) {
      tryNextStore(id, attempt, nowUs);
    }
  }

  /** The segment's crowd map if there is one here. Asking fetches it, and those that follow. */
  public byte @Nullable [] crowdMap(Digest show, int segment, long nowUs) {
    return segment < 0 ? null : maps.get(show, segment, nowUs);
  }

  @Override
  public void receive(String from, byte[] message, long nowUs) {

    try {
      switch (TraceCodec.decode(message)) {
        case Outcome outcome ->
            outcome.uploads().forEach(id -> answered(from, id, outcome.result(), nowUs));
        case ShowGeneration news -> learn(from, news);
        case MapReply reply -> maps.receive(reply);
        default -> badMessages++;
      }
    } catch (BadInputException e) {
      badMessages++;
    }
  }

  @Override
  public void tick(long nowUs) {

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

  private void learn(String store, ShowGeneration news) {
    for (List<String> group : groups.members()) {
      if (group.contains(store)) {
        named
            .computeIfAbsent(StoreGroups.name(group), _ -> new ConcurrentHashMap<>())
            .put(news.show(), news.generation());
      }
    }
  }

  private void answered(String store, Digest id, UploadResult result, long nowUs) {
    Attempt attempt = oldestFirst.get(id);
    if (attempt == null) {
      return;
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
