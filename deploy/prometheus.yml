# What Prometheus needs to watch a secured cluster. Files are found beside this one.

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: trellis
    scheme: https
    tls_config:
      ca_file: ca.crt
    authorization:
      # trellis credential monitor --valid-for 365d > monitor.credential
      credentials_file: monitor.credential
    static_configs:
      - targets:
          - west-1.example.com:7001
          - central-1.example.com:7001
          - north-1.example.com:7001
          - south-1.example.com:7001
          - east-1.example.com:7001
