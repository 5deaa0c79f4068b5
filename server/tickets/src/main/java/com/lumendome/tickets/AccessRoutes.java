package com.lumendome.tickets;

import com.lumendome.control.ControlLog;
import com.lumendome.host.Json;
import com.lumendome.node.Node;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.KeyLedger;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Response;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** What an origin or a site tells the operator's {@link AccessClient}. */
public final class AccessRoutes {
  /** Earlier releases have other things under {@code /v1/access}, and lack these paths. */
  static final String SUMMARY_PATH = "/v1/access/summary";

  static final String CONFIRM_PATH = "/v1/access/confirm";

  /** A committed revocation, or the unpublishing of these shows. */
  public record Commit(long index, List<String> shows) {
    public Commit {
      Json.requirePresent(shows);
      shows = List.copyOf(shows);
    }
  }

  /** The node acts on the commit. {@code left} is what it, or the operator, has yet to do. */
  record Confirmation(int connectionsEnded, @Nullable String left) {}

  /**
   * It holds no viewers' digests and no secrets.
   *
   * @param originTime the slowest of the origins' clocks that the node has heard
   * @param signsWith the id of the ticket key that an origin signs with
   */
  record Summary(
      boolean informed,
      long index,
      Map<String, Long> lastExpiriesS,
      Set<String> usedSites,
      @Nullable Instant originTime,
      @Nullable String signsWith,
      @Nullable List<KeyLedger.UnknownSales> unknownSales) {}

  private final ControlLog log;
  private volatile ToIntFunction<Commit> connections = _ -> 0;
  private volatile Function<List<String>, Optional<String>> workLeft = _ -> Optional.empty();
  private volatile Supplier<@Nullable String> signsWith = () -> null;

  AccessRoutes(Node node, ControlLog log, BooleanSupplier informed, ClockExchange clocks) {
    this.log = log;
    node.routes()
        .get(SUMMARY_PATH, Access.OPERATOR, _ -> summary(informed, clocks))
        .post(
            CONFIRM_PATH,
            Access.ORIGIN_OR_OPERATOR,
            request -> confirm(request.json(Commit.class)));
  }

  /** The function ends the connections, and counts them, by which a misspelt name shows. */
  public void endConnectionsWith(ToIntFunction<Commit> ending) {
    connections = ending;
  }

  /**
   * Tells the operator what is left of the unpublishing of some shows. The function may wait a few
   * seconds, and throws {@link HttpError} if the work is failing.
   */
  void reportWorkLeftWith(Function<List<String>, Optional<String>> leftOf) {
    workLeft = leftOf;
  }

  /** Tells the operator which ticket key an origin signs with, so that it is not retired. */
  public void reportSigningKeyWith(Supplier<@Nullable String> keyId) {
    signsWith = keyId;
  }

  private Response summary(BooleanSupplier isInformed, ClockExchange clocks) {
    // In this order, lest it be informed of one generation and give an index of the next.
    long index = log.index();
    boolean informed = isInformed.getAsBoolean();
    AccessState state = log.part(AccessState.KIND);
    return Response.json(
        new Summary(
            informed,
            index,
            state.lastExpiriesS(),
            state.usedSites(),
            clocks.slowest().orElse(null),
            signsWith.get(),
            state.keys().unknownSales()));
  }

  private Response confirm(Commit commit) {
    try {
      log.await(commit.index).join();
    } catch (CompletionException e) {
      throw new HttpError(
          503,
          "the change has not reached it: "
              + Objects.requireNonNullElse(e.getCause(), e).getMessage());
    }
    int ended = connections.applyAsInt(commit);
    Optional<String> left =
        commit.shows.isEmpty() ? Optional.empty() : workLeft.apply(commit.shows);
    return Response.json(new Confirmation(ended, left.orElse(null)));
  }
}
