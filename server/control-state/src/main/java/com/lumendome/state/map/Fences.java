package com.lumendome.state.map;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.lumendome.config.MapEdition;
import com.lumendome.control.ControlPart;
import com.lumendome.control.ControlView;
import com.lumendome.control.Format;
import com.lumendome.control.Outcome;
import com.lumendome.control.PartKind;
import com.lumendome.control.Proposer;
import com.lumendome.control.SkipKeeper;
import com.lumendome.host.Json;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * The machines that the log has gone on without, and that may still run on a larger share of their
 * link, or on other groups of registrars. Registrars give them no seats until they follow the log
 * again. See docs/design/machines.md. Any thread may read it.
 */
public final class Fences implements ControlPart, SkipKeeper {
  public static final PartKind<Fences> KIND = PartKind.since(Format.OF_0_8, "fences", Fences::new);

  /**
   * Around one machine.
   *
   * @param id is new each time that the log goes on without the machine
   * @param waiting the machines that may share its link, and grant nothing until it is closed
   * @param holders the registrars that have it on disk, and whose last yes to it has lapsed
   */
  record Fence(long id, NavigableSet<String> waiting, NavigableSet<String> holders) {
    boolean isClosed(List<List<String>> groups) {
      return groups.stream().allMatch(this::isHeldBy);
    }

    boolean isHeldBy(List<String> group) {
      return 2 * group.stream().filter(holders::contains).count() > group.size();
    }
  }

  /** Some fences' ids, by machine. */
  public record Ids(Map<String, Long> byMachine) {
    public static final Ids NONE = new Ids(Map.of());

    public Ids {
      Json.requirePresent(byMachine);
      byMachine = Map.copyOf(byMachine);
    }
  }

  /** An entry of the control log. The names are on disks. */
  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "is")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Raise.class, name = "raise"),
    @JsonSubTypes.Type(value = Hold.class, name = "hold"),
    @JsonSubTypes.Type(value = Lift.class, name = "lift")
  })
  public sealed interface Change {
    default CompletableFuture<Outcome> proposeTo(Proposer log) {
      return log.propose(KIND, Json.write(this));
    }
  }

  /** The operator takes these machines for stopped, and confirms no map before they are fenced. */
  public record Raise(List<String> machines) implements Change {
    public Raise {
      machines = List.copyOf(machines);
    }
  }

  /** The registrar holds these fences, or the operator says that it is stopped. */
  public record Hold(String registrar, Ids fences) implements Change {
    public Hold {
      Json.requirePresent(registrar, fences);
    }
  }

  /** The machine has heard of its fence, and so goes by the log's map. */
  public record Lift(String machine, long id) implements Change {
    public Lift {
      Json.requirePresent(machine);
    }
  }

  private record Saved(Map<String, Fence> byMachine) {}

  private final ControlView state;
  private final Map<String, Fence> byMachine = new TreeMap<>();

  private Fences(ControlView state) {
    this.state = state;
  }

  public synchronized Ids ids() {
    Map<String, Long> ids = new TreeMap<>();
    byMachine.forEach((machine, fence) -> ids.put(machine, fence.id));
    return new Ids(ids);
  }

  /** Whether that would change anything. */
  public synchronized boolean lacks(Hold word) {
    return named(word.fences).anyMatch(fence -> !fence.holders.contains(word.registrar));
  }

  /** The groups from which one of these machines could still get a seat, though it is fenced. */
  public synchronized List<List<String>> gapsAround(
      Collection<String> machines, List<List<String>> groups) {
    List<Fence> fences =
        machines.stream().filter(byMachine::containsKey).map(byMachine::get).toList();
    return groups.stream()
        .filter(group -> !fences.stream().allMatch(fence -> fence.isHeldBy(group)))
        .toList();
  }

  /** The machines whose fences must close before this one grants. */
  public synchronized List<String> awaitedBy(String machine, List<List<String>> groups) {
    return byMachine.entrySet().stream()
        .filter(it -> it.getValue().waiting.contains(machine) && !it.getValue().isClosed(groups))
        .map(Map.Entry::getKey)
        .toList();
  }

  @Override
  public synchronized void skipped(long epoch, List<String> nodes) {
    MapState.Editions maps = MapState.in(state);
    if (!state.has(Format.OF_0_8) || nodes.isEmpty() || !maps.general().isWhole()) {
      return;
    }
    List<MapEdition> both = List.of(maps.general(), maps.latest());
    List<Set<String>> sites = both.stream().flatMap(it -> it.machinesBySite().stream()).toList();
    Set<String> others = new TreeSet<>();
    both.forEach(map -> others.addAll(map.nodesOutsideSites()));
    for (String node : nodes) {
      if (!others.contains(node)) {
        // A node that the map lacks may be a machine of any site.
        boolean known = sites.stream().anyMatch(site -> site.contains(node));
        NavigableSet<String> waiting = new TreeSet<>();
        sites.stream().filter(site -> !known || site.contains(node)).forEach(waiting::addAll);
        waiting.remove(node);
        byMachine.put(node, new Fence(epoch, waiting, new TreeSet<>()));
      }
    }
  }

  @Override
  public synchronized byte[] apply(long index, byte[] change) {
    switch (Json.read(change, Change.class)) {
      case Raise(List<String> machines) -> {
        long id = index + state.lastEntry().epoch();
        for (String machine : machines) {
          byMachine.merge(
              machine,
              new Fence(id, Collections.emptyNavigableSet(), new TreeSet<>()),
              (standing, _) -> new Fence(id, standing.waiting, standing.holders));
        }
      }
      case Hold(String registrar, Ids fences) ->
          named(fences).forEach(fence -> fence.holders.add(registrar));
      case Lift(String machine, long id) ->
          byMachine.computeIfPresent(machine, (_, fence) -> fence.id == id ? null : fence);
    }
    return new byte[0];
  }

  private Stream<Fence> named(Ids ids) {
    return byMachine.entrySet().stream()
        .filter(it -> Long.valueOf(it.getValue().id).equals(ids.byMachine.get(it.getKey())))
        .map(Map.Entry::getValue);
  }

  @Override
  public synchronized void save(DataOutput out) throws IOException {
    Json.save(new Saved(byMachine), out);
  }

  @Override
  public synchronized void load(DataInput in) throws IOException {
    byMachine.putAll(Json.load(in, Saved.class).byMachine);
  }
}
