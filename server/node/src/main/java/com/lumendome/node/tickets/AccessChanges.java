package com.lumendome.node.tickets;

import com.lumendome.media.BadInputException;
import com.lumendome.node.http.HttpError;
import com.lumendome.node.http.Response;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Takes the operator's revocations and unpublishings, and says how far each has got. */
final class AccessChanges {
  private static final int WAIT_S = 3;

  /**
   * A node's answer to the operator's change.
   *
   * @param held what it now holds for those viewers and shows, which may be later
   * @param left what is left to do, by the node or by the operator
   * @param wallMs its clock as it answers. Earlier versions do not say
   */
  record Confirmation(
      AccessRules held, int connectionsEnded, @Nullable String left, @Nullable Long wallMs) {}

  private final SharedAccess access;
  private volatile ToIntFunction<AccessRules> connections = _ -> 0;
  private volatile Function<AccessRules, Optional<String>> workLeft = _ -> Optional.empty();

  AccessChanges(SharedAccess access) {
    this.access = access;
  }

  void countConnectionsWith(ToIntFunction<AccessRules> endedBy) {
    connections = endedBy;
  }

  void reportWorkLeftWith(Function<AccessRules, Optional<String>> leftOf) {
    workLeft = leftOf;
  }

  Response take(AccessRules change) {
    if (!change.keys().keySet().stream().allMatch(SharedNumber::isFromOperator)) {
      throw new BadInputException("only origins record the use of keys");
    }
    Map<String, Long> revoked = access.rules().viewers();
    long added =
        change.viewers().keySet().stream().filter(key -> !revoked.containsKey(key)).count();
    if (added > 0 && revoked.size() + added > AccessRules.MAX_REVOCATIONS) {
      throw new HttpError(507, "it holds at most " + AccessRules.MAX_REVOCATIONS + " revocations");
    }
    int ended = connections.applyAsInt(change);
    access.adopt(change);
    List<? extends CompletableFuture<?>> work = access.carryOut();
    // A full disk may have room for the rules only once the show has gone, so they are saved twice.
    access.save();
    Optional<String> left = change.shows().isEmpty() ? Optional.empty() : workLeft.apply(change);
    await(access.save(), "it is in force, but not on this node's disk");
    if (!change.shows().isEmpty()) {
      work.forEach(each -> await(each, "it is in force, but the show is still stored"));
    }
    return Response.json(
        new Confirmation(access.rules().partOf(change), ended, left.orElse(null), access.wallMs()));
  }

  private static void await(CompletableFuture<?> work, String otherwise) {
    try {
      work.copy().orTimeout(WAIT_S, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      throw new HttpError(500, otherwise + ": " + e.getCause());
    }
  }
}
