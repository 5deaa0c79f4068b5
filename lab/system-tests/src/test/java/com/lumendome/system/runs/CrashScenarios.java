package com.lumendome.system.runs;

/**
 * Small scenarios in which a site crashes. Real processes must keep the promises in them, and
 * {@link CrashCountsTest} says exactly who moves, which depends on timing anywhere else.
 */
public final class CrashScenarios {
  /** Faults may be appended, a line each. */
  static final String TWO_SITES =
      """
      name: test
      seed: 1
      duration_s: 11
      byte_scale: 0.1
      generate: {site_viewers: [2, 4], site_link_mbps: [40], history: 5}
      faults:
      """;

  static final String ONE_OF_EACH_ROLE_FAILS =
      TWO_SITES
          + """
          - {at_s: 4, do: pause, target: registrar1, for_s: 1}
          - {at_s: 5, do: crash, target: origin1}
          - {at_s: 6, do: crash, target: s1}
          - {at_s: 9, do: rollback, target: traces2, to_s: 1}
          """;

  static final String A_FULL_SITES_HOST_DIES =
      """
      name: test
      seed: 1
      duration_s: 11
      byte_scale: 0.1
      generate: {site_viewers: [8, 1], site_link_mbps: [40], history: 0, detour_ms: 15}
      faults: [{at_s: 7, do: crash, target: s2}]
      """;

  static final String ONE_SITE_AT_REAL_SIZE =
      """
      name: test
      seed: 1
      duration_s: 8
      byte_scale: 0.1
      generate: {site_viewers: [2, 2, 2], real_size_sites: 1, site_link_mbps: [20], history: 5}
      faults: [{at_s: 4, do: crash, target: s2}]
      """;

  public static final String UNSTEERED =
      """
      name: apart
      seed: 1
      duration_s: 10
      byte_scale: 0.1
      generate: {site_viewers: [3, 4], site_link_mbps: [60], history: 5}
      steering: 'off'
      faults:
        - {at_s: 5, do: crash, target: s1}
      """;

  private CrashScenarios() {}
}
