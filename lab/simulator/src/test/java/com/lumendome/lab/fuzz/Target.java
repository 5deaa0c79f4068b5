package com.lumendome.lab.fuzz;

import com.lumendome.check.record.BadRecordException;
import com.lumendome.media.BadInputException;
import com.lumendome.player.PlayerException;
import com.lumendome.transport.http.HttpError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A parser, with the code that acts on what it reads.
 *
 * @param seeds valid inputs
 */
record Target(String name, List<byte[]> seeds, Parser parser) {
  interface Parser {
    void parse(byte[] input) throws IOException;
  }

  /** Those that read files keep them in the folder. */
  static List<Target> all(Path folder) throws IOException {
    return Stream.of(
            ViewerTargets.all(),
            PeerTargets.all(),
            VideoTargets.all(),
            List.of(SteeringTarget.target()),
            OperatorTargets.all(folder),
            NodeTargets.all(folder),
            TextTargets.all(folder))
        .flatMap(List::stream)
        .toList();
  }

  /** Returns false if the input is refused with a cause. Any other failure is a fault. */
  boolean accepts(byte[] input) throws IOException {
    try {
      parser.parse(input);
      return true;
    } catch (BadInputException | BadRecordException | HttpError | PlayerException e) {
      if (e.getMessage() == null || e.getMessage().isBlank()) {
        throw new AssertionError("refused with no cause", e);
      }
      return false;
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
