package com.lumendome.lab.trials;

import com.lumendome.check.Tally;
import com.lumendome.lab.link.LinkTrace;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.media.Grid;
import java.util.EnumSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/** Why a play of a trial failed. Each is a failure, and one play can have several. */
enum FailureCause {
  START_IN_DROPOUT("late start, in a dropout"),
  START_ON_ONE_CORE("late start, on edges of one core"),
  OTHER_START("late start, for another reason"),
  STALL("stall in mid-play"),
  LATE_RESUME("late resume"),
  UNDECIDED("undecided"),
  OTHER("another promise, or an exception");

  private static final Pattern LATE = Pattern.compile("broken: (\\S+) waited .* due at (\\d+),.*");

  /** From a join until its second segment is due. */
  private static final long START_US = Scenario.STARTUP_US + Grid.SEGMENT_US;

  final String words;

  FailureCause(String words) {
    this.words = words;
  }

  /** Of a promise that was broken or left undecided. */
  static Set<FailureCause> of(String promise, Tally tally, Scenario scenario) {
    Set<FailureCause> causes = EnumSet.noneOf(FailureCause.class);
    if (tally.violations() == 0) {
      causes.add(UNDECIDED);
    } else if (!promise.equals("base_deadline")) {
      causes.add(promise.equals("resume") ? LATE_RESUME : OTHER);
    } else {
      tally.examples().forEach(example -> causes.add(ofDeadline(example, scenario)));
      // The checker keeps only a few examples, and one that is not seen must not pass as a start.
      if (tally.violations() > tally.examples().size()) {
        causes.add(STALL);
      }
    }
    return causes;
  }

  private static FailureCause ofDeadline(String example, Scenario scenario) {
    Matcher late = LATE.matcher(example);
    if (!late.matches()) {
      return UNDECIDED;
    }
    return scenario.viewers().stream()
        .filter(it -> it.id().equals(late.group(1)))
        .filter(it -> Long.parseLong(late.group(2)) <= it.joinUs() + START_US)
        .map(it -> ofStart(it, scenario))
        .findFirst()
        .orElse(STALL);
  }

  private static FailureCause ofStart(Scenario.Viewer viewer, Scenario scenario) {
    LinkTrace link = viewer.conditions().trace();
    if (link != null
        && LongStream.range(0, START_US / 1_000).anyMatch(ms -> link.drops(ms * 1_000))) {
      return START_IN_DROPOUT;
    }
    return scenario.site(viewer.site()).cores().orElse(0) == 1 ? START_ON_ONE_CORE : OTHER_START;
  }

  boolean isLateStart() {
    return this == START_IN_DROPOUT || this == START_ON_ONE_CORE || this == OTHER_START;
  }
}
