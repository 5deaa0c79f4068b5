package com.lumendome.origin.sales;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.awaitility.Awaitility.await;

import com.lumendome.transport.http.Response;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AnswerTurnsTest {
  private final AnswerTurns turns = new AnswerTurns();

  private Response sell(int tickets, int length) {
    return turns.inTurn(tickets, () -> length, () -> Response.text("sold"));
  }

  @ParameterizedTest
  @CsvSource({"500, 9", "2400, 3", "4096, 2"})
  void fullOrdersWaitUnsignedByTheLengthOfTheirTicketsAndSmallOnesPass(int length, int atOnce)
      throws IOException, InterruptedException {
    BlockingQueue<Response> unread = new LinkedBlockingQueue<>();
    Runnable buy = () -> unread.add(sell(TicketOffice.MAX_BATCH, length));
    List<Thread> buyers = Stream.generate(() -> Thread.startVirtualThread(buy)).limit(40).toList();
    await()
        .until(
            () ->
                buyers.stream()
                        .allMatch(it -> !it.isAlive() || it.getState() == Thread.State.WAITING)
                    && unread.size() >= atOnce);

    assertThat(unread).hasSize(atOnce);
    assertThat(sell(200, length).status()).isEqualTo(200);
    for (int left = buyers.size(); left > 0; left--) {
      unread.take().body().release();
    }
  }

  @Test
  void anOrderThatFailsGivesItsTurnBack() {
    for (int i = 0; i < 10; i++) {
      assertThatIllegalStateException()
          .isThrownBy(
              () ->
                  turns.inTurn(
                      TicketOffice.MAX_BATCH,
                      () -> 4_096,
                      () -> {
                        throw new IllegalStateException();
                      }));
    }
  }
}
