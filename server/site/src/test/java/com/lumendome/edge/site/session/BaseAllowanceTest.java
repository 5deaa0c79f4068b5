package com.lumendome.edge.site.session;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.media.Digest;
import com.lumendome.protocol.Playhead;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BaseAllowanceTest {
  private static final Playhead EMPTY = new Playhead(0, 1_000, 0, 1);

  @ParameterizedTest
  @CsvSource({"0, 0", "1, 32"})
  void onlyAQuickRestartOfTheSameCameraEmptiesIt(byte camera, int left) {
    BaseAllowance allowance = new BaseAllowance(0);
    allowance.connected(Digest.of(new byte[] {0}), EMPTY, 0);
    allowance.spend(10);

    allowance.connected(Digest.of(new byte[] {camera}), EMPTY, 1_000_000);

    int sent = 0;
    for (; allowance.allowsDue(1_000_000); sent++) {
      allowance.spend(1);
    }
    assertThat(sent).isEqualTo(left);
  }
}
