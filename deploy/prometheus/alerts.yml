# Alerts for one party, whose nodes are all scraped as the job `trefoil`.
groups:
  - name: trefoil
    rules:
      - alert: TrefoilTampering
        expr: trefoil_alarms > 0
        labels: {severity: critical}
        annotations:
          summary: A proof has failed. Treat it as an attack or as faulty hardware, and tell the other parties.
      - alert: TrefoilShareLost
        expr: increase(trefoil_damaged_objects_total{ending="lost"}[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: Both holders lack a sound copy of an object. The log names it; restore it from a backup.
      - alert: TrefoilNoCoordinator
        expr: max by (job) (trefoil_in_charge) == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No coordinator of this party is in charge. Look at the coordinators and their catalog.
      - alert: TrefoilCannotTakeWork
        expr: trefoil_network_ready == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Some party is out of reach, has no worker, or fails its self-test. `trefoil status` says which.
      - alert: TrefoilSelfTestFails
        expr: trefoil_self_test_passed == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The self-test's {{ $labels.step }} step fails. The coordinator's log says why.
      - alert: TrefoilImpairedLink
        expr: trefoil_impaired_link == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The link from worker {{ $labels.from }} to {{ $labels.to }} is {{ $labels.impairment }}.
      - alert: TrefoilStoreMayLoseData
        expr: trefoil_store_warnings > 0
        labels: {severity: info}
        annotations:
          summary: The store may lose writes in a power cut. `trefoil status` says why.
      - alert: TrefoilNodeDown
        expr: up{job="trefoil"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node does not answer.
      - alert: TrefoilNodeNotReady
        expr: trefoil_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node runs but does not do its part. Its /readyz says why.
      - alert: TrefoilUnreachable
        expr: trefoil_probe_up == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: The coordinator cannot reach {{ $labels.target }}.
      - alert: TrefoilSlowAnswers
        expr: trefoil_probe_seconds > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A small question to {{ $labels.target }} takes over 250 ms.
      - alert: TrefoilSlowWorker
        expr: trefoil_worker_pace_ratio > on (job) group_left 2 * quantile by (job) (0.5, trefoil_worker_pace_ratio)
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A worker takes twice as long as the party's others.
      - alert: TrefoilQueriesFail
        expr: increase(trefoil_queries_total{ending="failed"}[15m]) > 2
        labels: {severity: warning}
        annotations:
          summary: Queries end as unavailable or tampered with.
      - alert: TrefoilLongQueue
        expr: trefoil_open_queries > 50
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Queries come faster than the workers answer them.
      - alert: TrefoilUploadsWait
        expr: trefoil_upload_wait_seconds > 3600
        labels: {severity: warning}
        annotations:
          summary: A batch has waited an hour for its snapshot.
      - alert: TrefoilMergeGivenUp
        expr: increase(trefoil_merges_total{ending="given_up"}[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: A merge failed four times. Look for a full disk.
      - alert: TrefoilSharesLent
        expr: increase(trefoil_lent_objects_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: Shares were lent to party {{ $labels.to }}. Ask its operator whether it was repairing its store, and with which key.
      - alert: TrefoilStoreLosesData
        expr: increase(trefoil_damaged_objects_total{ending="repaired"}[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: Objects were missing or damaged, and have been fetched again. Find out why.
      - alert: TrefoilMixedVersions
        expr: min by (job) (trefoil_protocol_version) != max by (job) (trefoil_protocol_version)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The party's nodes speak different protocols, and refuse each other.
      - alert: TrefoilCertificateExpires
        expr: trefoil_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        labels: {severity: warning}
        annotations:
          summary: A node's certificate expires within three weeks. Make its settings again.
