package com.lumendome.control.replica;

import com.lumendome.control.history.Ancestry;
import com.lumendome.control.wire.LogCall;
import com.lumendome.control.wire.LogHost;
import com.lumendome.control.wire.LogStanding;
import com.lumendome.transport.http.HttpError;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** What some nodes say of their copies of the log. Those that are silent are left out. */
record LogCensus(Map<String, LogStanding> answers) {
  /** A trace store of release 0.6.1 has no such route, and no copy. */
  private static final int NO_SUCH_PATH = 404;

  static CompletableFuture<LogCensus> take(LogHost host, List<String> nodes, int timeoutMs) {
    Map<String, LogStanding> answers = new TreeMap<>();
    CompletableFuture<?>[] asked = new CompletableFuture<?>[nodes.size()];
    for (int i = 0; i < asked.length; i++) {
      String node = nodes.get(i);
      asked[i] =
          host.ask(node, LogCall.STANDING, true, timeoutMs)
              .whenComplete(
                  (standing, failure) -> {
                    if (failure == null) {
                      answers.put(node, standing);
                    } else if (failure instanceof HttpError error
                        && error.status() == NO_SUCH_PATH) {
                      answers.put(node, LogStanding.EMPTY);
                    }
                  });
    }
    return CompletableFuture.allOf(asked).handle((_, _) -> new LogCensus(answers));
  }

  /** Those that know of committed changes which a log of this ancestry would drop. */
  LogCensus losersTo(Ancestry log) {
    return where(node -> node.applied() != null && !log.mayReplace(node.applied()));
  }

  LogCensus and(LogCensus other) {
    Map<String, LogStanding> both = new TreeMap<>(answers);
    both.putAll(other.answers);
    return new LogCensus(both);
  }

  LogCensus where(Predicate<LogStanding> test) {
    Map<String, LogStanding> some = new TreeMap<>(answers);
    some.values().removeIf(test.negate());
    return new LogCensus(some);
  }

  LogCensus with(LogStanding.Trait trait) {
    return where(node -> node.has(trait));
  }

  LogCensus among(List<String> nodes) {
    Map<String, LogStanding> some = new TreeMap<>(answers);
    some.keySet().retainAll(nodes);
    return new LogCensus(some);
  }

  /** The nodes that may hold a copy, and did not answer. */
  List<String> unheard(LogHost host) {
    return silentOf(host.everyNode()).stream()
        .filter(node -> !host.isBlank(node, answers))
        .toList();
  }

  int count() {
    return answers.size();
  }

  String names() {
    return String.join(", ", answers.keySet());
  }

  List<String> silentOf(List<String> nodes) {
    return nodes.stream().filter(node -> !answers.containsKey(node)).toList();
  }

  LogStanding of(String node) {
    return Objects.requireNonNull(answers.get(node), node);
  }

  /** The node whose log is the most up to date. There must be one. */
  String best() {
    return Collections.max(answers.keySet(), Comparator.comparing(node -> of(node).last()));
  }

  int highestTerm() {
    return answers.values().stream().mapToInt(LogStanding::term).max().orElse(0);
  }

  long clusters() {
    return answers.values().stream()
        .map(standing -> standing.last().cluster())
        .filter(cluster -> !cluster.isEmpty())
        .distinct()
        .count();
  }
}
