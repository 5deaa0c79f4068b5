package com.lumendome.player.failover;

import static org.assertj.core.api.Assertions.assertThat;

import com.lumendome.protocol.SiteMessage.Slowness;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The vectors that the protocol offers to other clients. Their times are in milliseconds. */
class HedgeTest {
  static Stream<Named<JsonNode>> vectors() {
    JsonNode all =
        JsonMapper.shared().readTree(HedgeTest.class.getResourceAsStream("/hedge-vectors.json"));
    return all.valueStream().map(vector -> Named.of(vector.get("name").asString(), vector));
  }

  @ParameterizedTest
  @MethodSource("vectors")
  void theRuleDoesAsTheVectorSays(JsonNode vector) {
    List<Hedge.Source> sources =
        vector.get("sources").valueStream().map(HedgeTest::source).toList();
    Hedge.Outlook outlook =
        new Hedge.Outlook(
            us(vector, "slack"),
            vector.path("moving").asBoolean(false),
            vector.path("fastLink").asBoolean(false),
            us(vector, "roundTrip"),
            us(vector, "late"),
            sources);
    JsonNode step = vector.get("step");

    assertThat(Hedge.next(outlook))
        .isEqualTo(
            new Hedge.Step(
                Hedge.Action.valueOf(step.get("action").asString()),
                step.path("source").asInt(-1),
                step.path("lastResort").asBoolean(false)));
  }

  private static Hedge.Source source(JsonNode source) {
    return new Hedge.Source(
        Hedge.Stage.valueOf(source.get("stage").asString()),
        us(source, "waited"),
        source.path("poor").asBoolean(false),
        source.has("says") ? Slowness.valueOf(source.get("says").asString()) : Slowness.NONE);
  }

  private static long us(JsonNode node, String field) {
    return node.path(field).asLong(0) * 1_000;
  }
}
