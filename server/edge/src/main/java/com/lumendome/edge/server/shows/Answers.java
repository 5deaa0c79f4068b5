package com.lumendome.edge.server.shows;

import com.lumendome.edge.cache.Failures;
import com.lumendome.edge.cache.Refusal;
import com.lumendome.transport.http.HttpError;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;

/** Waits for the cache or the site on behalf of an HTTP handler. */
public final class Answers {
  private static final int WAIT_S = 10;

  private Answers() {}

  /** Throws status 404 for what does not exist, and 503 for what cannot be had now. */
  public static <T> T await(CompletableFuture<T> answer) {
    try {
      return answer.copy().orTimeout(WAIT_S, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      throw new HttpError(Refusal.isMissing(e) ? 404 : 503, Failures.describe(e));
    }
  }
}
