# The internal listeners of the nodes in ../systemd.
- targets: [host1:8430, host2:8430, host3:8430]
  labels: {role: metastore}
- targets: [host1:8431, host2:8431, host3:8431]
  labels: {role: object-store}
- targets: [host1:8432, host2:8432, host3:8432]
  labels: {role: queue}
- targets: [host1:8433, host2:8433, host3:8433]
  labels: {role: deduplicator}
- targets: [host1:8434, host2:8434, host3:8434]
  labels: {role: catalog}
- targets: [host1:8435, host2:8435, host3:8435]
  labels: {role: writer}
- targets: [host1:8436, host2:8436, host3:8436]
  labels: {role: compactor}
- targets: [host1:8437, host2:8437, host3:8437]
  labels: {role: query-worker}
- targets: [host1:8438, host2:8438, host3:8438]
  labels: {role: gateway}
