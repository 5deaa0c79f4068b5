package com.lumendome.lab.commands;

import com.lumendome.check.Checker;
import com.lumendome.check.Verdict;
import com.lumendome.cli.common.ExitStatus;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code lumen check}. */
@Command(name = "check", description = "Judges a run's record against the promises.")
final class CheckCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(
      arity = "1..*",
      paramLabel = "DIR",
      description = "The run's folder, and those of any other machines that took part.")
  List<Path> dirs;

  @Override
  public Integer call() {
    Verdict verdict = Checker.check(dirs);
    PrintWriter out = spec.commandLine().getOut();
    out.print(verdict.summary());
    out.flush();
    return status(verdict, ExitStatus.BAD_INPUT);
  }

  /** A record that leaves a case undecided lacks evidence, which is never a success. */
  static int status(Verdict verdict, int undecided) {
    if (!verdict.held()) {
      return ExitStatus.PROMISE_BROKEN;
    }
    return verdict.proven() ? ExitStatus.OK : undecided;
  }
}
