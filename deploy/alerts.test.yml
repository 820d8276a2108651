# promtool test rules alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: CdgNodeDown
    interval: 1m
    input_series:
      - series: up{job="cdg",instance="node1"}
        values: 1x4 0x25
    alert_rule_test:
      - { eval_time: 4m, alertname: CdgNodeDown }
      - eval_time: 25m
        alertname: CdgNodeDown
        exp_alerts:
          - exp_labels: { job: "cdg", instance: "node1", severity: "critical" }
            exp_annotations: { summary: "node1 does not answer." }
  - name: CdgNodeCutOff
    interval: 1m
    input_series:
      - series: cdg_member_reachable{job="cdg",instance="node1",member="2"}
        values: 1x4 0x25
    alert_rule_test:
      - { eval_time: 4m, alertname: CdgNodeCutOff }
      - eval_time: 25m
        alertname: CdgNodeCutOff
        exp_alerts:
          - exp_labels: { job: "cdg", instance: "node1", member: "2", severity: "warning" }
            exp_annotations: { summary: "node1 receives nothing from node 2." }
  - name: CdgShardsUnavailable
    interval: 1m
    input_series:
      - series: cdg_leaderless_shards{job="cdg",instance="node1"}
        values: 0 9 0 0 0 9x25
    alert_rule_test:
      - { eval_time: 4m, alertname: CdgShardsUnavailable }
      - eval_time: 25m
        alertname: CdgShardsUnavailable
        exp_alerts:
          - exp_labels: { job: "cdg", instance: "node1", severity: "critical" }
            exp_annotations: { summary: "node1 knows no host for some shards." }
  - name: CdgReplicaLagging
    interval: 1m
    input_series:
      - series: cdg_unhealthy_shards{job="cdg",instance="node1"}
        values: 3x30
    alert_rule_test:
      - { eval_time: 4m, alertname: CdgReplicaLagging }
      - eval_time: 25m
        alertname: CdgReplicaLagging
        exp_alerts:
          - exp_labels: { job: "cdg", instance: "node1", severity: "warning" }
            exp_annotations: { summary: "node1 sees shards with a missing or lagging replica." }
  - name: CdgDiskFilling
    interval: 1m
    input_series:
      - series: cdg_disk_available_bytes{job="cdg",instance="node1"}
        values: 900-1x30
      - series: cdg_disk_size_bytes{job="cdg",instance="node1"}
        values: 1000x30
    alert_rule_test:
      - { eval_time: 4m, alertname: CdgDiskFilling }
      - eval_time: 25m
        alertname: CdgDiskFilling
        exp_alerts:
          - exp_labels: { job: "cdg", instance: "node1", severity: "warning" }
            exp_annotations: { summary: "The disk of node1 is 85% full, or will be full within a day." }
  - name: CdgNodeNeedsOperator
    interval: 1m
    input_series:
      - series: cdg_node_condition{job="cdg",instance="node1",condition="low_disk_space"}
        values: 0x4 1x25
    alert_rule_test:
      - { eval_time: 4m, alertname: CdgNodeNeedsOperator }
      - eval_time: 25m
        alertname: CdgNodeNeedsOperator
        exp_alerts:
          - exp_labels: { job: "cdg", instance: "node1", condition: "low_disk_space", severity: "critical" }
            exp_annotations: { summary: "node1 has the condition low_disk_space." }
  - name: CdgNodeDegraded
    interval: 1m
    input_series:
      - series: cdg_node_condition{job="cdg",instance="node1",condition="slow_disk"}
        values: 1x30
    alert_rule_test:
      - { eval_time: 4m, alertname: CdgNodeDegraded }
      - eval_time: 25m
        alertname: CdgNodeDegraded
        exp_alerts:
          - exp_labels: { job: "cdg", instance: "node1", condition: "slow_disk", severity: "warning" }
            exp_annotations: { summary: "node1 has the condition slow_disk." }
  - name: CdgCertificateExpiring
    interval: 1m
    input_series:
      - series: cdg_certificate_expiry_timestamp_seconds{job="cdg",instance="node1"}
        values: 1210200x30
    alert_rule_test:
      - { eval_time: 4m, alertname: CdgCertificateExpiring }
      - eval_time: 25m
        alertname: CdgCertificateExpiring
        exp_alerts:
          - exp_labels: { job: "cdg", instance: "node1", severity: "warning" }
            exp_annotations: { summary: "The certificate of node1 expires within 14 days." }
  - name: CdgDiskDamaged
    interval: 1m
    input_series:
      - series: cdg_damaged_blocks_total{job="cdg",instance="node1"}
        values: 0x4 1x25
    alert_rule_test:
      - { eval_time: 4m, alertname: CdgDiskDamaged }
      - eval_time: 25m
        alertname: CdgDiskDamaged
        exp_alerts:
          - exp_labels: { job: "cdg", instance: "node1", severity: "warning" }
            exp_annotations: { summary: "A checksum failed on the disk of node1." }
  - name: CdgLogDiscarded for a first sample above 0
    interval: 1m
    input_series:
      - series: cdg_discarded_logs_total{job="cdg",instance="node1"}
        values: _x10 4x70
    alert_rule_test:
      - eval_time: 10m
        alertname: CdgLogDiscarded
        exp_alerts:
          - exp_labels: { job: "cdg", instance: "node1", severity: "warning" }
            exp_annotations: { summary: "node1 discarded entries that a forced recovery replaced." }
      - { eval_time: 75m, alertname: CdgLogDiscarded }
  - name: CdgDiskDamaged for a first sample above 0
    interval: 1m
    input_series:
      - series: cdg_damaged_blocks_total{job="cdg",instance="node1"}
        values: _x10 4x70
    alert_rule_test:
      - eval_time: 10m
        alertname: CdgDiskDamaged
        exp_alerts:
          - exp_labels: { job: "cdg", instance: "node1", severity: "warning" }
            exp_annotations: { summary: "A checksum failed on the disk of node1." }
      - { eval_time: 75m, alertname: CdgDiskDamaged }
  - name: CdgReplicasDiverged
    interval: 1m
    input_series:
      - series: cdg_hash_mismatches_total{job="cdg",instance="node1"}
        values: 0x4 1x25
    alert_rule_test:
      - { eval_time: 4m, alertname: CdgReplicasDiverged }
      - eval_time: 25m
        alertname: CdgReplicasDiverged
        exp_alerts:
          - exp_labels: { job: "cdg", instance: "node1", severity: "critical" }
            exp_annotations: { summary: "Clients of node1 reported different states for one version." }
  - name: CdgWrongHeadView
    interval: 1m
    input_series:
      - series: cdg_head_view_mismatches_total{job="cdg",instance="node1"}
        values: 0x4 1x25
    alert_rule_test:
      - { eval_time: 4m, alertname: CdgWrongHeadView }
      - eval_time: 25m
        alertname: CdgWrongHeadView
        exp_alerts:
          - exp_labels: { job: "cdg", instance: "node1", severity: "critical" }
            exp_annotations: { summary: "Clients of node1 reported a wrong head view." }
  - name: CdgConnectionLimitReached
    interval: 1m
    input_series:
      - series: cdg_excess_connections_total{job="cdg",instance="node1"}
        values: 0x4 1+1x25
    alert_rule_test:
      - { eval_time: 4m, alertname: CdgConnectionLimitReached }
      - eval_time: 25m
        alertname: CdgConnectionLimitReached
        exp_alerts:
          - exp_labels: { job: "cdg", instance: "node1", severity: "warning" }
            exp_annotations: { summary: "node1 is at max_connections." }
