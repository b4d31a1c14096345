# Scrapes three store nodes and their services with a credential of role operator.
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: jovial
    scheme: https
    tls_config:
      ca_file: /etc/jovial/tls/prometheus/ca.crt
      cert_file: /etc/jovial/tls/prometheus/tls.crt
      key_file: /etc/jovial/tls/prometheus/tls.key
      server_name: store.jovial.internal
    static_configs:
      - targets: ["store-1.example.com:7480", "store-2.example.com:7480", "store-3.example.com:7480"]
  - job_name: jovial-services
    scheme: https
    tls_config:
      ca_file: /etc/jovial/tls/prometheus/ca.crt
      cert_file: /etc/jovial/tls/prometheus/tls.crt
      key_file: /etc/jovial/tls/prometheus/tls.key
      server_name: monitoring.jovial.internal
    static_configs:
      - targets: ["session-1.example.com:7481", "controller-1.example.com:7482", "worker-1.example.com:7483"]
      - targets: ["relay-1.example.com:7484"]
