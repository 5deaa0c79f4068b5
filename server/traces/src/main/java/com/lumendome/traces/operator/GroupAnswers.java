package com.lumendome.traces.operator;

import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * What a group's stores said to one request. All three are asked at once, so a silent one costs
 * nothing while the other two answer.
 *
 * @param failures an {@link IOException} or an {@link HttpError} for each store that has failed
 */
record GroupAnswers(List<byte[]> bodies, List<Exception> failures) {
  static final int ENOUGH = 2;

  interface Call {
    byte[] to(String store) throws IOException;
  }

  /** Returns once all have answered or failed, or {@code forThird} after two have answered. */
  static GroupAnswers ask(List<String> stores, Call call, Duration forThird)
      throws InterruptedIOException {
    CompletionService<byte[]> calls = new ExecutorCompletionService<>(Thread::startVirtualThread);
    stores.forEach(store -> calls.submit(() -> call.to(store)));
    GroupAnswers answers = new GroupAnswers(new ArrayList<>(), new ArrayList<>());
    try {
      for (int i = 0; i < stores.size(); i++) {
        Future<byte[]> done =
            answers.enough()
                ? calls.poll(forThird.toMillis(), TimeUnit.MILLISECONDS)
                : calls.take();
        if (done != null) {
          answers.take(done);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the command was interrupted");
    }
    return answers;
  }

  boolean enough() {
    return bodies.size() >= ENOUGH;
  }

  /** Why there are not enough answers; empty if there are. */
  List<String> gaps() {
    return enough()
        ? List.of()
        : failures.stream().map(e -> String.valueOf(e.getMessage())).toList();
  }

  private void take(Future<byte[]> done) {
    if (done.state() == Future.State.SUCCESS) {
      bodies.add(done.resultNow());
    } else {
      switch (done.exceptionNow()) {
        case IOException e -> failures.add(e);
        case HttpError e -> failures.add(e);
        case Throwable bug -> throw new IllegalStateException(bug);
      }
    }
  }
}
