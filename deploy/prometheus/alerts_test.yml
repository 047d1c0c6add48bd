# Run with `promtool test rules alerts_test.yml`. In each test the faulty instance must alert and the healthy one must not.
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="nauset", instance="faulty"}', values: '0x30'}
      - {series: 'up{job="nauset", instance="healthy"}', values: '1x30'}
    alert_rule_test:
      - alertname: NausetValidatorDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: faulty, job: nauset}
            exp_annotations: {summary: faulty does not answer scrapes}

  - interval: 1m
    input_series:
      - {series: 'nauset_checkpoint_age_seconds{job="nauset", instance="faulty"}', values: '0+60x30'}
      - {series: 'nauset_checkpoint_age_seconds{job="nauset", instance="healthy"}', values: '0.5x30'}
    alert_rule_test:
      - alertname: NausetFinalityStalled
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, instance: faulty, job: nauset}
            exp_annotations: {summary: faulty has no recent checkpoint}

  - interval: 1m
    input_series:
      - {series: 'nauset_finality_latency_seconds_bucket{job="nauset", instance="faulty", le="3.0"}', values: '0+980x30'}
      - {series: 'nauset_finality_latency_seconds_bucket{job="nauset", instance="healthy", le="3.0"}', values: '0+995x30'}
      - {series: 'nauset_finality_latency_seconds_count{job="nauset", instance="faulty"}', values: '0+1000x30'}
      - {series: 'nauset_finality_latency_seconds_count{job="nauset", instance="healthy"}', values: '0+1000x30'}
    alert_rule_test:
      - alertname: NausetFinalitySlow
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical, instance: faulty}
            exp_annotations: {summary: faulty finalizes under 99% of envelopes within 3 s}

  - interval: 1m
    input_series:
      - {series: 'nauset_quorum_margin{job="nauset", instance="faulty"}', values: '0x30'}
      - {series: 'nauset_quorum_margin{job="nauset", instance="healthy"}', values: '1x30'}
    alert_rule_test:
      - alertname: NausetQuorumMarginExhausted
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: faulty, job: nauset}
            exp_annotations: {summary: faulty sees no validator to spare}

  - interval: 1m
    input_series:
      - {series: 'nauset_peer_muted{job="nauset", instance="faulty", peer="3"}', values: '1x30'}
      - {series: 'nauset_peer_muted{job="nauset", instance="healthy", peer="4"}', values: '0x30'}
    alert_rule_test:
      - alertname: NausetForkDetected
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, peer: "3"}
            exp_annotations: {summary: Validator 3 signed conflicting units}

  - interval: 1m
    input_series:
      - {series: 'nauset_muted{job="nauset", instance="faulty"}', values: '1x30'}
      - {series: 'nauset_muted{job="nauset", instance="healthy"}', values: '0x30'}
    alert_rule_test:
      - alertname: NausetForkDetected
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, instance: faulty, job: nauset}
            exp_annotations: {summary: Validator faulty signed conflicting units}

  - interval: 1m
    input_series:
      - {series: 'nauset_disk_nearly_full{job="nauset", instance="faulty"}', values: '1x30'}
      - {series: 'nauset_disk_nearly_full{job="nauset", instance="healthy"}', values: '0x30'}
    alert_rule_test:
      - alertname: NausetDiskNearlyFull
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, instance: faulty, job: nauset}
            exp_annotations: {summary: faulty refuses submissions for lack of disk space}

  - interval: 1m
    input_series:
      - {series: 'nauset_disk_free_bytes{job="nauset", instance="faulty"}', values: '3000-10x30'}
      - {series: 'nauset_disk_free_bytes{job="nauset", instance="healthy"}', values: '30000-10x30'}
    alert_rule_test:
      - alertname: NausetDiskFilling
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset}
            exp_annotations: {summary: faulty will fill its disk within 6 hours}

  - interval: 1m
    input_series:
      - {series: 'nauset_phase{job="nauset", instance="faulty", phase="active"}', values: '0x30'}
      - {series: 'nauset_phase{job="nauset", instance="healthy", phase="active"}', values: '0x2 1x28'}
    alert_rule_test:
      - alertname: NausetNotActive
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset, phase: active}
            exp_annotations: {summary: faulty has not joined the cluster}

  - interval: 1m
    input_series:
      - {series: 'nauset_missing_blocks{job="nauset", instance="faulty"}', values: '500x30'}
      - {series: 'nauset_missing_blocks{job="nauset", instance="healthy"}', values: '5000-100x30'}
      - {series: 'nauset_unobtainable_blocks{job="nauset", instance="faulty"}', values: '0 7x30'}
      - {series: 'nauset_unobtainable_blocks{job="nauset", instance="healthy"}', values: '0 7 0x30'}
      - {series: 'nauset_signing_stopped{job="nauset", instance="faulty"}', values: '1x30'}
      - {series: 'nauset_signing_stopped{job="nauset", instance="healthy"}', values: '1 0x30'}
    alert_rule_test:
      - alertname: NausetNotSigning
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: faulty, job: nauset}
            exp_annotations: {summary: faulty signs no units while the cluster advances}
      - alertname: NausetHistoryUnobtainable
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset}
            exp_annotations: {summary: faulty lacks blocks that no peer supplies}
      - alertname: NausetHistoryIncomplete
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset}
            exp_annotations: {summary: faulty makes no progress in fetching old blocks}

  - interval: 1m
    input_series:
      - {series: 'nauset_peer_connected{job="nauset", instance="faulty", peer="3"}', values: '0x30'}
      - {series: 'nauset_peer_connected{job="nauset", instance="healthy", peer="3"}', values: '0x30'}
      - {series: 'nauset_peer_muted{job="nauset", instance="faulty", peer="3"}', values: '0x30'}
      - {series: 'nauset_peer_muted{job="nauset", instance="healthy", peer="3"}', values: '1x30'}
    alert_rule_test:
      - alertname: NausetPeerDisconnected
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset, peer: "3"}
            exp_annotations: {summary: faulty has no connection to validator 3}

  - interval: 1m
    input_series:
      - {series: 'nauset_peer_lag_rounds{job="nauset", instance="faulty", peer="3"}', values: '500x30'}
      - {series: 'nauset_peer_lag_rounds{job="nauset", instance="healthy", peer="3"}', values: '500x30'}
      - {series: 'nauset_peer_connected{job="nauset", instance="faulty", peer="3"}', values: '1x30'}
      - {series: 'nauset_peer_connected{job="nauset", instance="healthy", peer="3"}', values: '0x30'}
    alert_rule_test:
      - alertname: NausetPeerLagging
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset, peer: "3"}
            exp_annotations: {summary: faulty receives no current units from validator 3}

  - interval: 1m
    input_series:
      - {series: 'nauset_peer_malformed_frames_total{job="nauset", instance="faulty", peer="3"}', values: '0x15 1x15'}
      - {series: 'nauset_peer_malformed_frames_total{job="nauset", instance="healthy", peer="3"}', values: '4x30'}
    alert_rule_test:
      - alertname: NausetMalformedPeerFrames
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset, peer: "3"}
            exp_annotations: {summary: faulty receives malformed frames from validator 3}

  - interval: 1m
    input_series:
      - {series: 'nauset_refusals_total{job="nauset", instance="faulty", code="overloaded"}', values: '0+100x30'}
      - {series: 'nauset_refusals_total{job="nauset", instance="healthy", code="overloaded"}', values: '0 100x29'}
    alert_rule_test:
      - alertname: NausetOverloaded
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset, code: overloaded}
            exp_annotations: {summary: faulty refuses submissions because of overload}

  - interval: 1m
    input_series:
      - {series: 'nauset_credit_limited{job="nauset", instance="faulty", resource="client_cpu"}', values: '1x30'}
      - {series: 'nauset_credit_limited{job="nauset", instance="healthy", resource="client_cpu"}', values: '0x8 1 0x20'}
      - {series: 'nauset_member_overloaded{job="nauset", instance="faulty", member="7"}', values: '1x30'}
      - {series: 'nauset_member_overloaded{job="nauset", instance="faulty", member="8"}', values: '0x8 1 0x20'}
    alert_rule_test:
      - alertname: NausetCreditScarce
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset, resource: client_cpu}
            exp_annotations: {summary: faulty withholds credit; its limit is client_cpu}
      - alertname: NausetMemberOverloaded
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, job: nauset, member: "7"}
            exp_annotations: {summary: validators tell the gateways of member 7 to refuse instructions}

  - interval: 1m
    input_series:
      - {series: 'nauset_fsync_duration_seconds_sum{job="nauset", instance="faulty"}', values: '0+60x30'}
      - {series: 'nauset_fsync_duration_seconds_sum{job="nauset", instance="healthy"}', values: '0+6x30'}
      - {series: 'nauset_fsync_duration_seconds_count{job="nauset", instance="faulty"}', values: '0+600x30'}
      - {series: 'nauset_fsync_duration_seconds_count{job="nauset", instance="healthy"}', values: '0+1200x30'}
    alert_rule_test:
      - alertname: NausetFsyncSlow
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset}
            exp_annotations: {summary: faulty takes longer than a round for an average fsync}

  - interval: 1m
    input_series:
      - {series: 'nauset_heap_after_gc_bytes{job="nauset", instance="faulty"}', values: '80x30'}
      - {series: 'nauset_heap_after_gc_bytes{job="nauset", instance="healthy"}', values: '20x8 80x22'}
      - {series: 'nauset_heap_max_bytes{job="nauset", instance="faulty"}', values: '100x30'}
      - {series: 'nauset_heap_max_bytes{job="nauset", instance="healthy"}', values: '100x30'}
    alert_rule_test:
      - alertname: NausetHeapHigh
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset}
            exp_annotations: {summary: faulty retains over 70% of its heap}

  - interval: 1m
    input_series:
      - {series: 'process_files_open_files{job="nauset", instance="faulty"}', values: '900x30'}
      - {series: 'process_files_open_files{job="nauset", instance="healthy"}', values: '500x30'}
      - {series: 'process_files_max_files{job="nauset", instance="faulty"}', values: '1000x30'}
      - {series: 'process_files_max_files{job="nauset", instance="healthy"}', values: '1000x30'}
    alert_rule_test:
      - alertname: NausetOpenFilesHigh
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset}
            exp_annotations: {summary: faulty uses over 80% of its file descriptors}

  - interval: 1m
    input_series:
      - {series: 'nauset_disk_full{job="nauset", instance="faulty"}', values: '1x5'}
      - {series: 'nauset_disk_full{job="nauset", instance="healthy"}', values: '0x5'}
    alert_rule_test:
      - alertname: NausetDiskFull
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, instance: faulty, job: nauset}
            exp_annotations: {summary: "faulty signs nothing for lack of disk space"}

  - interval: 1m
    input_series:
      - {series: 'nauset_disk_free_bytes{job="nauset", instance="faulty"}', values: '180000-60x130'}
      - {series: 'nauset_disk_free_bytes{job="nauset", instance="healthy"}', values: '900000-60x130'}
      - {series: 'nauset_archive_free_bytes{job="nauset", instance="faulty"}', values: '525600-60x130'}
      - {series: 'nauset_archive_free_bytes{job="nauset", instance="healthy"}', values: '1000x130'}
    alert_rule_test:
      - alertname: NausetDiskFullWithinAWeek
        eval_time: 2h
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset, directory: data}
            exp_annotations: {summary: "faulty will fill its data disk in 2d 0h 0m 0s"}
          - exp_labels: {severity: warning, instance: faulty, job: nauset, directory: archive}
            exp_annotations: {summary: "faulty will fill its archive disk in 6d 0h 0m 0s"}

  - interval: 1m
    input_series:
      - {series: 'nauset_archive_failing{job="nauset", instance="faulty"}', values: '1x5'}
      - {series: 'nauset_archive_failing{job="nauset", instance="healthy"}', values: '1 0x4'}
    alert_rule_test:
      - alertname: NausetArchiveFailing
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, instance: faulty, job: nauset}
            exp_annotations: {summary: "faulty cannot use its archive, and retention has stopped"}

  - interval: 1m
    input_series:
      - {series: 'nauset_object_store_failing{job="nauset", instance="faulty"}', values: '1x20'}
      - {series: 'nauset_object_store_failing{job="nauset", instance="healthy"}', values: '0x14 1x5'}
      - {series: 'nauset_object_store_lag_files{job="nauset", instance="faulty"}', values: '101+6x20'}
      - {series: 'nauset_object_store_lag_files{job="nauset", instance="healthy"}', values: '1x20'}
    alert_rule_test:
      - alertname: NausetObjectStoreFailing
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: critical, instance: faulty, job: nauset}
            exp_annotations: {summary: "faulty cannot use its object store, or has found a damaged object"}
      - alertname: NausetObjectStoreLagging
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset}
            exp_annotations: {summary: "faulty has over 100 block files that are not uploaded"}

  - interval: 1m
    input_series:
      - {series: 'nauset_archive_lag_blocks{job="nauset", instance="faulty"}', values: '0+1200x30'}
      - {series: 'nauset_archive_lag_blocks{job="nauset", instance="healthy"}', values: '99x30'}
    alert_rule_test:
      - alertname: NausetArchiveLagging
        eval_time: 17m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset}
            exp_annotations: {summary: "faulty has over 1,000 blocks that are not archived"}

  - interval: 1m
    input_series:
      - {series: 'nauset_damaged_blocks_total{job="nauset", instance="faulty", directory="data"}', values: '0x5 1x5'}
      - {series: 'nauset_damaged_blocks_total{job="nauset", instance="healthy", directory="data"}', values: '3x11'}
      - {series: 'nauset_read_errors_total{job="nauset", instance="faulty", directory="data"}', values: '0x11'}
      - {series: 'nauset_read_errors_total{job="nauset", instance="healthy", directory="data"}', values: '0x11'}
      - {series: 'nauset_damaged_blocks_total{job="nauset", instance="faulty", directory="archive"}', values: '0x11'}
      - {series: 'nauset_read_errors_total{job="nauset", instance="faulty", directory="archive"}', values: '0x5 1x5'}
    alert_rule_test:
      - alertname: NausetDamageFound
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset, directory: data}
            exp_annotations: {summary: "faulty has had damage or read errors in its data directory"}
          - exp_labels: {severity: warning, instance: faulty, job: nauset, directory: archive}
            exp_annotations: {summary: "faulty has had damage or read errors in its archive directory"}

  - interval: 1m
    input_series:
      - {series: 'nauset_unrepaired_blocks{job="nauset", instance="faulty", directory="archive"}', values: '1x15'}
      - {series: 'nauset_unrepaired_blocks{job="nauset", instance="healthy", directory="archive"}', values: '1 0x14'}
    alert_rule_test:
      - alertname: NausetRepairStalled
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical, instance: faulty, job: nauset, directory: archive}
            exp_annotations: {summary: "faulty cannot repair blocks in its archive directory"}

  - interval: 1m
    input_series:
      - {series: 'nauset_scrubbed_bytes_total{job="nauset", instance="faulty", directory="data"}', values: '500x30'}
      - {series: 'nauset_scrubbed_bytes_total{job="nauset", instance="healthy", directory="data"}', values: '0+500x30'}
      - {series: 'nauset_scrub_passes_total{job="nauset", instance="faulty", directory="data"}', values: '1x30'}
      - {series: 'nauset_scrub_passes_total{job="nauset", instance="healthy", directory="data"}', values: '1x30'}
    alert_rule_test:
      - alertname: NausetScrubStalled
        eval_time: 25m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset, directory: data}
            exp_annotations: {summary: "faulty does not scrub its data directory"}

  - interval: 1m
    input_series:
      - {series: 'nauset_reconfiguring{job="nauset", instance="faulty"}', values: '1x15'}
      - {series: 'nauset_reconfiguring{job="nauset", instance="healthy"}', values: '1 0x14'}
    alert_rule_test:
      - alertname: NausetReconfigurationStalled
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset}
            exp_annotations: {summary: "faulty has an approved reconfiguration that does not complete"}

  - interval: 1m
    input_series:
      - {series: 'nauset_block_time_lag_seconds{job="nauset", instance="faulty"}', values: '5x10'}
      - {series: 'nauset_block_time_lag_seconds{job="nauset", instance="healthy"}', values: '5 2x9'}
      - {series: 'nauset_certified_height{job="nauset", instance="faulty"}', values: '0+120x10'}
      - {series: 'nauset_block_time_lag_seconds{job="nauset", instance="long-idle-rounds"}', values: '7.5x10'}
      - {series: 'nauset_certified_height{job="nauset", instance="long-idle-rounds"}', values: '0+24x10'}
    alert_rule_test:
      - alertname: NausetBlockTimeDiffers
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, instance: faulty, job: nauset}
            exp_annotations: {summary: "faulty has a clock that differs from block time"}
