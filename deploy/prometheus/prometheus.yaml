# Beside this file, with ZORVANE_SECRET set:
#   zorvane credentials ca > zorvane-ca.pem
#   zorvane credentials metrics-token > zorvane-token
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yaml]

scrape_configs:
  - job_name: zorvane
    scheme: https
    tls_config:
      ca_file: zorvane-ca.pem
      server_name: node.zorvane.internal
    authorization:
      credentials_file: zorvane-token
    file_sd_configs:
      - files: [targets.yaml]
