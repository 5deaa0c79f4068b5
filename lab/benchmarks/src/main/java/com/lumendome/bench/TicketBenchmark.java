package com.lumendome.bench;

import com.lumendome.host.files.AtomicFiles;
import com.lumendome.host.files.Folders;
import com.lumendome.keys.Keys;
import com.lumendome.keys.LocalCluster;
import com.lumendome.keys.TicketIssuer;
import com.lumendome.keys.Tickets;
import com.lumendome.media.Digest;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.access.AccessChange.Sales;
import com.lumendome.state.access.KeyUse;
import com.lumendome.tickets.TicketJudge;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** What a ticket and a pass cost a site. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 4, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(1)
public class TicketBenchmark {
  private final TicketJudge judge;
  private final TicketJudge.Admitted admitted;
  private final String pass;

  public TicketBenchmark() {
    Keys keys = freshKeys();
    TicketIssuer issuer = new TicketIssuer(keys, InstantSource.system());
    MemoryLog log = new MemoryLog();
    new Sales(Map.of(issuer.keyId(), new KeyUse("0".repeat(64), 0)), 0).proposeTo(log).join();
    Tickets tickets = new Tickets(keys, InstantSource.system());
    Folders.delete(AtomicFiles.folderOf(keys.folder()));
    judge = new TicketJudge(tickets, log, _ -> Optional.empty(), Optional.of(tickets.now()));
    admitted = judge.admit(issuer.issue("ann", Digest.ZERO, Duration.ofHours(1)));
    pass = judge.pass(admitted).orElseThrow();
  }

  private static Keys freshKeys() {
    try {
      Path folder = Files.createTempDirectory("lumen-tickets");
      return new Keys(LocalCluster.create(folder.resolve("cluster.yaml"), 1).settings().keys());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Benchmark
  public Object checkTicket() {
    return judge.admit(admitted.signed());
  }

  @Benchmark
  public Object checkPass() {
    return judge.admit(pass);
  }

  @Benchmark
  public Object sealPass() {
    return judge.pass(admitted);
  }
}
