package com.lumendome.edge.site.neighbors;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.edge.site.neighbors.SiteReport.Condition;
import com.lumendome.edge.site.neighbors.SiteReport.Offer;
import com.lumendome.edge.site.neighbors.SiteReport.Room;
import com.lumendome.protocol.Ability;
import com.lumendome.protocol.Hello;
import com.lumendome.protocol.LinkReport;
import com.lumendome.protocol.Playhead;
import com.lumendome.protocol.SiteMessage.Neighbors;
import com.lumendome.protocol.SiteMessage.Refuges;
import com.lumendome.routing.Refuge;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bergen has 16 machines, which could fill any list, and Tromso has one. */
class SiteListsTest {
  private static final List<String> OTHERS =
      Stream.concat(IntStream.range(0, 16).mapToObj(n -> "bergen-" + n), Stream.of("tromso"))
          .toList();

  private final NeighborWatch watch = new NeighborWatch((_, _) -> {}, 0);
  private final SiteLists lists = new SiteLists("self", Map.of(), watch);

  @ParameterizedTest
  @CsvSource({
    "0, 0, true",
    "0, 5, true",
    "1, 0, true",
    "15, 5, true",
    "0, 0, false",
    "1, 5, false"
  })
  void aLargeSiteHidesNoOther(int siblings, int roomInBergen, boolean areNeighbors) {
    List<String> own = IntStream.range(0, siblings).mapToObj(n -> "oslo-" + n).toList();
    lists.changeSites(id -> id.split("-", -1)[0]);
    lists.changeSiblings(own);
    lists.changeNeighbors(
        Stream.concat(own.stream(), OTHERS.stream().filter(_ -> areNeighbors))
            .collect(Collectors.toMap(id -> id, id -> id)));
    lists.changeRefuges(
        OTHERS.stream().filter(_ -> !areNeighbors).map(id -> new Refuge(id, 1, true)).toList(),
        id -> id);
    for (String id : OTHERS) {
      Offer offer = new Offer(Room.NEWCOMERS, id.equals("tromso") ? 5 : roomInBergen, 10);
      watch.receive(id, SiteReport.of(Condition.WELL, offer, List.of()).encode());
    }
    lists.update(false);

    Hello plain =
        new Hello(1, 2, Hello.Need.NEWCOMER, 5, new Playhead(0, 0, 0, 0), new LinkReport(0, 0, 0));
    for (Hello hello : List.of(plain, plain.with(Set.of(Ability.REFUGES)))) {
      assertThat(lists.messagesFor(hello))
          .flatMap(it -> it instanceof Refuges far ? far.sites() : ((Neighbors) it).sites())
          .anyMatch(it -> it.address().equals("tromso") && it.room() > 0);
    }
  }
}
