# Otherwise a rollback would wait for a node that this start leaves silent.
- name: Record the start until the cluster is healthy
  ansible.builtin.file: { path: "{{ keymend_start_record }}", state: touch, follow: false, mode: "0644" }
  when: keymend_is_upgrade | default(false)

# started.stat follows the start, so an interrupted run leaves the node marked for a restart.
- name: Start the node with the installed files
  ansible.builtin.shell: |
    set -e
    systemctl daemon-reload
    systemctl enable keymend
    systemctl restart keymend
    {{ keymend_stat_command }} > /etc/keymend/started.stat
  changed_when: true
