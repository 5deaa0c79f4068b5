package com.lumendome.cli.common;

import com.lumendome.host.Json;
import java.io.PrintWriter;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** For a command that lists or reports. Notes and failures go to standard error either way. */
public final class JsonOption {
  @Option(names = "--json", description = "Prints one line of JSON, for scripts.")
  private boolean json;

  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  public boolean isSet() {
    return json;
  }

  /** Where to say what the JSON does not hold. */
  public PrintWriter words() {
    return json ? spec.commandLine().getErr() : spec.commandLine().getOut();
  }

  /** Prints the value as JSON, or else the lines of the text. */
  public void print(Object value, String text) {
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(Json.MAPPER.writeValueAsString(value));
    } else {
      text.lines().forEach(out::println);
    }
  }
}
