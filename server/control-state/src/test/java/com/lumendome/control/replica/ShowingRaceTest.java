package com.lumendome.control.replica;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.control.ChangeId;
import com.lumendome.control.Outcome;
import com.lumendome.control.Proposer;
import com.lumendome.media.Digest;
import com.lumendome.state.catalogue.CatalogueChange;
import com.lumendome.state.catalogue.ShowCatalogue;
import com.lumendome.state.catalogue.Showing;
import com.lumendome.state.catalogue.Showings;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A public showing and the unpublishing of its show, whose proposers have not seen each other. */
class ShowingRaceTest {
  private static final String SHOW = Digest.ZERO.toString();
  private static final CatalogueChange UNPUBLISH =
      new CatalogueChange.Unpublish("encore", List.of(), Instant.EPOCH);

  private LogWorld world = LogWorld.founded(1);

  @Test
  void theyNeverBothSucceedAndEachAnswerIsTrue() {
    LogWorld.playSeeds(300, this::race);
  }

  private void race(long seed) {
    world = LogWorld.founded(seed);
    Proposer unpublisher = lookAfter(publish(SHOW, "encore"));
    String leader = world.leader();
    world.mostDelayMs = 20;
    world.slowSyncs(leader, world.random.nextBoolean() ? 0 : 120);
    CompletableFuture<Outcome> scheduled = new CompletableFuture<>();
    CompletableFuture<Outcome> unpublished = new CompletableFuture<>();
    world.later(
        world.random.nextInt(100), () -> schedule(SHOW, false).thenAccept(scheduled::complete));
    world.later(
        world.random.nextInt(100),
        () -> UNPUBLISH.proposeTo(unpublisher).thenAccept(unpublished::complete));
    if (world.random.nextBoolean()) {
      world.later(world.random.nextInt(200), () -> world.separate(leader, LogWorld.MEMBERS));
    }

    world.finish(CompletableFuture.allOf(scheduled, unpublished));
    world.heal();
    world.run(3_000);

    boolean isListed = world.log("s2").part(Showings.KIND).named("gala").isPresent();
    assertThat(isUnpublished()).isNotEqualTo(isListed);
    assertThat((isListed ? scheduled : unpublished).join()).isInstanceOf(Outcome.Committed.class);
    assertThat((isListed ? unpublished : scheduled).join()).isInstanceOf(Outcome.Refused.class);
  }

  @Test
  void aLaterTryOfARefusedUnpublishingDoesNothing() {
    Proposer unpublisher = lookAfter(publish(SHOW, "encore"));
    world.finish(schedule(SHOW, false)).orThrow();
    Outcome first = world.finish(UNPUBLISH.proposeTo(unpublisher));
    world.finish(Showings.cancel(world.log("o1"), "gala")).orThrow();

    assertThat(world.finish(UNPUBLISH.proposeTo(unpublisher)))
        .isEqualTo(first)
        .asString()
        .contains("are not over: gala");
  }

  @Test
  void aPrivateShowingHoldsNothingUp() {
    Proposer unpublisher = lookAfter(publish(SHOW, "encore"));
    world.finish(schedule(SHOW, true)).orThrow();

    assertThat(world.finish(UNPUBLISH.proposeTo(unpublisher)))
        .isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void norDoesAShowingOfAnotherTitle() {
    String other = new Digest(1, 2, 3, 4).toString();
    publish(other, "prelude");
    Proposer unpublisher = lookAfter(publish(SHOW, "encore"));
    world.finish(schedule(other, false)).orThrow();

    assertThat(world.finish(UNPUBLISH.proposeTo(unpublisher)))
        .isInstanceOf(Outcome.Committed.class);
  }

  private long publish(String id, String title) {
    CatalogueChange.Copy copy = new CatalogueChange.Copy(id, title, 60, 1, Instant.EPOCH, id, null);
    CatalogueChange change = new CatalogueChange.Publish(copy, false);
    return world.finish(change.proposeTo(world.log("o1"))).orThrow().index();
  }

  private Proposer lookAfter(long index) {
    ChangeId id = new ChangeId(world.random.nextLong(), index);
    return (part, change) -> world.log("s1").propose(id, part, change);
  }

  private CompletableFuture<Outcome> schedule(String show, boolean unlisted) {
    Showing gala = new Showing("gala", show, 5_000, "o1", 0, unlisted);
    return Showings.schedule(world.log("o1"), gala, Instant.EPOCH);
  }

  private boolean isUnpublished() {
    return world.log("s2").part(ShowCatalogue.KIND).listing(SHOW).unpublished();
  }
}
