package com.lumendome.cli.common;

import com.lumendome.auction.Allocator;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.function.Supplier;

/** What another jar on the class path adds to {@code lumen}. A server needs none. */
public interface Extension {
  /** Classes with picocli's {@code @Command}. */
  List<Class<?>> commands();

  /** Makes the allocators of a named policy, which may come from one of the jars. */
  Supplier<Allocator> allocators(String policy, List<Path> jars);

  /** Whether a failure of one of its commands is the user's to mend. */
  boolean isBadInput(Throwable failure);

  static Optional<Extension> installed() {
    return ServiceLoader.load(Extension.class).findFirst();
  }
}
