package com.lumendome.bench;

import com.lumendome.bench.disk.DiskSpeed;
import com.lumendome.bench.nginx.Joins;
import com.lumendome.bench.nginx.Nginx;
import com.lumendome.bench.waits.Waits;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ScopeType;

/** {@code ./lumen bench}: one subcommand a benchmark. */
@Command(
    name = "lumen bench",
    description = "Runs a benchmark.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    showDefaultValues = true,
    subcommands = {
      CommandLine.HelpCommand.class,
      Registrars.class,
      OriginFetches.class,
      DiskSpeed.class,
      Cheaters.class,
      NodeWork.class,
      TraceStores.class,
      ScatteredMaps.class,
      Nginx.class,
      Joins.class,
      TicketRush.class,
      Waits.class,
    })
public final class Bench {
  private Bench() {}

  public static void main(String[] args) {
    CommandLine micro = new CommandLine(new Micro()).setUnmatchedOptionsArePositionalParams(true);
    System.exit(
        new CommandLine(new Bench())
            .addSubcommand(micro)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(args));
  }
}
