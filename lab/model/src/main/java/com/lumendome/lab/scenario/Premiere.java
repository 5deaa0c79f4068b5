package com.lumendome.lab.scenario;

import com.lumendome.config.YamlValue;

/**
 * One more show of a {@code generate} block, which nobody has seen, and whose viewers all come to
 * one showing.
 *
 * @param share of all the viewers
 */
record Premiere(double share, long atUs) {
  static final String SHOW = "premiere";

  static Premiere read(YamlValue block, long durationUs) {
    block.only("share", "at_s");
    return new Premiere(
        block.get("share").number(0, 1), ScenarioReader.showingAtUs(block.get("at_s"), durationUs));
  }
}
