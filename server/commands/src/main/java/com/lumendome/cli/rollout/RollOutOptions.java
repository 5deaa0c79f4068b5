package com.lumendome.cli.rollout;

import com.lumendome.cli.common.JsonOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What {@code restart} and {@code upgrade nodes} both take. */
public final class RollOutOptions {
  @Option(
      names = "--with",
      paramLabel = "COMMAND",
      description =
          "A shell command that restarts the node $NODE, of the role $ROLE, on $HOST. Without it, each node is asked to end, and 'up' or systemd starts it again.")
  @Nullable String command;

  @Option(
      names = "--at-once",
      paramLabel = "EDGES",
      description = "The most edges in one wave; by default a fifth of all.")
  @Nullable Integer atOnce;

  @Option(
      names = "--skip",
      paramLabel = "ID",
      split = ",",
      description = "Nodes or sites to leave alone, such as those that are down.")
  List<String> skipped = new ArrayList<>();

  @Option(
      names = "--timeout-s",
      defaultValue = "120",
      description = "How long to wait for each node; default ${DEFAULT-VALUE}.")
  int timeoutS;

  @Option(names = "--dry-run", description = "Print the waves, and restart nothing.")
  boolean dryRun;

  @Mixin public JsonOption output;
}
