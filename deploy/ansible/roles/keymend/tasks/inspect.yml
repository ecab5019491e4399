# Adds the host to the group keymend_repairs if its node is stopped or not ready, or its last restart
# has not finished.
- name: Check that the node runs and has finished its last restart
  ansible.builtin.shell: systemctl is-active --quiet keymend && test ! -e {{ keymend_stop_marker | quote }}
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

- name: Select the node for a repair
  ansible.builtin.group_by: { key: keymend_repairs }
  when: keymend_activity.rc != 0 or (keymend_report.rc == 0 and not (keymend_report.stdout | from_json).is_ready)
  changed_when: false
