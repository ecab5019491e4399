# The checksums follow the start, so an interrupted run leaves the node marked for a restart.
- name: Start the node with the installed files
  ansible.builtin.shell: |
    set -e
    systemctl daemon-reload
    systemctl enable keymend
    systemctl restart keymend
    sha256sum /usr/local/bin/keymend /etc/keymend/node.toml /etc/systemd/system/keymend.service > /etc/keymend/started.sha256
  changed_when: true
