package com.lumendome.transport.http;

import com.lumendome.host.Json;
import com.lumendome.media.BadInputException;
import com.lumendome.media.Excerpt;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

/** A request that has passed its route's access check. */
public record Request(
    Map<String, String> pathParts,
    Map<String, List<String>> query,
    HttpHeaders headers,
    byte[] body,
    Caller caller) {
  /** Who waits for the answer. Any thread may use it. */
  public interface Caller {
    Caller NOBODY = new Caller() {};

    default boolean hasHungUp() {
      return false;
    }

    /** Tells a site that its fetch is being worked on. It must come before the answer. */
    default void reassure() {}
  }

  private static final Pattern WHOLE_NUMBER = Pattern.compile("[0-9]{1,9}");

  public Request(
      Map<String, String> pathParts,
      Map<String, List<String>> query,
      HttpHeaders headers,
      byte[] body) {
    this(pathParts, query, headers, body, Caller.NOBODY);
  }

  /** The decoded text that stood for {@code {name}} in the route. */
  public String path(String name) {
    return Objects.requireNonNull(pathParts.get(name), name);
  }

  public int pathInt(String name) {
    if (!WHOLE_NUMBER.matcher(path(name)).matches()) {
      throw new BadInputException(name + " must be a whole number");
    }
    return Integer.parseInt(path(name));
  }

  public Optional<String> query(String name) {
    return query.getOrDefault(name, List.of()).stream().findFirst();
  }

  /** A misspelt filter must not pass for none. */
  public Request takingOnly(String... names) {
    for (String name : query.keySet()) {
      if (!List.of(names).contains(name)) {
        throw new BadInputException(
            "this takes %s, and no '%s'".formatted(String.join(", ", names), Excerpt.of(name)));
      }
    }
    return this;
  }

  public Optional<String> header(String name) {
    return Optional.ofNullable(headers.get(name));
  }

  /** Throws status 503, which nobody reads, if the caller has gone. */
  public void requireCaller() {
    if (caller.hasHungUp()) {
      throw new HttpError(503, "the caller has hung up");
    }
  }

  public <T> T json(Class<T> type) {
    return Json.readStrictly(body, type);
  }
}
