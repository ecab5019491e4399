# Starts the nodes of keymend_replaced_hosts on blank volumes, and waits for the operators' approval
# and the recovery.
- name: Replace the nodes
  hosts: "{{ keymend_replaced_hosts }}"
  become: true
  gather_facts: false
  any_errors_fatal: true
  roles: [keymend]
  tasks:
    - name: Show the next step
      ansible.builtin.debug:
        msg: >-
          Each operator reads the key with `systemctl status keymend` on {{ inventory_hostname }}, and runs
          `keymend node approve {{ keymend_node_id }} --public-key KEY`. See docs/manual/node-replacement.md.

    - ansible.builtin.import_role: { name: keymend, tasks_from: wait }
