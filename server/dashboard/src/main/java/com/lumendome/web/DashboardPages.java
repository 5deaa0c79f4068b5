package com.lumendome.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.host.Json;
import com.lumendome.host.files.Gzip;
import com.lumendome.media.Excerpt;
import com.lumendome.transport.client.OperatorClient;
import com.lumendome.transport.http.HttpError;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Answers the dashboard's requests. Files come from the jar, hold no data, and are public. */
final class DashboardPages implements HttpHandler {
  private static final String VIEWER = PageFiles.VIEWER;

  /** No part is empty or starts with a dot, so no path leaves its folder. */
  private static final Pattern FILE = Pattern.compile("(?:/[\\w-][\\w.-]*+){1,8}");

  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml",
          "png", "image/png");

  private static final String POLICY =
      "default-src 'self'; frame-ancestors 'none'; base-uri 'none'";

  /** The browser viewer connects to sites, and its script holds those of its workers. */
  private static final String VIEWER_POLICY =
      POLICY
          + "; connect-src ws: wss: http: https:; worker-src 'self' blob:; media-src http: https:";

  /** A link whose {@code #} a mail program has escaped. */
  private static final Pattern MAILED = Pattern.compile("/viewer/?(?:index\\.html)?%23(ticket.*)");

  private static final Pattern TAKES_GZIP =
      Pattern.compile("\\bgzip(?!\\s*;\\s*q=0[.0]*+(?![0-9]))");

  private final PageFiles files = new PageFiles();
  private final Watcher watcher;

  DashboardPages(Watcher watcher) {
    this.watcher = watcher;
  }

  @Override
  public void handle(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getRawPath();
      Headers headers = exchange.getResponseHeaders();
      headers.set("content-security-policy", path.startsWith(VIEWER) ? VIEWER_POLICY : POLICY);
      headers.set("x-content-type-options", "nosniff");
      headers.set("cache-control", "no-store");
      Matcher mailed = MAILED.matcher(path);
      if (!List.of("GET", "HEAD").contains(exchange.getRequestMethod())) {
        headers.set("allow", "GET, HEAD");
        exchange.sendResponseHeaders(405, -1);
      } else if (path.startsWith("/api/") && !isAdmitted(exchange)) {
        headers.set("www-authenticate", "Bearer");
        refuse(exchange, 401, "the credential is missing or wrong");
      } else if (path.equals("/api/heat")) {
        sendHeat(exchange);
      } else if (path.equals("/api/fleet")) {
        sendFleet(exchange);
      } else if (VIEWER.equals(path + "/")) {
        redirect(exchange, path, "");
      } else if (mailed.matches()) {
        String fields = mailed.group(1).replaceAll("(?i)%3D", "=").replace("%26", "&");
        redirect(exchange, path, "#" + fields.replace("%25", "%"));
      } else {
        sendFile(exchange, path.endsWith("/") ? path + "index.html" : path);
      }
    }
  }

  /** To the viewer, by a relative address, since a proxy may serve it under a path of its own. */
  private static void redirect(HttpExchange exchange, String from, String fragment)
      throws IOException {
    String root = "../".repeat((int) from.chars().filter(it -> it == '/').count() - 1);
    exchange.getResponseHeaders().set("location", root + VIEWER.substring(1) + fragment);
    exchange.sendResponseHeaders(308, -1);
  }

  private boolean isAdmitted(HttpExchange exchange) {
    String given = exchange.getRequestHeaders().getFirst("authorization");
    return given != null && watcher.credential().admits(given.replaceFirst("(?i)^Bearer +", ""));
  }

  private static String parameter(HttpExchange exchange, String name) {
    return new QueryStringDecoder(exchange.getRequestURI())
        .parameters()
        .getOrDefault(name, List.of(""))
        .getFirst();
  }

  private void sendHeat(HttpExchange exchange) throws IOException {
    byte[] json;
    try {
      json =
          watcher.askOrigins(
              "/v1/shows/%s/heat?from_s=%s"
                  .formatted(
                      OperatorClient.escape(parameter(exchange, "show")),
                      OperatorClient.escape(parameter(exchange, "from_s"))));
    } catch (IOException | HttpError e) {
      refuse(exchange, 502, String.valueOf(e.getMessage()));
      return;
    }
    send(exchange, 200, "application/json", choosesGzip(exchange) ? Gzip.pack(json) : json);
  }

  private void sendFleet(HttpExchange exchange) throws IOException {
    Optional<FleetView> view = watcher.fleet().view(parameter(exchange, "site"));
    if (view.isEmpty()) {
      refuse(exchange, 404, "the cluster has no site or edge with that id");
      return;
    }
    byte[] json = Json.write(view.get());
    send(exchange, 200, "application/json", choosesGzip(exchange) ? Gzip.pack(json) : json);
  }

  private void sendFile(HttpExchange exchange, String path) throws IOException {
    String type = TYPES.get(path.substring(path.lastIndexOf('.') + 1));
    PageFiles.PageFile file =
        type != null && FILE.matcher(path).matches() ? files.find(path).orElse(null) : null;
    if (type == null || file == null) {
      refuse(exchange, 404, "no such page");
      return;
    }
    Headers asked = exchange.getRequestHeaders();
    Headers headers = exchange.getResponseHeaders();
    String tag = "W/\"" + file.version() + "\"";
    boolean lasting = file.version().equals(exchange.getRequestURI().getRawQuery());
    headers.set("cache-control", lasting ? "max-age=31536000, immutable" : "no-cache");
    headers.set("etag", tag);
    headers.set("vary", "accept-encoding");
    if (tag.equals(asked.getFirst("if-none-match"))) {
      exchange.sendResponseHeaders(304, -1);
    } else {
      send(exchange, 200, type, choosesGzip(exchange) ? file.gzipped() : file.plain());
    }
  }

  /** If so, the answer's headers now say it. */
  private static boolean choosesGzip(HttpExchange exchange) {
    boolean taken =
        TAKES_GZIP
            .matcher(String.valueOf(exchange.getRequestHeaders().getFirst("accept-encoding")))
            .find();
    if (taken) {
      exchange.getResponseHeaders().set("content-encoding", "gzip");
    }
    return taken;
  }

  private static void refuse(HttpExchange exchange, int status, String cause) throws IOException {
    send(
        exchange,
        status,
        "text/plain; charset=utf-8",
        (Excerpt.oneLine(cause) + "\n").getBytes(UTF_8));
  }

  private static void send(HttpExchange exchange, int status, String type, byte[] body)
      throws IOException {
    exchange.getResponseHeaders().set("content-type", type);
    if (exchange.getRequestMethod().equals("HEAD")) {
      exchange.sendResponseHeaders(status, -1);
    } else {
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
