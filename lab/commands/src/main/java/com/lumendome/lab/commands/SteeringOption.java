package com.lumendome.lab.commands;

import com.lumendome.config.SteeringMode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Overrides a scenario's steering. */
final class SteeringOption {
  @Option(
      names = "--steering",
      paramLabel = "price|load|off",
      description = "How sites send viewers to their neighbors. Default: as the scenario says.")
  @Nullable SteeringMode mode;
}
