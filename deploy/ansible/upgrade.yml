# Applies another keymend_binary or other settings to a running cluster, also for a rollback.
# A host gets the files only in its turn, so a release that does not start stops one node.
- name: Upgrade the nodes in turn
  hosts: keymend
  become: true
  gather_facts: false
  serial: "{{ keymend_batch_size | default(1) }}"
  any_errors_fatal: true
  roles: [keymend]
  tasks:
    - ansible.builtin.import_role: { name: keymend, tasks_from: restart }
