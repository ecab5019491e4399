# Installs the files, and starts a node that is not running. It stops no node, and erases nothing.
- name: Inspect the data volume and the credential
  ansible.builtin.shell: |
    mountpoint --quiet /var/lib/keymend && echo is_mounted
    test -e /var/lib/keymend/identity && echo is_initialized
    test -e /etc/keymend/sealing-key.cred && echo has_credential
    systemctl is-active --quiet keymend && echo is_running
    true
  register: keymend_state
  changed_when: false
  check_mode: false

- name: Require a data volume
  ansible.builtin.fail: { msg: "Mount the node's own volume at /var/lib/keymend." }
  when: "'is_mounted' not in keymend_state.stdout"

- name: Require the sealing key of existing data
  ansible.builtin.fail: { msg: "The volume has a node's data, so restore /etc/keymend/sealing-key.cred from the escrow." }
  when: "'is_initialized' in keymend_state.stdout and 'has_credential' not in keymend_state.stdout"

- name: Require a unique name for the escrow of a new sealing key
  ansible.builtin.fail:
    msg: >-
      keymend_escrow_command must store the key under $KEYMEND_ESCROW_NAME. With a fixed name, it would
      overwrite the sealing key of the node's earlier disk and backups.
  when: "'has_credential' not in keymend_state.stdout and 'KEYMEND_ESCROW_NAME' not in keymend_escrow_command"

- name: Create the user
  ansible.builtin.user: { name: keymend, system: true, create_home: false, shell: /usr/sbin/nologin }

- name: Create the configuration directory
  ansible.builtin.file: { path: /etc/keymend, state: directory, mode: "0755" }

- name: Generate and escrow the sealing key
  # The key never reaches the control machine. The credential exists only after the escrow has succeeded.
  ansible.builtin.shell:
    cmd: |
      set -euo pipefail
      umask 077
      key=$(od -An -tx1 -N32 /dev/urandom | tr -dc 0-9a-f)
      KEYMEND_ESCROW_NAME=$(uname -n)-$(date -u +%Y%m%dT%H%M%SZ)-$(od -An -tx1 -N4 /dev/urandom | tr -dc 0-9a-f)
      export KEYMEND_ESCROW_NAME
      printf %s "$key" | bash -o pipefail -ec {{ keymend_escrow_command | quote }} > /dev/null
      printf %s "$key" | systemd-creds encrypt --name=sealing-key - sealing-key.new
      sync sealing-key.new
      mv sealing-key.new sealing-key.cred
      sync .
    executable: /bin/bash
    chdir: /etc/keymend
    creates: sealing-key.cred

- name: Install the files
  ansible.builtin.copy: { src: "{{ item.source }}", dest: "{{ item.target }}", mode: "{{ item.mode }}", validate: "{{ item.check | default(omit) }}" }
  loop:
    - { source: "{{ keymend_binary }}", target: /usr/local/bin/keymend, mode: "0755", check: "%s --version" }
    - { source: "{{ keymend_cluster_file }}", target: /etc/keymend/cluster.json, mode: "0644" }
    - { source: keymend.service, target: /etc/systemd/system/keymend.service, mode: "0644" }
  loop_control: { label: "{{ item.target }}" }

- name: Write the configuration
  ansible.builtin.template: { src: node.toml.j2, dest: /etc/keymend/node.toml, mode: "0644" }

- name: Start the node
  ansible.builtin.include_tasks: start.yml
  when: "'is_running' not in keymend_state.stdout"

- name: Read the node's public key
  ansible.builtin.command: systemctl show --value --property StatusText keymend
  register: keymend_status
  changed_when: false
  check_mode: false
