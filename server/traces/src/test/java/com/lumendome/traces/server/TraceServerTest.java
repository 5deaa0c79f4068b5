package com.lumendome.traces.server;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.config.Address;
import com.lumendome.config.Member;
import com.lumendome.config.Role;
import com.lumendome.media.BadInputException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TraceServerTest {
  @Test
  void twoStoresOfAGroupMayShareAHostOnlyOnLoopback() {
    assertThatNoException().isThrownBy(() -> check("127.0.0.1", "127.0.0.1", "127.0.0.1"));
    assertThatNoException().isThrownBy(() -> check("a.example", "b.example", "c.example"));
    assertThatThrownBy(() -> check("a.example", "b.example", "a.example"))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("t0 and t2", "a.example");
  }

  @Test
  void aHostIsTheSameHoweverItIsSpelled() {
    assertThatThrownBy(() -> check("a.example", "A.Example", "c.example"))
        .hasMessageContaining("t0 and t1");
    assertThatThrownBy(() -> check("fd00::a", "fd00::b", "FD00:0::A"))
        .hasMessageContaining("t0 and t2");
  }

  private static void check(String... hosts) {
    TraceServer.checkApart(
        IntStream.range(0, hosts.length)
            .mapToObj(i -> new Member("t" + i, Role.TRACES, new Address(hosts[i], 7_000 + i)))
            .toList());
  }
}
