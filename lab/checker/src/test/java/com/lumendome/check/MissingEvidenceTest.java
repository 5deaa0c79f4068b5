package com.lumendome.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.lumendome.check.record.BadRecordException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A gap in the record needs the fault that makes such a gap, at a time when it could. */
class MissingEvidenceTest extends GoodRecord {

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1001s pause t2 1006.8s",
        "1001s isolate t2 1002s all",
        "1001s crash t2\nfault 1002s restart t2"
      })
  void refusesAnUnreadStoreThatRanAtTheEnd(String faults) {
    files.remove("t2.store");
    fault(faults);
    assertRefused("reads t2 back");
  }

  @Test
  void excusesAnUnreadStoreThatWasStillPaused() {
    files.remove("t2.store");
    fault("1001s pause t2 1007s");
    assertHeld("traces", 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1005s pause s2 1005.1s", "1000s restart s2"})
  void refusesAShortLogOfAnIncarnationThatWasNotKilled(String fault) {
    change("s2.site", "grant 1 ann 10000\nend\n", "");
    fault(fault);
    assertRefused("the log has no 'end'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1005s pause s2 1005.1s", "1000s restart s2"})
  void refusesALostLogOfAnIncarnationThatWasNotKilled(String fault) {
    files.remove("s2.site");
    fault(fault);
    assertRefused("holds the log of s2/b2");
  }

  @Test
  void refusesARecordWithNothingToJudge() {
    viewerEnds("dial 0s", "leave 1s\n");
    files.remove("s1.site");
    files.remove("s2.site");
    assertRefused("nothing to judge");
  }

  private void assertRefused(String words) {
    assertThatThrownBy(this::check)
        .isInstanceOf(BadRecordException.class)
        .hasMessageContaining(words);
  }
}
