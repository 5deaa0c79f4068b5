package com.lumendome.node.placement;

import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.node.control.ControlPart;
import com.lumendome.node.control.Outcome;
import com.lumendome.node.control.PartKind;
import com.lumendome.node.control.Proposer;
import com.lumendome.node.http.Json;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The orders to warm shows, and how much the fleet has watched each, as a part of the control
 * state.
 */
public final class PlacementState implements ControlPart {
  public static final PartKind<PlacementState> KIND =
      new PartKind<>("placement", _ -> new PlacementState());

  static final int MAX_ORDERS = 1_000;

  /** More than a disk holds whole. The less watched are forgotten. */
  static final int MAX_WATCHED = 1_000;

  /** So that yesterday evening still counts, and last week hardly. */
  static final Duration HALF_LIFE = Duration.ofDays(2);

  /** It does one of the three, at that time on its proposer's clock. */
  record Change(
      @Nullable WarmOrder order,
      @Nullable String cancel,
      @Nullable Map<String, Long> watched,
      long nowMs) {}

  /** {@code seconds} fade with the {@link #HALF_LIFE}. */
  public record Watched(String show, double seconds) {}

  record Contents(List<WarmOrder> orders, List<Watched> watched, long fadedAtMs) {}

  private volatile Contents contents = new Contents(List.of(), List.of(), 0);

  /** It takes the place of an order of the same show for the same edges. */
  public static CompletableFuture<Outcome> order(Proposer log, WarmOrder order) {
    return log.propose(KIND, Json.write(new Change(order, null, null, order.givenMs())));
  }

  /** Ends every order of the show. */
  public static CompletableFuture<Outcome> cancel(Proposer log, String show) {
    return log.propose(KIND, Json.write(new Change(null, show, null, 0)));
  }

  /** Adds the seconds that one site's viewers have watched, by show. */
  public static CompletableFuture<Outcome> report(
      Proposer log, Map<Digest, Long> seconds, long nowMs) {
    Map<String, Long> most =
        seconds.entrySet().stream()
            .sorted(Map.Entry.<Digest, Long>comparingByValue().reversed())
            .limit(MAX_WATCHED)
            .collect(Collectors.toMap(it -> it.getKey().toString(), Map.Entry::getValue));
    return log.propose(KIND, Json.write(new Change(null, null, most, nowMs)));
  }

  /** The oldest first. */
  public List<WarmOrder> orders() {
    return contents.orders;
  }

  /** The most watched first. */
  public List<Watched> watched() {
    return contents.watched;
  }

  @Override
  public byte[] apply(long index, byte[] bytes) {
    Change change = Json.read(bytes, Change.class);
    Contents before = contents;
    contents =
        change.watched == null
            ? new Contents(ordersAfter(change), before.watched, before.fadedAtMs)
            : withWatched(change.watched, change.nowMs);
    return new byte[0];
  }

  private List<WarmOrder> ordersAfter(Change change) {
    List<WarmOrder> orders = new ArrayList<>(orders());
    WarmOrder order = change.order;
    if (order == null) {
      orders.removeIf(it -> it.show().equals(change.cancel));
      return List.copyOf(orders);
    }
    orders.removeIf(
        it ->
            it.isOver(change.nowMs)
                || (it.show().equals(order.show()) && it.edges().equals(order.edges())));
    if (orders.size() >= MAX_ORDERS) {
      throw new BadInputException("the cluster holds at most " + MAX_ORDERS + " orders to warm");
    }
    orders.add(order);
    return List.copyOf(orders);
  }

  /** All shows fade alike, so a wrong clock cannot change their order, and it is soon corrected. */
  private Contents withWatched(Map<String, Long> seconds, long nowMs) {
    double halfLives =
        Math.clamp((double) (nowMs - contents.fadedAtMs) / HALF_LIFE.toMillis(), -1, 1);
    Map<String, Double> sums = new TreeMap<>();
    watched().forEach(it -> sums.put(it.show, it.seconds * StrictMath.pow(0.5, halfLives)));
    seconds.forEach(
        (show, count) ->
            sums.merge(Digest.parse(show).toString(), (double) Math.max(0, count), Double::sum));
    return new Contents(
        orders(),
        sums.entrySet().stream()
            .map(it -> new Watched(it.getKey(), it.getValue()))
            .sorted(Comparator.comparingDouble(Watched::seconds).reversed())
            .limit(MAX_WATCHED)
            .toList(),
        nowMs);
  }

  @Override
  public void save(DataOutput out) throws IOException {
    byte[] bytes = Json.write(contents);
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  @Override
  public void load(DataInput in) throws IOException {
    byte[] bytes = new byte[in.readInt()];
    in.readFully(bytes);
    contents = Json.read(bytes, Contents.class);
  }
}
