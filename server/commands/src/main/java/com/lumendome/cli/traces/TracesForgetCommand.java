package com.lumendome.cli.traces;

import com.lumendome.media.BadInputException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** Two commands of release 0.6.1, which now only name what has replaced them. */
@Command(name = "forget", aliases = "adopt", hidden = true)
final class TracesForgetCommand implements Callable<Integer> {
  @CommandLine.Unmatched List<String> arguments = List.of();

  @Override
  public Integer call() {
    throw new BadInputException(
        "the control log now holds the trace groups and their deletes. To remove a group, seal it and then take it out, each with 'lumen map apply'. 'lumen upgrade finish' takes over older stores");
  }
}
