package com.lumendome.lab.trials;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.lumendome.host.Json;
import com.lumendome.lab.heads.SyntheticHead;
import com.lumendome.lab.link.LinkTrace;
import com.lumendome.lab.scenario.Fault;
import com.lumendome.lab.scenario.LinkConditions;
import com.lumendome.lab.scenario.Scenario;
import com.lumendome.lab.sim.SimulatedConditions;
import com.lumendome.lab.sim.ViewerAction;
import com.lumendome.media.BadInputException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A trial as JSON, so that it stays the same when {@link TrialMaker} changes. */
public final class TrialFile {

  private static final JsonMapper MAPPER =
      Json.MAPPER
          .rebuild()
          .changeDefaultPropertyInclusion(
              it -> it.withValueInclusion(JsonInclude.Include.NON_ABSENT))
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .addMixIn(Fault.class, FaultKinds.class)
          .registerSubtypes(Fault.class.getPermittedSubclasses())
          .addMixIn(LinkTrace.class, LinkTraceFields.class)
          .build();

  /** The shows and the length are those of every trial. */
  private record SavedTrial(
      long seed,
      boolean wild,
      SimulatedConditions weather,
      Scenario.Backend backend,
      List<Scenario.Site> sites,
      List<SavedViewer> viewers,
      List<Fault> faults,
      List<ViewerAction> antics) {

    SavedTrial {
      Json.requirePresent(weather, backend, sites, viewers, faults, antics);
    }
  }

  private record SavedViewer(
      String id,
      String site,
      String show,
      long joinUs,
      long startUs,
      long watchUs,
      double linkMbps,
      long rttUs,
      int head,
      LinkConditions conditions) {

    static SavedViewer of(Scenario.Viewer it) {
      return new SavedViewer(
          it.id(),
          it.site(),
          it.show(),
          it.joinUs(),
          it.startUs(),
          it.watchUs(),
          it.linkMbps(),
          it.rttUs(),
          (int) ((SyntheticHead) it.trace()).headSeed(),
          it.conditions());
    }

    Scenario.Viewer viewer() {
      return new Scenario.Viewer(
          id,
          site,
          show,
          joinUs,
          startUs,
          watchUs,
          linkMbps,
          rttUs,
          TrialMaker.head(head),
          conditions);
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "fault")
  private interface FaultKinds {}

  /** Its steps would come back with other rounding, and a replay must be exact. */
  @SuppressWarnings("unused")
  private abstract static class LinkTraceFields {
    @JsonProperty long[] timesUs = {};
    @JsonProperty double[] bytes = {};
    @JsonProperty boolean dropsAtZero;
    @JsonProperty long startUs;

    @JsonCreator
    LinkTraceFields(
        @JsonProperty("times_us") long[] timesUs,
        @JsonProperty("bytes") double[] bytes,
        @JsonProperty("drops_at_zero") boolean dropsAtZero,
        @JsonProperty("start_us") long startUs) {}
  }

  private TrialFile() {}

  public static Trial read(Path file) throws IOException {
    try {
      SavedTrial it = MAPPER.readValue(Files.readAllBytes(file), SavedTrial.class);
      List<Scenario.Viewer> viewers = it.viewers.stream().map(SavedViewer::viewer).toList();
      return new Trial(
          TrialMaker.scenario(it.seed, it.sites, viewers, it.faults, it.backend),
          it.weather,
          it.antics,
          it.wild);
    } catch (JacksonException e) {
      throw new BadInputException(file + " is not a schedule: " + e.getOriginalMessage(), e);
    }
  }

  /** Each site, viewer and fault gets a line. */
  static void write(Trial trial, Path file) throws IOException {
    Scenario scenario = trial.scenario();
    JsonNode tree =
        MAPPER.valueToTree(
            new SavedTrial(
                scenario.seed(),
                trial.wild(),
                trial.weather(),
                scenario.backend(),
                scenario.sites(),
                scenario.viewers().stream().map(SavedViewer::of).toList(),
                scenario.faults(),
                trial.antics()));
    Files.writeString(
        file,
        tree.propertyStream()
            .map(it -> "\"%s\": %s".formatted(it.getKey(), lines(it.getValue())))
            .collect(joining(",\n", "{\n", "\n}\n")));
  }

  private static String lines(JsonNode value) {
    return value.isArray() && !value.isEmpty()
        ? value.valueStream().map(JsonNode::toString).collect(joining(",\n  ", "[\n  ", "]"))
        : value.toString();
  }
}
