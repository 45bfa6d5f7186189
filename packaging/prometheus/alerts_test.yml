rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: A healthy cluster fires nothing
    interval: 1m
    input_series:
      - { series: 'up{job="cirrus", instance="a"}', values: 1x150 }
      - { series: 'cirrus_controller_nodes{role="router", state="active"}', values: 2x150 }
      - { series: 'cirrus_controller_nodes{role="host", state="draining"}', values: 1x150 }
      - { series: 'cirrus_controller_nodes{role="host", state="dead"}', values: 0x140 1x10 }
      - { series: 'cirrus_controller_unavailable_shards{instance="a"}', values: 0x150 }
      - { series: 'cirrus_controller_unavailable_shards{instance="stale"}', values: 9x150 }
      - { series: 'etcd_server_has_leader{job="cirrus", instance="a"}', values: 1x150 }
      - { series: 'etcd_server_has_leader{job="cirrus", instance="host"}', values: 0x150 }
      - { series: 'cirrus_controller_store_bytes{instance="a"}', values: 7x150 }
      - { series: 'cirrus_controller_store_max_bytes{instance="a"}', values: 10x150 }
      - { series: 'cirrus_node_disk_free_bytes{instance="a"}', values: 2x150 }
      - { series: 'cirrus_node_disk_size_bytes{instance="a"}', values: 10x150 }
      - { series: 'cirrus_node_disk_free_inodes{instance="a"}', values: 0x150 }
      - { series: 'cirrus_node_disk_inodes{instance="a"}', values: 0x150 }
      - { series: 'cirrus_node_certificate_expiry_timestamp_seconds{certificate="node"}', values: 2000000x150 }
      - { series: 'cirrus_controller_incomplete_artifacts', values: 0x150 }
      - { series: 'cirrus_router_errors_total{code="concurrency_limit"}', values: 0+500x150 }
      - { series: 'cirrus_router_errors_total{code="unavailable"}', values: 0+5x150 }
      - { series: 'cirrus_router_responses_total', values: 0+1000x150 }
      - { series: 'cirrus_host_wakes_total{kind="boot"}', values: 0+1x150 }
      - { series: 'cirrus_host_wakes_total{kind="resume"}', values: 0+1x150 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 145m, exp_samples: [] }

  - name: Each fault fires its alert
    interval: 1m
    input_series:
      - { series: 'up{job="cirrus", instance="a"}', values: 0x150 }
      - { series: 'cirrus_controller_nodes{role="router", state="active"}', values: 0x150 }
      - { series: 'cirrus_controller_nodes{role="host", state="dead"}', values: 1x150 }
      - { series: 'cirrus_controller_unavailable_shards{instance="a"}', values: 9x150 }
      - { series: 'etcd_server_has_leader{job="cirrus", instance="a"}', values: 0x150 }
      - { series: 'cirrus_controller_store_bytes{instance="a"}', values: 9x150 }
      - { series: 'cirrus_controller_store_max_bytes{instance="a"}', values: 10x150 }
      - { series: 'cirrus_node_disk_free_bytes{instance="a"}', values: 1x150 }
      - { series: 'cirrus_node_disk_size_bytes{instance="a"}', values: 20x150 }
      - { series: 'cirrus_node_disk_free_inodes{instance="b"}', values: 1x150 }
      - { series: 'cirrus_node_disk_inodes{instance="b"}', values: 20x150 }
      - { series: 'cirrus_node_certificate_expiry_timestamp_seconds{certificate="node"}', values: 1000000x150 }
      - { series: 'cirrus_controller_incomplete_artifacts', values: 1x150 }
      - { series: 'cirrus_router_errors_total{code="unavailable"}', values: 0+50x150 }
      - { series: 'cirrus_router_responses_total', values: 0+1000x150 }
      - { series: 'cirrus_host_wakes_total{kind="boot"}', values: 0+1x150 }
      - { series: 'cirrus_host_wakes_total{kind="resume"}', values: 0+20x150 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 145m
        exp_samples:
          - { labels: '{alertname="CirrusNodeDown"}', value: 1 }
          - { labels: '{alertname="CirrusNodesOutOfService"}', value: 1 }
          - { labels: '{alertname="CirrusNoRouter"}', value: 1 }
          - { labels: '{alertname="CirrusShardsUnavailable"}', value: 1 }
          - { labels: '{alertname="CirrusControllerHasNoLeader"}', value: 1 }
          - { labels: '{alertname="CirrusStoreNearlyFull"}', value: 1 }
          - { labels: '{alertname="CirrusDiskNearlyFull"}', value: 2 }
          - { labels: '{alertname="CirrusCertificateExpiresSoon"}', value: 1 }
          - { labels: '{alertname="CirrusArtifactsIncomplete"}', value: 1 }
          - { labels: '{alertname="CirrusRequestsRefused"}', value: 1 }
          - { labels: '{alertname="CirrusWakesBoot"}', value: 1 }
