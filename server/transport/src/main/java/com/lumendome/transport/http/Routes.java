package com.lumendome.transport.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    boolean fits(String[] given) {
      boolean fits = given.length == parts.size();
      for (int i = given.length - 1; fits && i >= 0; i--) {
        fits = parts.get(i).startsWith("{") || parts.get(i).equals(given[i]);
      }
      return fits;
    }

    Match match(String[] given) {
      Map<String, String> named = new HashMap<>();
      for (int i = 0; i < given.length; i++) {
        String part = parts.get(i);
        if (part.startsWith("{")) {
          named.put(part.substring(1, part.length() - 1), given[i]);
        }
      }
      return new Match(access, handler, threads, named);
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

  /** For a handler that never blocks, and so runs on the socket's thread. */
  Routes postAtOnce(String path, Access access, Handler handler) {
    return add("POST", path, access, handler, Runnable::run);
  }

  public Routes options(String path, Access access, Handler handler) {
    return add("OPTIONS", path, access, handler);
  }

  public Routes delete(String path, Access access, Handler handler) {
    return add("DELETE", path, access, handler);
  }

  /** The first route added that fits. HEAD finds what GET would. */
  Match find(String method, String rawPath) {
    // Split before decoding, so that an encoded slash stays text. In a path, + is itself.
    String[] given = rawPath.split("/", -1);
    if (rawPath.contains("%")) {
      Arrays.setAll(given, i -> QueryStringDecoder.decodeComponent(given[i].replace("+", "%2B")));
    }
    HttpError refusal = null;
    for (Route route : routes) {
      if (route.fits(given)) {
        if (route.method().equals(method.equals("HEAD") ? "GET" : method)) {
          return route.match(given);
        }
        refusal =
            refusal != null ? refusal : new HttpError(405, "this path takes " + route.method());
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
