package com.lumendome.transport.peers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.lumendome.config.Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class NamesTest {
  private static final Address NODE = new Address("node.test", 7100);

  private final AtomicInteger lookUps = new AtomicInteger();
  private final Names names = new Names(this::lookUp);
  private volatile CompletableFuture<List<String>> answer = new CompletableFuture<>();

  @Test
  void aNameIsFoundOnceItExistsFollowedWhenItMovesAndKeptWhileLookUpsFail() {
    answer.complete(List.of());
    assertThat(names.resolve(NODE)).failsWithin(Duration.ofSeconds(10));
    awaitAddress("127.0.0.2");
    awaitAddress("127.0.0.3");

    answer = CompletableFuture.completedFuture(List.of());
    int before = lookUps.get();
    while (lookUps.get() < before + 3) {
      assertThat(names.resolve(NODE)).isCompletedWithValue(at("127.0.0.3"));
    }
  }

  @Test
  void aHungLookUpHoldsOneThreadAndNoCaller() {
    for (int dial = 0; dial < 100; dial++) {
      assertThat(names.resolve(NODE).state()).isNotEqualTo(CompletableFuture.State.SUCCESS);
    }
    assertThat(names.resolve(Address.parse("[::1]:7100"))).isCompletedWithValue(at("::1"));
    assertThat(names.resolve(NODE)).failsWithin(Duration.ofSeconds(10));
    assertThat(lookUps).hasValue(1);
    answer.complete(List.of());
  }

  @Test
  void anAddressThatCannotBeReachedGivesWayToTheNext() {
    awaitAddress("::1", "127.0.0.1");
    // Overlapping dials report the same address.
    names.unreachable(NODE, at("::1"));
    names.unreachable(NODE, at("::1"));
    assertThat(names.resolve(NODE)).isCompletedWithValue(at("127.0.0.1"));
  }

  @Test
  void aDeadPortDoesNotMoveAnotherOfItsHost() {
    awaitAddress("127.0.0.1", "::1");
    Address dead = new Address(NODE.host(), NODE.port() + 1);
    names.unreachable(dead, names.resolve(dead).join());
    assertThat(names.resolve(NODE)).isCompletedWithValue(at("127.0.0.1"));
  }

  private void awaitAddress(String... addresses) {
    answer = CompletableFuture.completedFuture(List.of(addresses));
    await().ignoreExceptions().until(() -> names.resolve(NODE).join().equals(at(addresses[0])));
  }

  private InetAddress[] lookUp(String host) throws UnknownHostException {
    lookUps.incrementAndGet();
    List<String> found = answer.join();
    if (found.isEmpty()) {
      throw new UnknownHostException(host);
    }
    return found.stream().map(InetAddress::ofLiteral).toArray(InetAddress[]::new);
  }

  private static InetSocketAddress at(String literal) {
    return new InetSocketAddress(InetAddress.ofLiteral(literal), NODE.port());
  }
}
