# Add these to your own Prometheus. The rules expect one job for each cluster, whose name starts with `unzoned`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: unzoned
    scheme: https
    authorization:
      credentials_file: /etc/unzoned/cluster/metrics.token
    tls_config:
      ca_file: /etc/unzoned/cluster/ca.pem
      # Every node's certificate has this name, whose first part is the cluster's.
      server_name: unzoned.unzoned.internal
    # On Kubernetes. Elsewhere, list the admin ports under `static_configs`.
    dns_sd_configs:
      - names: [_admin._tcp.nodes.unzoned.svc.cluster.local]
