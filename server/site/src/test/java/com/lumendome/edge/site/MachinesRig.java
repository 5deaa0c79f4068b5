package com.lumendome.edge.site;

import com.lumendome.auction.Auction;
import com.lumendome.edge.site.SiteRig.Viewer;
import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.media.Digest;
import com.lumendome.protocol.Hello.Need;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A site whose machines hear each other. Each has 10 places, and room for 34 base layers. */
final class MachinesRig {
  static final int STEP_MS = 25;

  final List<SiteRig> machines = new ArrayList<>();
  final Set<Integer> dead = new HashSet<>();
  MachineShare share;
  private long counter;

  MachinesRig(int count) {
    share = new MachineShare(SiteRig.WIRE_BYTES_PER_SECOND, 10, count);
    machines.add(new SiteRig(new Auction()));
    for (int machine = 1; machine < count; machine++) {
      machines.add(machines.getFirst().start(id(machine), new Auction()));
    }
    IntStream.range(0, count).forEach(this::introduce);
    run(4_000);
  }

  Site site(int machine) {
    return machines.get(machine).site;
  }

  long nowUs() {
    return machines.getFirst().nowUs;
  }

  void restart(int machine) {
    machines.set(machine, machines.get(machine).start(id(machine), new Auction()));
    dead.remove(machine);
    introduce(machine);
  }

  void resize(double wireBytesPerSecond) {
    share = new MachineShare(wireBytesPerSecond, share.places(), share.machines());
    machines.forEach(machine -> machine.site.share(share));
  }

  /** The viewer is closed if it was refused. It bids for no sharp tiles, which saves time. */
  Viewer ask(int machine, String name, Need need, Digest show) {
    SiteRig rig = machines.get(machine);
    rig.wanted = show;
    Viewer viewer = rig.new Viewer(name, ++counter, need, need == Need.DISPLACED ? 4 : 0);
    viewer.wantsSharp = false;
    viewer.bidding = !viewer.closed;
    return viewer;
  }

  /** As in a reload or a switch of cameras. */
  void hangUp(int machine, Viewer viewer) {
    viewer.bidding = false;
    site(machine).closed(viewer.session);
  }

  /** As a player that is closed does. */
  void leave(int machine, Viewer viewer) {
    viewer.paused = true;
    viewer.bid(false);
    hangUp(machine, viewer);
  }

  void run(int ms) {
    for (int done = 0; done < ms; done += STEP_MS) {
      for (int machine = 0; machine < machines.size(); machine++) {
        if (dead.contains(machine)) {
          machines.get(machine).nowUs += STEP_MS * 1_000;
        } else {
          machines.get(machine).run(STEP_MS);
        }
      }
      IntStream.range(0, machines.size()).forEach(this::deliverFrom);
    }
  }

  private void deliverFrom(int sender) {
    List<byte[]> sent = List.copyOf(machines.get(sender).toNeighbors);
    List<String> addressees = List.copyOf(machines.get(sender).addressees);
    machines.get(sender).toNeighbors.clear();
    machines.get(sender).addressees.clear();
    for (int i = 0; i < sent.size(); i++) {
      int to = Integer.parseInt(addressees.get(i).substring(1)) - 1;
      if (!dead.contains(to)) {
        site(to).receive(id(sender), sent.get(i), nowUs());
      }
    }
  }

  private void introduce(int machine) {
    List<String> others =
        IntStream.range(0, share.machines())
            .filter(other -> other != machine)
            .mapToObj(MachinesRig::id)
            .toList();
    site(machine).share(share);
    site(machine)
        .neighbors(others.stream().collect(Collectors.toMap(Function.identity(), "ws://"::concat)));
    site(machine).siblings(others);
  }

  private static String id(int machine) {
    return "s" + (machine + 1);
  }
}
