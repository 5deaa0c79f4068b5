package com.lumendome.web;

import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.node.NodeStatus;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * Asks one node for its status, one request at a time, so that a stuck node delays no other.
 * Silence is counted in polls, not in time, so a dashboard that was itself held up blames nobody.
 */
final class Probe {
  /** Two polls may be lost or late before a node counts as silent. */
  private static final int MOST_MISSED = 2;

  /** A node and the dashboard each take up a new credential within a few seconds. */
  private static final int MOST_REFUSED = 10;

  private static final String STATUS = NodeStatus.PATH + "?with=audience";
  private static final int MAX_STATUS_BYTES = 4 << 20;

  private final AtomicBoolean asking = new AtomicBoolean();
  private @Nullable Reading last;
  private @Nullable String failure;
  private int missed;
  private int refusals;
  private boolean gone;

  /** {@code siblings} are the other machines of an edge's site. */
  void ask(Member node, List<String> siblings, OperatorClient client) {
    if (asking.compareAndSet(false, true)) {
      Thread.startVirtualThread(() -> fetch(node, siblings, client));
    }
  }

  /** Whether it is late with an answer, and does not count as silent yet. */
  synchronized boolean isLate() {
    return last != null && missed > 1 && missed <= MOST_MISSED;
  }

  /** Ends a poll. */
  synchronized Reading poll() {
    Reading reading = latest();
    Reading aged =
        last == null || reading.health() == Health.SILENT
            ? reading
            : reading.aged(missed * SiteHistory.PERIOD_MS);
    missed = Math.min(missed, MOST_MISSED) + 1;
    return aged;
  }

  /**
   * Ends a round in which it was not asked. An answer that came late must not count for the next.
   */
  synchronized Reading rest() {
    missed = Math.max(missed, 1);
    return latest();
  }

  synchronized Reading latest() {
    if (last == null) {
      return failure == null
          ? Reading.PENDING
          : gone ? Reading.gone(failure) : Reading.silent(failure);
    }
    return missed <= MOST_MISSED
        ? last
        : Reading.silent(Objects.requireNonNullElse(failure, "no answer"));
  }

  synchronized void answered(Reading reading) {
    last = reading;
    failure = null;
    missed = 0;
    refusals = 0;
  }

  /** It is there, and its last reading stands while the two may only be changing credentials. */
  synchronized void refused(String cause) {
    refusals = Math.min(refusals, MOST_REFUSED) + 1;
    if (last == null || refusals > MOST_REFUSED || missed > MOST_MISSED) {
      last = new Reading(Health.LOCKED, cause, null, null, 0);
    }
    failure = null;
    missed = 0;
  }

  /** {@code gone} says that nothing listens there, so that no late answer can come. */
  synchronized void failed(String cause, boolean gone) {
    failure = cause;
    this.gone = gone;
    if (gone) {
      last = null;
    }
  }

  private void fetch(Member node, List<String> siblings, OperatorClient client) {
    try (InputStream body = client.open(node.id(), "GET", STATUS, new byte[0])) {
      JsonNode status = Json.read(body.readNBytes(MAX_STATUS_BYTES), JsonNode.class);
      Reading reading = read(node, siblings, status).warning(warnings(status));
      answered(reading.with(ViewingIds.of(status.path("audience"), reading.viewers())));
    } catch (HttpError e) {
      if (e.status() == 401 || e.status() == 403) {
        refused(String.valueOf(e.getMessage()));
      } else {
        failed(String.valueOf(e.getMessage()), false);
      }
    } catch (IOException | BadInputException e) {
      failed(String.valueOf(e.getMessage()), e.getCause() instanceof ConnectException);
    } catch (JacksonException e) {
      failed("its status cannot be used: " + e.getOriginalMessage(), false);
    } finally {
      asking.set(false);
    }
  }

  private static List<String> warnings(JsonNode status) {
    Stream<String> edit =
        status
            .path("ignored_edit")
            .stringValueOpt()
            .map(why -> "it ignores an edit: " + why)
            .stream();
    return Stream.concat(edit, status.path("warnings").valueStream().map(JsonNode::asString))
        .toList();
  }

  private static Reading read(Member node, List<String> siblings, JsonNode status) {
    Figures figures =
        node.role() == Role.EDGE ? Figures.of(status.required("detail"), siblings) : null;
    Reading.Life life =
        new Reading.Life(status.path("pid").asLong(0), status.path("uptime_s").asLong(0));
    if (figures != null && figures.draining()) {
      return new Reading(Health.DRAINING, null, figures, life, 0);
    }
    JsonNode problem = status.path("problem");
    return problem.isString()
        ? new Reading(Health.UNREADY, problem.stringValue(), figures, life, 0)
        : new Reading(Health.UP, null, figures, life, 0);
  }
}
