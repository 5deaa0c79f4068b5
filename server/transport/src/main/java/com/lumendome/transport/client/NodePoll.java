package com.lumendome.transport.client;

import com.lumendome.config.Member;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Puts one question to many nodes at once, so that the silent ones cost one timeout in all. */
public final class NodePoll {
  private static final int MAX_AT_ONCE = 256;

  /** Asks one node. */
  public interface Question<T> {
    T ask(String node) throws IOException, InterruptedException;
  }

  /**
   * A node's answer, or why there is none.
   *
   * @param refusesCredential the node runs, and does not take the caller's
   */
  public record Answer<T>(
      Member node, @Nullable T value, @Nullable String failure, boolean refusesCredential) {}

  private NodePoll() {}

  public static <T> List<Answer<T>> ask(List<Member> nodes, Question<T> question) {
    return nodes.stream()
        .gather(Gatherers.mapConcurrent(MAX_AT_ONCE, (Member node) -> answer(node, question)))
        .toList();
  }

  private static <T> Answer<T> answer(Member node, Question<T> question) {
    try {
      return new Answer<>(node, question.ask(node.id()), null, false);
    } catch (IOException | HttpError e) {
      return new Answer<>(
          node, null, e.getMessage(), e instanceof HttpError it && it.status() == 401);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return new Answer<>(node, null, "interrupted", false);
    }
  }

  /** The first answer that comes. With none, it throws every node's failure. */
  public static <T> T any(List<Member> nodes, Question<T> question) throws IOException {
    CompletableFuture<T> first = new CompletableFuture<>();
    CompletableFuture<List<Answer<Boolean>>> all =
        CompletableFuture.supplyAsync(
            () -> ask(nodes, id -> first.complete(question.ask(id))), Thread::startVirtualThread);
    CompletableFuture.anyOf(first, all).join();
    if (first.isDone()) {
      return first.join();
    }
    throw new IOException(
        all.join().stream().map(Answer::failure).collect(Collectors.joining("; ")));
  }

  /** The first node whose answer is true. It waits for a silent one only if there is none. */
  public static Optional<Member> first(List<Member> nodes, Question<Boolean> question) {
    CompletableFuture<Optional<String>> first = new CompletableFuture<>();
    CompletableFuture.runAsync(
            () -> ask(nodes, id -> question.ask(id) && first.complete(Optional.of(id))),
            Thread::startVirtualThread)
        .whenComplete((_, _) -> first.complete(Optional.empty()));
    return first.join().flatMap(id -> nodes.stream().filter(it -> it.id().equals(id)).findFirst());
  }
}
