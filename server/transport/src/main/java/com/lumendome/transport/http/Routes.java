package com.lumendome.transport.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;

/** Which handler answers which path, and for whom. In a path, {@code {name}} matches one part. */
public final class Routes {
  /**
   * Runs on a thread of its own, as a rule a virtual one, and may block. A {@code
   * BadInputException} becomes status 400, and an {@link HttpError} its own status.
   */
  public interface Handler {
    Response handle(Request request) throws Exception;
  }

  record Match(Access access, Handler handler, Executor threads, Map<String, String> pathParts) {}

  private record Route(
      String method, List<String> parts, Access access, Handler handler, Executor threads) {
    Optional<Match> match(List<String> given) {
      if (given.size() != parts.size()) {
        return Optional.empty();
      }
      Map<String, String> named = new HashMap<>();
      for (int i = 0; i < parts.size(); i++) {
        String part = parts.get(i);
        if (part.startsWith("{")) {
          named.put(part.substring(1, part.length() - 1), given.get(i));
        } else if (!part.equals(given.get(i))) {
          return Optional.empty();
        }
      }
      return Optional.of(new Match(access, handler, threads, named));
    }
  }

  private final List<Route> routes = new CopyOnWriteArrayList<>();

  public Routes get(String path, Access access, Handler handler) {
    return add("GET", path, access, handler);
  }

  /** For a handler that may hang in the kernel, which would take a virtual thread's carrier. */
  public Routes get(String path, Access access, Executor threads, Handler handler) {
    return add("GET", path, access, handler, threads);
  }

  public Routes post(String path, Access access, Handler handler) {
    return add("POST", path, access, handler);
  }

  public Routes delete(String path, Access access, Handler handler) {
    return add("DELETE", path, access, handler);
  }

  /** The first route added that fits. HEAD finds what GET would. */
  Match find(String method, String rawPath) {
    // Split before decoding, so that an encoded slash stays text. In a path, + is itself.
    List<String> given =
        Arrays.stream(rawPath.split("/", -1))
            .map(part -> QueryStringDecoder.decodeComponent(part.replace("+", "%2B")))
            .toList();
    HttpError refusal = null;
    for (Route route : routes) {
      Optional<Match> match = route.match(given);
      if (match.isPresent()) {
        if (route.method().equals(method.equals("HEAD") ? "GET" : method)) {
          return match.get();
        }
        refusal = new HttpError(405, "this path takes " + route.method());
      }
    }
    throw refusal != null ? refusal : new HttpError(404, "no such path");
  }

  private Routes add(String method, String path, Access access, Handler handler) {
    return add(method, path, access, handler, Thread::startVirtualThread);
  }

  private Routes add(String method, String path, Access access, Handler handler, Executor threads) {
    routes.add(new Route(method, List.of(path.split("/", -1)), access, handler, threads));
    return this;
  }
}
