package com.lumendome.seats;

import com.lumendome.control.ControlLog;
import com.lumendome.host.Causes;
import com.lumendome.host.Json;
import com.lumendome.host.files.AtomicFiles;
import com.lumendome.media.BadInputException;
import com.lumendome.node.Node;
import com.lumendome.state.map.Fences;
import com.lumendome.transport.http.Access;
import com.lumendome.transport.http.HttpError;
import com.lumendome.transport.http.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a registrar's copy of the {@link Fences}. It takes them only from linearizable reads, one
 * after the other, so it never goes back to those of a log that a restore has replaced.
 */
final class FenceKeeper implements AutoCloseable {
  static final String PATH = "/v1/fences";
  private static final String PART = "the list of fenced machines";

  /** Between two questions, every yes from before the first answer lapses, on any clock. */
  private static final Duration PERIOD = Duration.ofNanos(SeatMap.MAX_LEASE_US * 1_050);

  /** A member tries to read the log for 3 s. */
  private static final int ASK_MS = 4_000;

  private static final Logger LOG = LoggerFactory.getLogger(FenceKeeper.class);

  private final Node node;
  private final Registrar registrar;
  private final Path file;

  /** Not a virtual one, since a disk may hang. */
  private final Thread thread = Thread.ofPlatform().name("fences").daemon().unstarted(this::run);

  private Fences.Ids saved;

  /** For a registrar that has answered nobody yet. */
  FenceKeeper(Node node, Registrar registrar) {
    this.node = node;
    this.registrar = registrar;
    // Beside the kept maps: a registrar of a later group has no folder of its own.
    file = node.cluster().settings().data().resolve(".fences", node.id());
    saved = read(file);
    registrar.fence(saved.byMachine().keySet());
  }

  /** For a member of the log, which notes what a registrar holds and tells it what to hold. */
  static void serve(Node node, ControlLog log) {
    node.routes()
        .post(
            PATH,
            Access.REGISTRAR,
            request -> {
              Fences.Hold word = request.json(Fences.Hold.class);
              try {
                log.read().join();
                if (log.part(Fences.KIND).lacks(word)) {
                  // If it fails, the next question says the same.
                  word.proposeTo(log).join();
                }
              } catch (CompletionException e) {
                throw new HttpError(503, Causes.describe(e));
              }
              return Response.json(log.part(Fences.KIND).ids());
            });
  }

  void start() {
    thread.start();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private static Fences.Ids read(Path file) {
    try {
      return Json.read(Files.readAllBytes(file), Fences.Ids.class);
    } catch (IOException | BadInputException e) {
      LOG.debug("{} holds no fences", file, e);
      return Fences.Ids.NONE;
    }
  }

  private void run() {
    List<String> members = node.cluster().registrarIds().getFirst();
    int turn = Math.max(0, members.indexOf(node.id()));
    Fences.Ids held = Fences.Ids.NONE;
    try {
      while (true) {
        try {
          byte[] word = Json.write(new Fences.Hold(node.id(), held));
          byte[] answer = node.client().post(members.get(turn), PATH, word, ASK_MS).get();
          held = hold(Json.read(answer, Fences.Ids.class));
        } catch (ExecutionException | BadInputException e) {
          LOG.debug("{} does not tell the fences", members.get(turn), e);
          turn = (turn + 1) % members.size();
        }
        Thread.sleep(PERIOD);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns those that it will hold even after a restart. */
  private Fences.Ids hold(Fences.Ids fences) {
    Set<String> machines = fences.byMachine().keySet();
    registrar.fence(machines);
    try {
      if (!fences.equals(saved)) {
        AtomicFiles.write(file, Json.write(fences));
        saved = fences;
        LOG.info("the fenced machines, which get no seats, are now {}", machines);
      }
      node.parts().works(PART);
      return fences;
    } catch (IOException e) {
      node.parts().fails(PART, Causes.describe(e));
      return Fences.Ids.NONE;
    }
  }
}
