# Applies another keymend_binary or other settings to a running cluster, also for a rollback.
- name: Find the nodes that need a repair
  hosts: keymend
  become: true
  gather_facts: false
  any_errors_fatal: true
  tasks:
    - ansible.builtin.import_role: { name: keymend, tasks_from: inspect }

# Every other restart waits for these nodes, so they come first and wait for none.
- name: Upgrade the nodes that need a repair
  hosts: keymend_repairs
  become: true
  gather_facts: false
  any_errors_fatal: true
  vars: { keymend_is_upgrade: true, keymend_is_repair: true }
  roles: [keymend]
  tasks:
    - ansible.builtin.import_role: { name: keymend, tasks_from: restart }

# A host gets the files only in its turn, so a release that does not start stops one node.
- name: Upgrade the other nodes in turn
  hosts: keymend:!keymend_repairs
  become: true
  gather_facts: false
  serial: "{{ keymend_batch_size | default(1) }}"
  any_errors_fatal: true
  vars: { keymend_is_upgrade: true }
  roles: [keymend]
  tasks:
    - ansible.builtin.import_role: { name: keymend, tasks_from: restart }
