# A start for one party's Prometheus. The targets are the addresses given to `trefoil node --monitor`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: trefoil
    static_configs:
      - targets: [a.example.org:7409, b.example.org:7409, 198.51.100.7:7409]
