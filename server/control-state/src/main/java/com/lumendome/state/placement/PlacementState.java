package com.lumendome.state.placement;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.lumendome.control.ControlPart;
import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.Proposer;
import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Digest;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.placement.upgrade.LabelledOrder;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
      new PartKind<>("placement", PlacementState::new);

  static final int MAX_ORDERS = 1_000;

  /** More than a disk holds whole. The less watched are forgotten. */
  static final int MAX_WATCHED = 1_000;

  /** So that yesterday evening still counts, and last week hardly. */
  static final Duration HALF_LIFE = Duration.ofDays(2);

  /**
   * It does one of the four, at that time on its proposer's clock.
   *
   * @param order in format 1
   * @param onlyAt with {@code cancel}, ends only the orders that are for this edge alone
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Change(
      @Nullable WarmOrder warm,
      @Nullable LabelledOrder order,
      @Nullable String cancel,
      @Nullable String onlyAt,
      @Nullable Map<String, Long> watched,
      long nowMs) {}

  /** {@code seconds} fade with the {@link #HALF_LIFE}. */
  public record Watched(String show, double seconds) {}

  /** Format 1 has only {@code orders}, and format 2 only {@code standing}. */
  record Contents(
      List<LabelledOrder> orders,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<StandingOrder> standing,
      List<Watched> watched,
      long fadedAtMs) {
    Contents {
      standing = Objects.requireNonNullElse(standing, List.of());
    }
  }

  private final ControlView state;
  private volatile Contents contents = new Contents(List.of(), List.of(), List.of(), 0);

  public PlacementState(ControlView state) {
    this.state = state;
  }

  /** See {@link #with}. */
  public static CompletableFuture<Outcome> order(Proposer log, WarmOrder order) {
    return log.propose(
        KIND, Json.write(new Change(order, null, null, null, null, order.givenMs())));
  }

  /** Takes the show out of every order, or out of those that are for one edge alone. */
  public static CompletableFuture<Outcome> cancel(
      Proposer log, String show, @Nullable String onlyAt) {
    return log.propose(KIND, Json.write(new Change(null, null, show, onlyAt, null, 0)));
  }

  /** Adds the seconds that one site's viewers have watched, by show. */
  public static CompletableFuture<Outcome> report(
      Proposer log, Map<Digest, Long> seconds, long nowMs) {
    Map<String, Long> most =
        seconds.entrySet().stream()
            .sorted(Map.Entry.<Digest, Long>comparingByValue().reversed())
            .limit(MAX_WATCHED)
            .collect(Collectors.toMap(it -> it.getKey().toString(), Map.Entry::getValue));
    return log.propose(KIND, Json.write(new Change(null, null, null, null, most, nowMs)));
  }

  /** The oldest first. */
  public List<StandingOrder> orders() {
    Contents now = contents;
    return now.orders.isEmpty()
        ? now.standing
        : LabelledOrder.typed(now.orders).map(it -> taken(0, it)).toList();
  }

  /**
   * The orders as they would be after one more. One that is given again keeps its place and its
   * room, and holds for longer, unless it is to replace.
   */
  public List<StandingOrder> with(long index, WarmOrder order) {
    List<StandingOrder> orders = new ArrayList<>(orders());
    orders.removeIf(
        it ->
            it.order().untilMs() < order.givenMs()
                || (order.replace() && order.repeats(it.order())));
    for (int i = 0; i < orders.size(); i++) {
      WarmOrder earlier = orders.get(i).order();
      if (order.repeats(earlier) && orders.get(i).serials().equals(serialsOf(order))) {
        orders.set(i, taken(index, order.wantedBy(earlier.byMs())));
        return List.copyOf(orders);
      }
    }
    orders.add(taken(index, order));
    return List.copyOf(orders);
  }

  /** The most watched first. */
  public List<Watched> watched() {
    return contents.watched;
  }

  @Override
  public byte[] apply(long index, byte[] bytes) {
    Change change = Json.read(bytes, Change.class);
    Contents before = contents;
    if (change.watched != null) {
      contents = withWatched(change.watched, change.nowMs);
    } else if (change.warm != null) {
      state.require(Format.OF_0_7, "warming");
      contents =
          new Contents(
              List.of(), withinLimit(with(index, change.warm)), before.watched, before.fadedAtMs);
    } else if (change.order != null) {
      if (state.has(Format.OF_0_7)) {
        throw new BadInputException("give this order again, with the new release's 'lumen warm'");
      }
      contents =
          new Contents(
              withinLimit(change.order.addTo(before.orders, change.nowMs)),
              List.of(),
              before.watched,
              before.fadedAtMs);
    } else {
      contents = without(String.valueOf(change.cancel), change.onlyAt);
    }
    return new byte[0];
  }

  /** The orders get a new index, so sites check their shows once more. */
  @Override
  public void convert(Format to, long index) {
    if (to != Format.OF_0_7) {
      return;
    }
    Contents before = contents;
    contents =
        new Contents(
            List.of(),
            LabelledOrder.typed(before.orders).map(it -> taken(index, it)).toList(),
            before.watched,
            before.fadedAtMs);
  }

  private Contents without(String show, @Nullable String onlyAt) {
    Contents before = contents;
    return new Contents(
        before.orders.stream().filter(it -> !it.show().equals(show)).toList(),
        before.standing.stream()
            .map(
                it ->
                    onlyAt == null || it.order().edges().equals(List.of(onlyAt))
                        ? it.without(show)
                        : it)
            .filter(it -> !it.order().shows().isEmpty())
            .toList(),
        before.watched,
        before.fadedAtMs);
  }

  private StandingOrder taken(long index, WarmOrder order) {
    return new StandingOrder(index, order, serialsOf(order));
  }

  private Map<String, Long> serialsOf(WarmOrder order) {
    ShowCatalogue catalogue = state.part(ShowCatalogue.KIND);
    return order.shows().stream()
        .collect(Collectors.toMap(show -> show, show -> catalogue.listing(show).serial()));
  }

  private static <T> List<T> withinLimit(List<T> orders) {
    if (orders.size() > MAX_ORDERS) {
      throw new BadInputException("the cluster holds at most " + MAX_ORDERS + " orders to warm");
    }
    return orders;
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
        contents.orders,
        contents.standing,
        sums.entrySet().stream()
            .map(it -> new Watched(it.getKey(), it.getValue()))
            .sorted(Comparator.comparingDouble(Watched::seconds).reversed())
            .limit(MAX_WATCHED)
            .toList(),
        nowMs);
  }

  @Override
  public void save(DataOutput out) throws IOException {
    Json.save(contents, out);
  }

  @Override
  public void load(DataInput in) throws IOException {
    contents = Json.load(in, Contents.class);
  }
}
