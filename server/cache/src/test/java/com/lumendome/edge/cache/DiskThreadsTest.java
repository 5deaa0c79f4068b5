package com.lumendome.edge.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.cache.machine.port.Answer;
import com.lumendome.edge.cache.machine.port.DiskPort;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskThreadsTest {
  @Test
  void writesBehindWorkThatHangsAreDropped(@TempDir Path folder) {
    DiskThreads disk = new DiskThreads(new CacheFolder(folder), Runnable::run);
    CompletableFuture<Boolean> back = new CompletableFuture<>();
    CompletableFuture<Answer> write = new CompletableFuture<>();
    disk.listShows(_ -> back.join());
    disk.saveIndex(List.of(), write::complete);

    disk.dropWrites();

    assertThat(write).isCompletedWithValue(DiskPort.HUNG);
    back.complete(true);
    disk.stop();
  }
}
