package com.lumendome.bench;

import com.lumendome.host.Json;
import com.lumendome.state.MemoryLog;
import com.lumendome.state.access.AccessChange.Revocation;
import com.lumendome.state.access.AccessState;
import com.lumendome.state.access.RevocationKey;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** What a revocation costs each node, beside few others and beside a million. */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.MICROSECONDS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
@Fork(value = 1, jvmArgsAppend = "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn")
public class RevocationBenchmark {
  @Param({"1000", "1000000"})
  public int held;

  private final AccessState state = new AccessState(new MemoryLog());
  private long index;

  @Setup
  public void fill() {
    for (int i = 0; i < held; i++) {
      revoke();
    }
  }

  /** Goes round the viewers, so that their number stays. */
  @Benchmark
  public Object revoke() {
    index++;
    return state.apply(
        index, Json.write(new Revocation(List.of(RevocationKey.of("v" + index % held)))));
  }
}
