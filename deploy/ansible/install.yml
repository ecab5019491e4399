# Installs and starts the nodes, and writes the list for `keymend layout add-nodes`.
- name: Install the nodes
  hosts: keymend
  become: true
  gather_facts: false
  any_errors_fatal: true
  roles: [keymend]
  tasks:
    - name: Format the node's row
      ansible.builtin.set_fact:
        keymend_row: >-
          {{ [keymend_node_id, keymend_zone, keymend_host ~ ':' ~ keymend_peer_port, keymend_host ~ ':' ~ keymend_api_port,
              keymend_status.stdout.split() | last] | join(',') }}

    - name: Write nodes.csv beside the cluster file
      ansible.builtin.copy:
        dest: "{{ keymend_cluster_file | dirname }}/nodes.csv"
        mode: "0644"
        content: |
          node_id,zone,peer_address,api_address,public_key
          {% for name in ansible_play_hosts %}
          {{ hostvars[name].keymend_row }}
          {% endfor %}
      delegate_to: localhost
      become: false
      run_once: true
