package com.lumendome.transport.http;

import com.lumendome.media.BadInputException;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A request that has been given to its route, or refused, and has yet to be answered. */
record RouteCall(Callable<Response> response, Executor threads) {
  private static final Logger LOG = LoggerFactory.getLogger(RouteCall.class);

  /** What a writer returns that has blocked until it was done. */
  static final CompletableFuture<?> WRITTEN = CompletableFuture.completedFuture(null);

  interface Writing {
    void run() throws IOException;
  }

  RouteCall(Response ready) {
    this(() -> ready, Thread::startVirtualThread);
  }

  /** {@code authorize} throws the refusal of a caller who lacks the route's access. */
  static RouteCall of(
      Routes routes, FullHttpRequest request, Request.Caller caller, Consumer<Access> authorize) {
    try {
      QueryStringDecoder uri = new QueryStringDecoder(request.uri());
      Routes.Match route = routes.find(request.method().name(), uri.rawPath());
      authorize.accept(route.access());
      byte[] body = ByteBufUtil.getBytes(request.content());
      Request admitted =
          new Request(route.pathParts(), uri.parameters(), request.headers(), body, caller);
      return new RouteCall(() -> route.handler().handle(admitted), route.threads());
    } catch (IllegalArgumentException e) {
      return new RouteCall(Response.text(400, "the request's path is badly encoded"));
    } catch (HttpError e) {
      return new RouteCall(refusal(e));
    }
  }

  /** Returns at once. {@code writer} is called on the route's threads, and may block. */
  CompletableFuture<?> start(Function<Response, CompletableFuture<?>> writer) {
    return CompletableFuture.completedFuture(response)
        .thenComposeAsync(work -> answer(work, writer), threads);
  }

  /** Releases the body, and returns whether all of it was written. */
  static boolean tryToWrite(Response response, Writing writing) {
    try (Closeable _ = response.body()::release) {
      writing.run();
      return true;
    } catch (IOException e) {
      LOG.debug("an answer was cut short", e);
    } catch (RuntimeException | OutOfMemoryError e) {
      LOG.error("an answer was cut short", e);
    }
    return false;
  }

  private CompletableFuture<?> answer(
      Callable<Response> work, Function<Response, CompletableFuture<?>> writer) {
    Response answer = run(work);
    if (answer.body() instanceof Response.Later(CompletableFuture<Callable<Response>> next)) {
      return next.thenComposeAsync(
          rest -> answer(rest, writer), next.isDone() ? Runnable::run : threads);
    }
    return writer.apply(answer);
  }

  private static Response run(Callable<Response> work) {
    try {
      return work.call();
    } catch (HttpError e) {
      return refusal(e);
    } catch (BadInputException e) {
      return Response.text(400, String.valueOf(e.getMessage()));
    } catch (Exception e) {
      LOG.error("a request failed", e);
      return Response.text(500, "the request failed; see the node's log");
    }
  }

  static Response refusal(HttpError error) {
    Response response = Response.text(error.status(), String.valueOf(error.getMessage()));
    return error.status() == 401
        ? response.withHeader("www-authenticate", "Basic realm=\"Lumen Dome operator\"")
        : response;
  }
}
