# Alerting rules for validators scraped under job="nauset". docs/monitoring.md says what to do about each.
groups:
  - name: nauset
    rules:
      - alert: NausetValidatorDown
        expr: up{job="nauset"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes"

      - alert: NausetFinalityStalled
        expr: nauset_checkpoint_age_seconds > 10
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no recent checkpoint"

      - alert: NausetBlockTimeDiffers
        # A block is certified up to four rounds after its time, and idle rounds may be long.
        expr: |
          abs(nauset_block_time_lag_seconds) > 3
            unless (nauset_block_time_lag_seconds > 0) < 1 + 4 / irate(nauset_certified_height[5m])
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has a clock that differs from block time"

      - alert: NausetFinalitySlow
        expr: |
          sum by (instance) (rate(nauset_finality_latency_seconds_bucket{le=~"3|3\\.0"}[5m]))
            / sum by (instance) (rate(nauset_finality_latency_seconds_count[5m])) < 0.99
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} finalizes under 99% of envelopes within 3 s"

      - alert: NausetQuorumMarginExhausted
        expr: nauset_quorum_margin <= 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} sees no validator to spare"

      - alert: NausetForkDetected
        expr: max by (peer) (nauset_peer_muted) == 1 or nauset_muted == 1
        labels: {severity: critical}
        annotations:
          summary: "Validator {{ or $labels.peer $labels.instance }} signed conflicting units"

      - alert: NausetDiskNearlyFull
        expr: nauset_disk_nearly_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses submissions for lack of disk space"

      - alert: NausetDiskFull
        expr: nauset_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} signs nothing for lack of disk space"

      - alert: NausetDiskFilling
        expr: predict_linear(nauset_disk_free_bytes[30m], 6 * 3600) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will fill its disk within 6 hours"

      # A day averages over the daily load. There is no series while the free space does not shrink.
      - record: nauset:disk_time_until_full:seconds
        expr: nauset_disk_free_bytes / (-deriv(nauset_disk_free_bytes[1d]) > 0)
        labels: {directory: data}

      - record: nauset:disk_time_until_full:seconds
        expr: nauset_archive_free_bytes / (-deriv((nauset_archive_free_bytes >= 0)[1d:1m]) > 0)
        labels: {directory: archive}

      - alert: NausetDiskFullWithinAWeek
        expr: nauset:disk_time_until_full:seconds < 7 * 86400
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} will fill its {{ $labels.directory }} disk in {{ $value | humanizeDuration }}"

      - alert: NausetArchiveFailing
        expr: nauset_archive_failing == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use its archive, and retention has stopped"

      - alert: NausetArchiveLagging
        expr: nauset_archive_lag_blocks > 1000
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has over 1,000 blocks that are not archived"

      - alert: NausetObjectStoreFailing
        expr: nauset_object_store_failing == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use its object store, or has found a damaged object"

      - alert: NausetObjectStoreLagging
        expr: nauset_object_store_lag_files > 100
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has over 100 block files that are not uploaded"

      - alert: NausetDamageFound
        expr: increase(nauset_damaged_blocks_total[1h]) + increase(nauset_read_errors_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has had damage or read errors in its {{ $labels.directory }} directory"

      - alert: NausetRepairStalled
        expr: nauset_unrepaired_blocks > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot repair blocks in its {{ $labels.directory }} directory"

      - alert: NausetScrubStalled
        expr: increase(nauset_scrubbed_bytes_total[10m]) + increase(nauset_scrub_passes_total[10m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not scrub its {{ $labels.directory }} directory"

      - alert: NausetReconfigurationStalled
        expr: nauset_reconfiguring == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has an approved reconfiguration that does not complete"

      - alert: NausetNotActive
        expr: nauset_phase{phase="active"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not joined the cluster"

      - alert: NausetNotSigning
        expr: nauset_signing_stopped == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} signs no units while the cluster advances"

      - alert: NausetHistoryUnobtainable
        expr: delta(nauset_unobtainable_blocks[1h]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks blocks that no peer supplies"

      - alert: NausetHistoryIncomplete
        expr: nauset_missing_blocks > 0 and changes(nauset_missing_blocks[10m]) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} makes no progress in fetching old blocks"

      - alert: NausetPeerDisconnected
        expr: nauset_peer_connected == 0 unless nauset_peer_muted == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no connection to validator {{ $labels.peer }}"

      - alert: NausetPeerLagging
        expr: nauset_peer_lag_rounds > 100 and nauset_peer_connected == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} receives no current units from validator {{ $labels.peer }}"

      - alert: NausetMalformedPeerFrames
        expr: increase(nauset_peer_malformed_frames_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} receives malformed frames from validator {{ $labels.peer }}"

      - alert: NausetOverloaded
        expr: rate(nauset_refusals_total{code="overloaded"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses submissions because of overload"

      - alert: NausetCreditScarce
        expr: avg_over_time(nauset_credit_limited[2m]) > 0.5
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} withholds credit; its limit is {{ $labels.resource }}"

      - alert: NausetMemberOverloaded
        expr: avg by (job, member) (avg_over_time(nauset_member_overloaded[2m])) > 1 / 3
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "validators tell the gateways of member {{ $labels.member }} to refuse instructions"

      - alert: NausetFsyncSlow
        expr: rate(nauset_fsync_duration_seconds_sum[5m]) / rate(nauset_fsync_duration_seconds_count[5m]) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} takes longer than a round for an average fsync"

      - alert: NausetHeapHigh
        expr: min_over_time(nauset_heap_after_gc_bytes[5m]) / nauset_heap_max_bytes > 0.7
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} retains over 70% of its heap"

      - alert: NausetOpenFilesHigh
        expr: process_files_open_files{job="nauset"} / process_files_max_files{job="nauset"} > 0.8
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} uses over 80% of its file descriptors"
