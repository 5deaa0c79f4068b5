package com.lumendome.lab.scenario;

import com.lumendome.config.YamlValue;
import com.lumendome.lab.link.LinkTrace;
import com.lumendome.lab.link.LinkTraceFiles;
import com.lumendome.lab.link.WifiModel;
import com.lumendome.lab.scenario.Recipe.Range;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a {@code generate} block that make viewers' links slow, lossy or unsteady.
 *
 * @param traces dealt to the viewers in turn
 */
record LinkRecipe(
    double slowShare,
    Range slowMbps,
    Range lossPct,
    long batchUs,
    List<LinkTrace> traces,
    boolean wifi,
    double dropoutEveryS,
    Range dropoutMs) {

  static LinkRecipe read(YamlValue block) {
    boolean wifi = block.find("wifi").map(YamlValue::flag).orElse(false);
    for (String key : List.of("dropout_every_s", "dropout_ms")) {
      if (!wifi && block.find(key).isPresent()) {
        throw block.get(key).error("'" + key + "' needs 'wifi: true'");
      }
    }
    List<YamlValue> files = block.items("link_trace");
    if (!files.isEmpty() && (wifi || block.find("link_mbps").isPresent())) {
      throw block.get("link_trace").error("'link_trace' replaces 'link_mbps' and 'wifi'");
    }
    Optional<YamlValue> slowMbps = block.find("slow_link_mbps");
    if (slowMbps.isPresent() && block.find("slow_share").isEmpty()) {
      throw slowMbps.get().error("'slow_link_mbps' needs 'slow_share'");
    }
    return new LinkRecipe(
        block.find("slow_share").map(share -> share.number(0, 1)).orElse(0.0),
        slowMbps.map(range -> Range.read(range, 0.1, 1_000_000)).orElse(new Range(3, 10)),
        block
            .find("loss_pct")
            .map(range -> Range.read(range, 0, LinkConditions.MAX_LOSS_PCT))
            .orElse(new Range(0, 0)),
        Math.round(
            1e3
                * block
                    .find("batch_ms")
                    .map(ms -> ms.number(0, LinkConditions.MAX_BATCH_MS))
                    .orElse(0.0)),
        files.stream().map(file -> LinkTraceFiles.read(file.path())).toList(),
        wifi,
        block.find("dropout_every_s").map(s -> s.number(0.1, 86_400)).orElse(10.0),
        block.find("dropout_ms").map(ms -> Range.read(ms, 1, 60_000)).orElse(new Range(100, 600)));
  }

  /** Slow links are dealt evenly, so that every site has its share. */
  boolean isSlow(int viewer) {
    return Math.round((viewer + 1) * slowShare) > Math.round(viewer * slowShare);
  }

  /** Takes the rates that Wi-Fi may have. */
  LinkConditions draw(int viewer, Range mbps, long forUs, RandomGenerator random) {
    return new LinkConditions(lossPct.draw(random), trace(viewer, mbps, forUs, random), batchUs);
  }

  /** Each viewer starts elsewhere in a recorded trace, or all would meet its gaps together. */
  private @Nullable LinkTrace trace(int viewer, Range mbps, long forUs, RandomGenerator random) {
    if (wifi) {
      return WifiModel.trace(
          forUs, () -> mbps.draw(random), dropoutEveryS, () -> dropoutMs.draw(random), random);
    }
    if (traces.isEmpty()) {
      return null;
    }
    LinkTrace trace = traces.get(viewer % traces.size());
    return trace.startingAt(random.nextLong(trace.periodUs()) / 1_000 * 1_000);
  }
}
