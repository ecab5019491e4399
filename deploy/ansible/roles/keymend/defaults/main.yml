# The inventory must set these; docs/reference/ansible.md describes them.
#   keymend_binary, keymend_cluster_file, keymend_client_key, keymend_escrow_command
#   keymend_node_id, keymend_zone

keymend_host: "{{ ansible_host | default(inventory_hostname) }}"
keymend_listen_ip: 0.0.0.0
keymend_peer_port: 7400
keymend_api_port: 7401
keymend_metrics_listen: 127.0.0.1:9400
# Further lines of node.toml.
keymend_settings: ""
# The command on the control machine. keymend_binary can be of another platform.
keymend_command: keymend
keymend_wait_timeout: 10m
