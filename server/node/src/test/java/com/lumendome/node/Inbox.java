package com.lumendome.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.lumendome.machine.PeerMachine;
import com.lumendome.transport.peers.PeerLane;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;

/** A machine that notes what it is sent, as "sender: text". */
final class Inbox implements PeerMachine {
  final List<String> heard = new CopyOnWriteArrayList<>();

  static Inbox on(Node node) {
    return on(node, PeerLane.CONTROL);
  }

  static Inbox on(Node node, PeerLane lane) {
    Inbox inbox = new Inbox();
    if (lane == PeerLane.BULK) {
      node.bulkPeers((from, message) -> inbox.receive(from, message, 0));
    } else {
      node.loop().start(inbox, 25_000);
    }
    return inbox;
  }

  @Override
  public void receive(String from, byte[] message, long nowUs) {
    heard.add(from + ": " + new String(message, UTF_8));
  }

  @Override
  public void tick(long nowUs) {}
}
