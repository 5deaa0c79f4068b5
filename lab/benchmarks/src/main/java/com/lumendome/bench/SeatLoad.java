package com.lumendome.bench;

import com.lumendome.config.Role;
import com.lumendome.node.Node;
import com.lumendome.seats.Seat;
import com.lumendome.seats.SeatKeeper;
import com.lumendome.seats.SeatMap;
import com.lumendome.transport.MachineLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A site that only keeps seats, until the process ends: the real keeper, thread and sockets. */
final class SeatLoad {
  private static final long TICK_US = 25_000;

  private final Node node;
  private final SeatKeeper keeper;
  private final List<Seat> seats = new ArrayList<>();

  SeatLoad(Path clusterFile, String id) throws IOException {
    node = new Node(clusterFile, id, Role.EDGE);
    SeatMap map = SeatMap.of(node.cluster());
    long incarnation = new SecureRandom().nextLong();
    keeper = new SeatKeeper(id, incarnation, map, node.peers(), MachineLoop.nowUs());
    node.start();
    node.loop().start(keeper, TICK_US);
  }

  void growTo(int count) {
    node.loop()
        .execute(
            nowUs -> {
              while (seats.size() < count) {
                seats.add(keeper.claim(node.id() + "-" + seats.size(), 1, 0, nowUs));
              }
            });
  }

  /** The seats that had any gap since then, or could not back a grant now. */
  CompletableFuture<Long> lapsedSince(long fromUs) {
    return node.loop()
        .call(nowUs -> seats.stream().filter(s -> !s.covers(fromUs, nowUs + TICK_US)).count());
  }
}
