package com.lumendome.cli.common;

import com.lumendome.node.tickets.AccessClient.Delivery;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine;

/** Tells the operator how far a revocation or an unpublishing got. */
public final class AccessReport {
  /** A node takes up to 3 s for its disk. */
  public static final Duration TIMEOUT = Duration.ofSeconds(5);

  public static final String MAY_NOT_LAST =
      "a site that is stopped, or loses its disk, could start without learning of this; repeat it while an origin and most registrars of the first group run";

  private AccessReport() {}

  /** Returns the exit status: success only if no running origin or site may have missed it. */
  public static int print(Delivery delivery, String done, CommandLine command) throws IOException {
    PrintWriter err = command.getErr();
    delivery.inDoubt().forEach(cause -> err.println("lumen: not confirmed by " + cause));
    if (delivery.saved() == 0) {
      throw new IOException("no node has saved this; run the command again once one is up");
    }
    command.getOut().println(done);
    delivery.left().forEach(work -> command.getOut().println(work + "."));
    if (!delivery.down().isEmpty()) {
      command
          .getOut()
          .println(
              "Not running, and so not reached: "
                  + String.join(", ", delivery.down())
                  + ". A node catches up as it starts.");
    }
    if (!delivery.inDoubt().isEmpty()) {
      err.println(
          "lumen: those nodes go on trying; one that did not answer may be stopped or cut off, and a site that is cut off goes on serving its viewers until it hears of this from another node");
      return ExitStatus.FAILED;
    }
    return ExitStatus.OK;
  }
}
