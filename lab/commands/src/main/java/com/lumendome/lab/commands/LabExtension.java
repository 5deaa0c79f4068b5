package com.lumendome.lab.commands;

import com.lumendome.auction.Allocator;
import com.lumendome.check.record.BadRecordException;
import com.lumendome.cli.common.Extension;
import com.lumendome.lab.policy.Policies;
import com.lumendome.lab.policy.PolicyException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;

/** Adds the lab's commands and policies to {@code lumen}. */
public final class LabExtension implements Extension {
  @Override
  public List<Class<?>> commands() {
    return List.of(
        DemoCommand.class,
        GenerateCommand.class,
        SimulateCommand.class,
        CompareCommand.class,
        AccuracyCommand.class,
        RunCommand.class,
        CrowdCommand.class,
        StageCommand.class,
        CheckCommand.class);
  }

  @Override
  public Supplier<Allocator> allocators(String policy, List<Path> jars) {
    return new Policies(jars).forRun(policy)::allocator;
  }

  @Override
  public boolean isBadInput(Throwable failure) {
    return failure instanceof BadRecordException || failure instanceof PolicyException;
  }
}
