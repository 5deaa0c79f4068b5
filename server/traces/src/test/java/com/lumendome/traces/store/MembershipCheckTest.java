package com.lumendome.traces.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipCheckTest {
  @Test
  void uploadsStopWaitingForAGroupOnceAllOfItHasLeftTheFile() {
    MembershipCheck check = new MembershipCheck(List.of(List.of("d", "e", "f")), (_, _) -> {}, 1);
    List<Long> saved = new ArrayList<>();

    check.heedOnly("d"::equals);
    check.hold(saved::add, 1);
    check.heedOnly(_ -> false);
    check.hold(saved::add, 2);

    assertThat(saved).containsExactly(2L);
  }
}
