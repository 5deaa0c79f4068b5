package com.lumendome.transport.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.config.Address;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class NodePollTest {
  private final Member silent = new Member("silent", Role.REGISTRAR, Address.loopback(1));
  private final Member well = new Member("well", Role.REGISTRAR, Address.loopback(2));

  @Test
  @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void theFirstAnswerDoesNotWaitForASilentNode() {
    CompletableFuture<Boolean> late = new CompletableFuture<>();
    assertThat(NodePoll.first(List.of(silent, well), id -> id.equals("well") || late.join()))
        .contains(well);
    late.complete(true);
  }

  @Test
  void thereIsNoneIfAllFailOrSayNo() {
    NodePoll.Question<Boolean> question =
        id -> {
          if (id.equals("silent")) {
            throw new IOException("no answer");
          }
          return false;
        };
    assertThat(NodePoll.first(List.of(silent, well), question)).isEmpty();
  }
}
