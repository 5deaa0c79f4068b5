package com.lumendome.cli.common;

import com.lumendome.tickets.AccessClient;
import com.lumendome.tickets.AccessClient.Delivery;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;

/** Tells the operator how far a revocation or an unpublishing got. */
public final class AccessReport {
  public static final Duration TIMEOUT = AccessClient.SILENCE;

  private AccessReport() {}

  /** Returns the exit status: success only if no running origin or site may have missed it. */
  public static int print(Delivery delivery, String done, CommandLine command, JsonOption output) {
    PrintWriter err = command.getErr();
    delivery.inDoubt().forEach(cause -> err.println("lumen: not confirmed by " + cause));
    List<String> lines = new ArrayList<>(List.of(done));
    delivery.left().forEach(work -> lines.add(work + "."));
    if (!delivery.down().isEmpty()) {
      lines.add(
          "Not running, and so not reached: "
              + String.join(", ", delivery.down())
              + ". A node catches up as it starts.");
    }
    output.print(delivery, String.join("\n", lines));
    if (!delivery.inDoubt().isEmpty()) {
      err.println(
          "lumen: the change is committed, and those nodes go on trying; one that did not answer may be stopped or cut off, and a site that is cut off goes on serving its viewers until it hears of this from another node");
      return ExitStatus.FAILED;
    }
    return ExitStatus.OK;
  }
}
