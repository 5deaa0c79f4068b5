package com.lumendome.system.operations;

import com.lumendome.system.cluster.Launched;
import com.lumendome.system.cluster.Prometheus;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shipped rules on made-up series, in promtool's virtual time. */
class AlertRulesTest {
  @Test
  void aPartThatStopsItsNodeFiresOneAlertAndSoDoesOneThatDoesNot(@TempDir Path folder)
      throws Exception {
    Prometheus.assumeInstalled();
    Files.copy(Prometheus.RULES, folder.resolve("alerts.yml"));
    Path test =
        Files.writeString(
            folder.resolve("test.yml"),
            """
            rule_files: [alerts.yml]
            group_eval_order: [lumen-causes, lumen-nodes]
            tests:
              - interval: 1m
                input_series:
                  - {series: 'lumen_node_problem{instance="s1"}', values: 1+0x10}
                  - {series: 'lumen_part_failing{instance="s1", part="keys"}', values: 1+0x10}
                  - {series: 'lumen_node_problem{instance="s2"}', values: 0+0x10}
                  - {series: 'lumen_part_failing{instance="s2", part="disk"}', values: 1+0x10}
                promql_expr_test:
                  - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
                    eval_time: 10m
                    exp_samples:
                      - {labels: '{alertname="LumenNodeNotReady", instance="s1"}', value: 1}
                      - {labels: '{alertname="LumenPartFailing", instance="s2"}', value: 1}
            """);

    Launched.start(new ProcessBuilder("promtool", "test", "rules", test.toString()), folder)
        .exitsWith(0);
  }
}
