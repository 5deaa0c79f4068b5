package com.lumendome.edge.site;

import com.lumendome.edge.site.link.LinkBudget;
import com.lumendome.edge.site.link.MachineShare;
import com.lumendome.edge.site.load.Capacity;
import com.lumendome.edge.site.session.Roster;
import com.lumendome.edge.site.session.Session;
import com.lumendome.edge.steering.Obstacle;
import com.lumendome.edge.steering.Residence;
import com.lumendome.edge.steering.SteeringSite;
import com.lumendome.media.Digest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A site, as steering sees it.
 *
 * @param inService false while it is draining or cut off, or too new to grant
 */
record SteeringView(
    String id,
    Supplier<List<String>> siblingIds,
    Supplier<MachineShare> share,
    Roster roster,
    Admission admission,
    Capacity capacity,
    Site.Ports ports,
    BooleanSupplier inService)
    implements SteeringSite {
  @Override
  public List<SteerableSession> viewers() {
    List<SteerableSession> all = new ArrayList<>(roster.size());
    inParts(roster.sessions(), part -> part.stream().map(SteerableSession::new).toList())
        .forEach(all::addAll);
    return all;
  }

  @Override
  public <T, R> List<R> inParts(List<T> items, Function<List<T>, R> walk) {
    return ports.runner().inParts(items, walk);
  }

  @Override
  public List<String> siblings() {
    return siblingIds.get();
  }

  @Override
  public int viewerCount() {
    return roster.size();
  }

  @Override
  public @Nullable Residence residenceOf(String viewer) {
    Session session = roster.of(viewer);
    return session == null ? null : session.residence();
  }

  @Override
  public double linkRate() {
    return Math.max(1, share.get().rate() * LinkBudget.PAYLOAD_SHARE);
  }

  /**
   * Skipped ticks count twice, since they also idle the viewers' own links and hold up the answers
   * to their turns. journal/grey-site.md has the figures.
   */
  @Override
  public double capacityShare() {
    return capacity.share() * capacity.awakeShare();
  }

  @Override
  public boolean lacksSources() {
    return capacity.limit() == Capacity.Limit.SOURCES;
  }

  @Override
  public Obstacle obstacle() {
    if (!inService.getAsBoolean()) {
      return Obstacle.OUT_OF_SERVICE;
    }
    return switch (capacity.limit()) {
      case LINK, NETWORK -> Obstacle.NONE;
      case CPU -> Obstacle.SHORT_OF_CPU;
      case SOURCES -> Obstacle.SHORT_OF_SOURCES;
    };
  }

  @Override
  public int guestLimit() {
    return admission.guestLimit();
  }

  @Override
  public int ownRoom() {
    return admission.vacancies();
  }

  @Override
  public boolean hasShow(Digest show) {
    return ports.library().show(show) != null;
  }

  @Override
  public double balance(String viewer) {
    return ports.allocator().balance(viewer);
  }

  @Override
  public void carryBalance(String viewer, double balance) {
    ports.allocator().carryBalance(viewer, balance);
  }
}
