# started.stat follows the start, so an interrupted run leaves the node marked for a restart.
- name: Start the node with the installed files
  ansible.builtin.shell: |
    set -e
    systemctl daemon-reload
    systemctl enable keymend
    systemctl restart keymend
    {{ keymend_stat_command }} > /etc/keymend/started.stat
  changed_when: true
