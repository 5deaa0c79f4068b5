package com.lumendome.traces.operator;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GroupAnswersTest {
  private static final List<String> STORES = List.of("a", "b", "c");

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  @Timeout(60)
  void aSilentStoreIsNotWaitedFor(String silent) throws IOException {
    CompletableFuture<byte[]> never = new CompletableFuture<>();

    GroupAnswers answers =
        GroupAnswers.ask(
            STORES, store -> store.equals(silent) ? never.join() : new byte[1], Duration.ZERO);

    assertThat(answers.bodies()).hasSize(2);
    assertThat(answers.gaps()).isEmpty();
    never.complete(new byte[0]);
  }

  @Test
  void oneAnswerIsNotEnoughAndBothFailuresAreNamed() throws IOException {
    GroupAnswers answers =
        GroupAnswers.ask(
            STORES,
            store ->
                switch (store) {
                  case "a" -> throw new IOException("a is down");
                  case "b" -> throw new HttpError(404, "b is old");
                  default -> new byte[1];
                },
            Duration.ZERO);

    assertThat(answers.gaps()).containsExactlyInAnyOrder("a is down", "b is old");
  }
}
