# Alert rules for a Cirrus cluster. They expect the admin listener of every node in the scrape job "cirrus".
# Check a change with: promtool test rules alerts_test.yml
groups:
  - name: cirrus
    rules:
      - alert: CirrusNodeDown
        expr: up{job="cirrus"} == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} does not answer its scrape"
          description: Run cirrus nodes and cirrus events --kind failure.

      - alert: CirrusNodesOutOfService
        expr: max by (role, state) (cirrus_controller_nodes{state=~"unhealthy|suspect|fenced|dead"}) > 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Nodes with role {{ $labels.role }} are {{ $labels.state }}: {{ $value }}"
          description: Repair them, or remove them with cirrus node remove.

      - alert: CirrusNoRouter
        expr: max(cirrus_controller_nodes{role="router", state="active"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: No router is in service
          description: No service can answer. Run cirrus nodes.

      - alert: CirrusShardsUnavailable
        expr: min(cirrus_controller_unavailable_shards) > 0
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Shards without an active home: {{ $value }}"
          description: Their services may refuse requests and deploys. Start or add hosts.

      - alert: CirrusControllerHasNoLeader
        expr: etcd_server_has_leader{job="cirrus"} == 0 and on (instance) cirrus_controller_store_max_bytes
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Controller {{ $labels.instance }} reaches no majority"
          description: Services continue, but without a majority nothing can be deployed or repaired.

      - alert: CirrusStoreNearlyFull
        expr: cirrus_controller_store_bytes / cirrus_controller_store_max_bytes > 0.8
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The store of {{ $labels.instance }} is {{ $value | humanizePercentage }} full"
          description: A full store refuses deploys. Delete services.

      - alert: CirrusDiskNearlyFull
        expr: >-
          cirrus_node_disk_free_bytes / cirrus_node_disk_size_bytes < 0.1
          or cirrus_node_disk_free_inodes / cirrus_node_disk_inodes < 0.1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "The disk of {{ $labels.instance }} has {{ $value | humanizePercentage }} of its space or inodes free"
          description: Free some space, enlarge the disk or add nodes.

      - alert: CirrusCertificateExpiresSoon
        expr: cirrus_node_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Certificate {{ $labels.certificate }} of {{ $labels.instance }} expires within 14 days"
          description: Replace a certificate file, or a domain's supplied certificate. A node renews its own and ACME certificates, and logs why it cannot.

      - alert: CirrusArtifactsIncomplete
        expr: cirrus_controller_incomplete_artifacts > 0
        for: 30m
        labels: { severity: critical }
        annotations:
          summary: "Artifacts that {{ $labels.instance }} cannot repair: {{ $value }}"
          description: Deploy their services again, or restore a backup.

      - alert: CirrusRequestsRefused
        # The other codes follow from a tenant's app or settings.
        expr: >-
          sum(rate(cirrus_router_errors_total{code=~"unavailable|no_capacity|queue_full|host_lost"}[5m]))
          / sum(rate(cirrus_router_responses_total[5m])) > 0.01
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "The platform fails {{ $value | humanizePercentage }} of requests"
          description: See cirrus_router_errors_total by code. no_capacity needs more hosts.

      - alert: CirrusWakesBoot
        # Above 1%, the 99th percentile of wakes is a boot. Raise the limit if tenants deploy with --suspend never.
        expr: >-
          sum(increase(cirrus_host_wakes_total{kind="boot"}[1h])) / sum(increase(cirrus_host_wakes_total[1h])) > 0.01
          and sum(increase(cirrus_host_wakes_total[1h])) >= 500
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "{{ $value | humanizePercentage }} of wakes boot"
          description: cirrus status says why a service is not suspended. Also check the disks and the restarts of hosts.
