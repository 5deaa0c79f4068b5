# Alert rules for Prometheus. They expect the nodes to be scraped as the job "lumen".
# docs/reference/monitoring.md says how. One fault should fire one alert, so a rule is silent about what
# follows from another's fault.
groups:
  - name: lumen-causes
    rules:
      - record: lumen:node_down
        expr: up{job="lumen"} == 0
      - record: lumen:region_down
        expr: count by (region) (lumen:node_down{region!=""}) > 1
      - record: lumen:log_down
        expr: max by (job) (lumen_control_leads) == 0
      # Other nodes go on missing a node for a while after its return.
      - record: lumen:any_down
        expr: count(last_over_time(lumen:node_down[2m]) or last_over_time(lumen:log_down[2m]))
      - record: lumen:not_ready
        expr: >-
          lumen_node_problem == 1 unless lumen_site_draining == 1
          unless on (instance) (lumen_part_silent == 1 and on () lumen:any_down)

  - name: lumen-viewers
    rules:
      - alert: LumenViewersStall
        # The ten seconds keep one viewer's poor link at a quiet site from waking anybody.
        # The stalls of a failover are mostly uncertain.
        expr: >-
          (increase(lumen_site_experience_stalled_seconds_total[5m])
            + increase(lumen_site_uncertain_stalled_seconds_total[5m]) > 10)
          > 0.01 * increase(lumen_site_experience_played_seconds_total[5m])
        labels: {severity: page}
        annotations: {summary: "Viewers at {{ $labels.instance }} stall for over 1% of their time. See 'lumen viewings --since 15m'."}
      - alert: LumenQualityFell
        expr: >-
          rate(lumen_site_experience_quality_db_seconds_total[5m]) / (rate(lumen_site_experience_scored_seconds_total[5m]) > 10)
          < rate(lumen_site_experience_quality_db_seconds_total[1h]) / rate(lumen_site_experience_scored_seconds_total[1h]) - 3
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "Quality in view at {{ $labels.instance }} is 3 dB below that of the last hour."}
      - alert: LumenSlowStarts
        expr: >-
          histogram_quantile(0.9, rate(lumen_site_experience_startup_seconds_bucket[10m])) > 4
          and increase(lumen_site_experience_startup_seconds_count[10m]) > 20
        labels: {severity: ticket}
        annotations: {summary: "A tenth of the viewers at {{ $labels.instance }} wait over 4 s for their first picture."}
      - alert: LumenViewersRefused
        expr: increase(lumen_site_refused_total[2m]) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} keeps turning viewers away for lack of room."}
      - alert: LumenBaseLayerLate
        expr: increase(lumen_site_base_misses_total[5m]) > 10
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} misses the base layer's deadlines."}

  - name: lumen-nodes
    rules:
      - alert: LumenNodeDown
        expr: >-
          lumen:node_down unless on (region) lumen:region_down
          unless (lumen:node_down{role="registrar"} and on () lumen:log_down)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} does not answer."}
      - alert: LumenNodesDown
        expr: >-
          lumen:region_down
          unless (count by (region) (lumen:node_down{role="registrar"}) == lumen:region_down and on () lumen:log_down)
        for: 1m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} nodes in {{ $labels.region }} do not answer. 'lumen status' names them."}
      - alert: LumenNodeNotReady
        expr: lumen:not_ready
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is not ready. 'lumen status' says why."}
      - alert: LumenPartFailing
        expr: >-
          lumen_part_failing == 1 unless (lumen_part_silent == 1 and on () lumen:any_down)
          unless on (instance) lumen:not_ready
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "At {{ $labels.instance }}, {{ $labels.part }} fails."}
      - alert: LumenEditIgnored
        expr: lumen_config_ignored_edit == 1
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "An edit of the cluster file or the keys is wrong, or waits for a restart of {{ $labels.instance }}."}
      - alert: LumenCertificateEnds
        expr: lumen_certificate_days_left < 30
        labels: {severity: ticket}
        annotations: {summary: "A certificate of {{ $labels.instance }} ends in {{ $value }} days."}
      - alert: LumenSiteShortOfCpu
        expr: lumen_site_limited_by{value="CPU"} == 1
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} lacks the CPU to fill its link."}
      - alert: LumenNodeAtLimit
        expr: increase(lumen_loop_refused_total[5m]) > 0 or increase(lumen_cluster_connections_refused_total[5m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} refuses other nodes' messages or connections."}
      - alert: LumenPeerTrouble
        expr: >-
          (increase(lumen_peer_dropped_total[2m]) > 0 unless on () lumen:any_down)
          or increase(lumen_peer_strangers_total[2m]) > 0
          or increase(lumen_loop_malformed_total[2m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "A peer of {{ $labels.instance }} is down, slow, not in the cluster file, or not understood."}
      - alert: LumenWrongBytes
        expr: increase(lumen_cache_rejected_total[10m]) > 0
        labels: {severity: ticket}
        annotations: {summary: "A source sends {{ $labels.instance }} bytes that fail their check."}
      - alert: LumenControlLogDown
        expr: lumen:log_down
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The control log has no leader, so no ticket is sold. 'lumen status' says why."}
      - alert: LumenRevocationMissed
        # Nodes are scraped at different moments, so one that follows the log may seem a little behind.
        expr: >-
          (lumen_control_index < on (job) group_left max by (job) (lumen_control_index offset 1m)
          or (lumen_control_index < on (job) group_left max by (job) (lumen_control_index)
            and lumen_control_hears_leader == 0))
          unless on () lumen:log_down
        for: 4m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} lacks revocations or shows that other nodes know of."}

  - name: lumen-traces
    rules:
      - alert: LumenStoreCannotSave
        expr: >-
          lumen_traces_has_room == 0 or lumen_traces_caught_up == 0 or lumen_traces_voting == 0
          or (lumen_traces_linked_peers < 2 unless on () lumen:node_down{role="traces"})
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The trace store {{ $labels.instance }} is full, is behind, or lacks a peer."}
      - alert: LumenStoreTurnsUploadsAway
        expr: increase(lumen_traces_turned_away_total[2m]) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The trace store {{ $labels.instance }} keeps telling players to try again."}
      - alert: LumenSiteCannotSaveTraces
        expr: |
          lumen_site_upload_backlog > 10 + lumen_site_viewers / 2
          or rate(lumen_site_uploads_total{outcome="deferred"}[2m]) > ignoring(outcome) rate(lumen_site_uploads_total{outcome="saved"}[2m])
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not keep up with its viewers' head traces, or cannot reach the trace stores."}
      - alert: LumenDeleteUnfinished
        expr: >-
          lumen_viewings_erasing == 1 or lumen_traces_purge_failure == 1
          or (lumen_viewings_deletes_unheard_seconds > 60 unless on () lumen:log_down)
        for: 15m
        labels: {severity: ticket}
        annotations: {summary: "A deleted viewer's data is still on the disk of {{ $labels.instance }}, or it cannot learn of deletes."}
