# Adds the host to the group keymend_repairs if its node is stopped or not ready, its last restart
# has not finished, or its last start has not finished and it is silent or can be stopped with that group.
- name: Check that the node runs
  ansible.builtin.command: systemctl is-active --quiet keymend
  register: keymend_activity
  changed_when: false
  failed_when: false
  check_mode: false

- name: Read the node's status
  ansible.builtin.command:
    argv: ["{{ keymend_command }}", node, status, "{{ keymend_node_id | string }}", --json, "--cluster={{ keymend_cluster_file }}"]
  delegate_to: localhost
  become: false
  when: keymend_activity.rc == 0
  register: keymend_report
  changed_when: false
  # A node that does not answer can be behind a network fault, which no restart repairs.
  failed_when: false
  check_mode: false

# The marker of an earlier run would make `can-stop` refuse the repair of other nodes.
- name: Remove the marker of a ready node
  ansible.builtin.file: { path: "{{ keymend_stop_marker }}", state: absent }
  when: keymend_activity.rc == 0 and keymend_report.rc == 0 and (keymend_report.stdout | from_json).is_ready

- name: Check whether the node's last restart has finished
  ansible.builtin.stat: { path: "{{ keymend_restart_record }}" }
  register: keymend_record

- name: Check whether the node's last start has finished
  ansible.builtin.stat: { path: "{{ keymend_start_record }}" }
  register: keymend_start

- name: Select the node for a repair
  ansible.builtin.group_by: { key: keymend_repairs }
  when: >-
    keymend_activity.rc != 0 or keymend_record.stat.exists
    or (keymend_report.rc != 0 and keymend_start.stat.exists)
    or (keymend_report.rc == 0 and not (keymend_report.stdout | from_json).is_ready)
  changed_when: false

# A ready node can keep the cluster unhealthy too, but too many of them would make `can-stop` refuse all repairs.
- name: Select the ready nodes with an unfinished start
  when: keymend_start.stat.exists and 'keymend_repairs' not in group_names
  block:
    - name: Check that they can be stopped with the other repairs
      ansible.builtin.command:
        argv:
          - "{{ keymend_command }}"
          - cluster
          - can-stop
          - >-
            {{ ansible_play_hosts | map('extract', hostvars) | selectattr('keymend_start.stat.exists')
            | map(attribute='inventory_hostname') | union(groups.keymend_repairs | default([]))
            | map('extract', hostvars, 'keymend_node_id') | join(',') }}
          - --cluster={{ keymend_cluster_file }}
          - --client-key={{ keymend_client_key }}
      delegate_to: localhost
      become: false
      register: keymend_start_verdict
      changed_when: false
      failed_when: false
      check_mode: false

    - name: Select the started node for a repair
      ansible.builtin.group_by: { key: keymend_repairs }
      when: keymend_start_verdict.rc == 0
      changed_when: false
