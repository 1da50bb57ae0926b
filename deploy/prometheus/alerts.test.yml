# Each alert is quiet just before it should fire, and then fires: `promtool test rules alerts.test.yml`.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'trefoil_alarms{job="trefoil", instance="a"}', values: 0 0 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: TrefoilTampering}
      - eval_time: 2m
        alertname: TrefoilTampering
        exp_alerts:
          - exp_labels: {job: trefoil, severity: critical, instance: a}
            exp_annotations:
              summary: A proof has failed. Treat it as an attack or as faulty hardware, and tell the other parties.
  - interval: 1m
    input_series:
      - {series: 'trefoil_damaged_objects_total{job="trefoil", instance="a", ending="lost"}', values: 0 0 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: TrefoilShareLost}
      - eval_time: 2m
        alertname: TrefoilShareLost
        exp_alerts:
          - exp_labels: {job: trefoil, severity: critical, instance: a, ending: lost}
            exp_annotations:
              summary: Both holders lack a sound copy of an object. The log names it; restore it from a backup.
  - interval: 1m
    input_series:
      - {series: 'trefoil_lent_objects_total{job="trefoil", instance="a", to="1"}', values: 0 0 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: TrefoilSharesLent}
      - eval_time: 2m
        alertname: TrefoilSharesLent
        exp_alerts:
          - exp_labels: {job: trefoil, severity: warning, instance: a, to: "1"}
            exp_annotations:
              summary: Shares were lent to party 1. Ask its operator whether it was repairing its store, and with which key.
  - interval: 1m
    input_series:
      - {series: 'trefoil_in_charge{job="trefoil", instance="a"}', values: 1 0x9}
      - {series: 'trefoil_in_charge{job="trefoil", instance="b"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 2m, alertname: TrefoilNoCoordinator}
      - eval_time: 3m
        alertname: TrefoilNoCoordinator
        exp_alerts:
          - exp_labels: {job: trefoil, severity: critical}
            exp_annotations:
              summary: No coordinator of this party is in charge. Look at the coordinators and their catalog.
  - interval: 1m
    input_series:
      - {series: 'trefoil_network_ready{job="trefoil", instance="a"}', values: 1 0x9}
    alert_rule_test:
      - {eval_time: 2m, alertname: TrefoilCannotTakeWork}
      - eval_time: 3m
        alertname: TrefoilCannotTakeWork
        exp_alerts:
          - exp_labels: {job: trefoil, severity: critical, instance: a}
            exp_annotations:
              summary: Some party is out of reach, has no worker, or fails its self-test. `trefoil status` says which.
  - interval: 1m
    input_series:
      - {series: 'up{job="trefoil", instance="a"}', values: 1 0x9}
    alert_rule_test:
      - {eval_time: 5m, alertname: TrefoilNodeDown}
      - eval_time: 6m
        alertname: TrefoilNodeDown
        exp_alerts:
          - exp_labels: {job: trefoil, severity: warning, instance: a}
            exp_annotations:
              summary: A node does not answer.
  - interval: 1m
    input_series:
      - {series: 'trefoil_ready{job="trefoil", instance="a"}', values: 1 0x9}
    alert_rule_test:
      - {eval_time: 5m, alertname: TrefoilNodeNotReady}
      - eval_time: 6m
        alertname: TrefoilNodeNotReady
        exp_alerts:
          - exp_labels: {job: trefoil, severity: warning, instance: a}
            exp_annotations:
              summary: A node runs but does not do its part. Its /readyz says why.
  - interval: 1m
    input_series:
      - {series: 'trefoil_probe_up{job="trefoil", instance="a", target="store"}', values: 1 0x9}
    alert_rule_test:
      - {eval_time: 2m, alertname: TrefoilUnreachable}
      - eval_time: 3m
        alertname: TrefoilUnreachable
        exp_alerts:
          - exp_labels: {job: trefoil, severity: warning, instance: a, target: store}
            exp_annotations:
              summary: The coordinator cannot reach store.
  - interval: 1m
    input_series:
      - {series: 'trefoil_probe_seconds{job="trefoil", instance="a", target="party-2"}', values: 0.01 0.4x19}
    alert_rule_test:
      - {eval_time: 10m, alertname: TrefoilSlowAnswers}
      - eval_time: 11m
        alertname: TrefoilSlowAnswers
        exp_alerts:
          - exp_labels: {job: trefoil, severity: warning, instance: a, target: party-2}
            exp_annotations:
              summary: A small question to party-2 takes over 250 ms.
  - interval: 1m
    input_series:
      - {series: 'trefoil_worker_pace_ratio{job="trefoil", instance="a"}', values: 1 3x19}
      - {series: 'trefoil_worker_pace_ratio{job="trefoil", instance="b"}', values: 1x20}
      - {series: 'trefoil_worker_pace_ratio{job="trefoil", instance="c"}', values: 1.2x20}
    alert_rule_test:
      - {eval_time: 10m, alertname: TrefoilSlowWorker}
      - eval_time: 11m
        alertname: TrefoilSlowWorker
        exp_alerts:
          - exp_labels: {job: trefoil, severity: warning, instance: a}
            exp_annotations:
              summary: A worker takes twice as long as the party's others.
  - interval: 1m
    input_series:
      - {series: 'trefoil_queries_total{job="trefoil", instance="a", ending="failed"}', values: 0 1 1 4}
    alert_rule_test:
      - {eval_time: 2m, alertname: TrefoilQueriesFail}
      - eval_time: 3m
        alertname: TrefoilQueriesFail
        exp_alerts:
          - exp_labels: {job: trefoil, severity: warning, instance: a, ending: failed}
            exp_annotations:
              summary: Queries end as unavailable or tampered with.
  - interval: 1m
    input_series:
      - {series: 'trefoil_open_queries{job="trefoil", instance="a"}', values: 3 80x19}
    alert_rule_test:
      - {eval_time: 10m, alertname: TrefoilLongQueue}
      - eval_time: 11m
        alertname: TrefoilLongQueue
        exp_alerts:
          - exp_labels: {job: trefoil, severity: warning, instance: a}
            exp_annotations:
              summary: Queries come faster than the workers answer them.
  - interval: 1m
    input_series:
      - {series: 'trefoil_upload_wait_seconds{job="trefoil", instance="a"}', values: 3500+60x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: TrefoilUploadsWait}
      - eval_time: 2m
        alertname: TrefoilUploadsWait
        exp_alerts:
          - exp_labels: {job: trefoil, severity: warning, instance: a}
            exp_annotations:
              summary: A batch has waited an hour for its snapshot.
  - interval: 1m
    input_series:
      - {series: 'trefoil_merges_total{job="trefoil", instance="a", ending="given_up"}', values: 0 0 1}
    alert_rule_test:
      - {eval_time: 1m, alertname: TrefoilMergeGivenUp}
      - eval_time: 2m
        alertname: TrefoilMergeGivenUp
        exp_alerts:
          - exp_labels: {job: trefoil, severity: warning, instance: a, ending: given_up}
            exp_annotations:
              summary: A merge failed four times. Look for a full disk.
  - interval: 1m
    input_series:
      - {series: 'trefoil_damaged_objects_total{job="trefoil", instance="a", ending="repaired"}', values: 0 0 5}
    alert_rule_test:
      - {eval_time: 1m, alertname: TrefoilStoreLosesData}
      - eval_time: 2m
        alertname: TrefoilStoreLosesData
        exp_alerts:
          - exp_labels: {job: trefoil, severity: warning, instance: a, ending: repaired}
            exp_annotations:
              summary: Objects were missing or damaged, and have been fetched again. Find out why.
  - interval: 1m
    input_series:
      - {series: 'trefoil_protocol_version{job="trefoil", instance="a"}', values: 3 4x19}
      - {series: 'trefoil_protocol_version{job="trefoil", instance="b"}', values: 3x20}
    alert_rule_test:
      - {eval_time: 15m, alertname: TrefoilMixedVersions}
      - eval_time: 16m
        alertname: TrefoilMixedVersions
        exp_alerts:
          - exp_labels: {job: trefoil, severity: warning}
            exp_annotations:
              summary: The party's nodes speak different protocols, and refuse each other.
  - interval: 1m
    input_series:
      - {series: 'trefoil_certificate_expiry_timestamp_seconds{job="trefoil", instance="a"}', values: 1814490x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: TrefoilCertificateExpires}
      - eval_time: 2m
        alertname: TrefoilCertificateExpires
        exp_alerts:
          - exp_labels: {job: trefoil, severity: warning, instance: a}
            exp_annotations:
              summary: A node's certificate expires within three weeks. Make its settings again.
  - interval: 1m
    input_series:
      - {series: 'trefoil_self_test_passed{job="trefoil", instance="a", step="store"}', values: 1 0x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: TrefoilSelfTestFails}
      - eval_time: 2m
        alertname: TrefoilSelfTestFails
        exp_alerts:
          - exp_labels: {job: trefoil, instance: a, severity: critical, step: store}
            exp_annotations:
              summary: The self-test's store step fails. The coordinator's log says why.
  - interval: 1m
    input_series:
      - {series: 'trefoil_impaired_link{job="trefoil", instance="a", from="w1", to="its store", impairment="dead"}', values: 1x5}
    alert_rule_test:
      - {eval_time: 1m, alertname: TrefoilImpairedLink}
      - eval_time: 2m
        alertname: TrefoilImpairedLink
        exp_alerts:
          - exp_labels: {job: trefoil, instance: a, severity: warning, from: w1, to: its store, impairment: dead}
            exp_annotations:
              summary: The link from worker w1 to its store is dead.
  - interval: 1m
    input_series:
      - {series: 'trefoil_store_warnings{job="trefoil", instance="a"}', values: 0 1x5}
    alert_rule_test:
      - {eval_time: 0m, alertname: TrefoilStoreMayLoseData}
      - eval_time: 1m
        alertname: TrefoilStoreMayLoseData
        exp_alerts:
          - exp_labels: {job: trefoil, instance: a, severity: info}
            exp_annotations:
              summary: The store may lose writes in a power cut. `trefoil status` says why.
