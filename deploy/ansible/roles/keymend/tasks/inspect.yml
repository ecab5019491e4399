# Adds the host to the group keymend_repairs if its node is stopped or not ready, its last restart
# has not finished, or it does not answer after an unfinished start.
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

- name: Check whether the last start of a silent node has finished
  ansible.builtin.stat: { path: "{{ keymend_start_record }}" }
  when: keymend_activity.rc == 0 and keymend_report.rc != 0
  register: keymend_silent_start

- name: Select the node for a repair
  ansible.builtin.group_by: { key: keymend_repairs }
  when: >-
    keymend_activity.rc != 0 or keymend_record.stat.exists
    or (keymend_report.rc != 0 and keymend_silent_start.stat.exists)
    or (keymend_report.rc == 0 and not (keymend_report.stdout | from_json).is_ready)
  changed_when: false
