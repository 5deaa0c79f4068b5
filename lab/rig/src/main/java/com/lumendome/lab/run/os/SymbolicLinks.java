package com.lumendome.lab.run.os;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Makes thousands of symbolic links to a few targets. */
public final class SymbolicLinks {
  private final Map<Path, Path> firstLinks = new HashMap<>();

  public void create(Path link, Path target) throws IOException {
    Path first = firstLinks.putIfAbsent(target, link);
    if (first == null) {
      Files.createSymbolicLink(link, target);
    } else {
      // Another name for the same symbolic link takes neither an inode nor a block.
      Files.createLink(link, first);
    }
  }
}
