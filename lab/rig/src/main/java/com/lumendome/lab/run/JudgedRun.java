package com.lumendome.lab.run;

import com.lumendome.check.Verdict;
import com.lumendome.lab.report.Report;

/**
 * How a run went.
 *
 * @param notes lines on the run itself: its shapers, its crowds and its stores
 */
public record JudgedRun(Report report, Verdict verdict, String notes) {
  public String summary() {
    return report.summary() + notes + "\n" + verdict.summary();
  }
}
