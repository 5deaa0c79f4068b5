package com.lumendome.host.files;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What the kernel calls this boot of this machine. */
public final class Boot {
  private Boot() {}

  /** Ends with a line break. */
  public static String id() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id"));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
