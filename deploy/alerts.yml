# Prometheus alerting rules. They expect the nodes' HTTP ports as the targets of the job "cdg".
groups:
  - name: cdg
    rules:
      - alert: CdgNodeDown
        expr: up{job="cdg"} == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: CdgNodeCutOff
        expr: cdg_member_reachable == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} receives nothing from node {{ $labels.member }}."
      - alert: CdgShardsUnavailable
        expr: cdg_leaderless_shards > 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} knows no host for some shards."
      - alert: CdgLogDiscarded
        # `increase` is 0 for a node that counts before its first scrape after an outage.
        expr: >
          increase(cdg_discarded_logs_total[1h]) > 0
          or (cdg_discarded_logs_total > 0 unless cdg_discarded_logs_total offset 1h)
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} discarded entries that a forced recovery replaced."
      - alert: CdgReplicaLagging
        expr: cdg_unhealthy_shards > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} sees shards with a missing or lagging replica."
      - alert: CdgDiskFilling
        # The first minutes of a new node are no trend.
        expr: >
          cdg_disk_available_bytes < 0.15 * cdg_disk_size_bytes
          or (predict_linear(cdg_disk_available_bytes[6h], 86400) < 0 and cdg_disk_available_bytes offset 10m)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} is 85% full, or will be full within a day."
      - alert: CdgNodeNeedsOperator
        expr: cdg_node_condition{condition=~"low_disk_space|full_disk|invalid_certificate|blocked_client_port|diverged_history|displaced_shards"} == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} has the condition {{ $labels.condition }}."
      - alert: CdgNodeDegraded
        expr: cdg_node_condition{condition=~"slow_disk|slow_responses|stalled_disk|damaged_data"} == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} has the condition {{ $labels.condition }}."
      - alert: CdgCertificateExpiring
        expr: cdg_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: { severity: warning }
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days."
      - alert: CdgDiskDamaged
        expr: >
          increase(cdg_damaged_blocks_total[1h]) > 0
          or (cdg_damaged_blocks_total > 0 unless cdg_damaged_blocks_total offset 1h)
          or cdg_disk_repairs_total > 0
        labels: { severity: warning }
        annotations:
          summary: "A checksum failed on the disk of {{ $labels.instance }}."
      - alert: CdgReplicasDiverged
        expr: increase(cdg_hash_mismatches_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Clients of {{ $labels.instance }} reported different states for one version."
      - alert: CdgMissingObjects
        expr: cdg_archive_missing_objects > 0
        labels: { severity: critical }
        annotations:
          summary: "The bucket of {{ $labels.instance }} lacks archived objects."
      - alert: CdgObjectStorageErrors
        expr: increase(cdg_archive_errors_total[10m]) > 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Requests of {{ $labels.instance }} to object storage are failing."
      - alert: CdgWrongHeadView
        expr: increase(cdg_head_view_mismatches_total[1h]) > 0
        labels: { severity: critical }
        annotations:
          summary: "Clients of {{ $labels.instance }} reported a wrong head view."
      - alert: CdgConnectionLimitReached
        expr: increase(cdg_excess_connections_total[5m]) > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is at max_connections."
