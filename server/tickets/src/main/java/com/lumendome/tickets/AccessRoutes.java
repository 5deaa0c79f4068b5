package com.lumendome.tickets;

import com.lumendome.control.ControlLog;
import com.lumendome.control.history.Ancestry;
import com.lumendome.control.history.Generation;
import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.node.Node;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.KeyLedger;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Request;
import com.lumendome.transport.http.Response;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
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

  /**
   * The node acts on the commit.
   *
   * @param left what it, or the operator, has yet to do
   * @param alsoEnded the connections that each further revocation has ended. A node of release
   *     0.7.0 tells none
   */
  record Confirmation(
      int connectionsEnded, @Nullable String left, @Nullable List<Integer> alsoEnded) {}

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
      @Nullable List<KeyLedger.UnknownSales> unknownSales,
      @Nullable Generation generation) {}

  private final ControlLog log;
  private volatile Function<List<Commit>, List<Integer>> connections =
      commits -> Collections.nCopies(commits.size(), 0);
  private volatile Function<List<String>, Optional<String>> workLeft = _ -> Optional.empty();
  private volatile Supplier<@Nullable String> signsWith = () -> null;

  AccessRoutes(Node node, ControlLog log, BooleanSupplier informed, ClockExchange clocks) {
    this.log = log;
    node.routes()
        .get(SUMMARY_PATH, Access.OPERATOR, _ -> summary(informed, clocks))
        .post(CONFIRM_PATH, Access.ORIGIN_OR_OPERATOR, this::confirm);
  }

  /**
   * Release 0.7.0 refuses a body with more than the {@link Commit}, so the rest is in the query.
   *
   * @param upTo an entry that is no earlier than the commit
   * @param also the indexes of further revocations up to there
   */
  static String confirmPath(Ancestry.EntryName upTo, List<Long> also) {
    return CONFIRM_PATH
        + Stream.concat(Stream.of(upTo.epoch(), upTo.index()), also.stream())
            .map(String::valueOf)
            .collect(Collectors.joining(",", "?entries=", ""));
  }

  /**
   * The function ends the connections, and counts each commit's, by which a misspelt name shows.
   */
  public void endConnectionsWith(Function<List<Commit>, List<Integer>> ending) {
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
            state.keys().unknownSales(),
            log.ancestry().generationOf(index)));
  }

  private Response confirm(Request request) {
    Commit commit = request.json(Commit.class);
    List<Long> numbers =
        request
            .query("entries")
            .map(AccessRoutes::numbersOf)
            .orElse(List.of(Ancestry.NO_EPOCH, commit.index));
    reach(new Ancestry.EntryName(numbers.get(0), numbers.get(1)));
    List<Integer> ended =
        connections.apply(
            Stream.concat(
                    Stream.of(commit),
                    numbers.stream().skip(2).map(it -> new Commit(it, List.of())))
                .toList());
    Optional<String> left =
        commit.shows.isEmpty() ? Optional.empty() : workLeft.apply(commit.shows);
    return Response.json(
        new Confirmation(ended.getFirst(), left.orElse(null), ended.subList(1, ended.size())));
  }

  private static List<Long> numbersOf(String text) {
    try {
      List<Long> numbers = Stream.of(text.split(",", -1)).map(Long::valueOf).toList();
      if (numbers.size() >= 2) {
        return numbers;
      }
    } catch (NumberFormatException e) {
      // The same words as for too few.
    }
    throw new BadInputException("entries are an epoch and one or more indexes");
  }

  /** A copy that a restore has left behind may have come as far by another way. */
  private void reach(Ancestry.EntryName entry) {
    try {
      log.await(entry.index()).join();
    } catch (CompletionException e) {
      throw new HttpError(
          503,
          "the change has not reached it: "
              + Objects.requireNonNullElse(e.getCause(), e).getMessage());
    }
    if (log.ancestry().sharedUpTo(entry) < entry.index()) {
      throw new HttpError(
          503, "the change has not reached it: its copy has parted from the control log");
    }
  }
}
