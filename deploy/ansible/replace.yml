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

    # The cluster is also healthy without this host while the node's earlier host runs.
    - name: Ask this host's node whether it is ready
      ansible.builtin.uri:
        url: http://{{ keymend_metrics_listen }}/readyz
        use_proxy: false
        return_content: true
        status_code: [200, 503]
      register: keymend_readiness

    - name: Require that the cluster uses this host
      ansible.builtin.fail:
        msg: >-
          The node on {{ inventory_hostname }} is not approved or not ready ({{ keymend_readiness.content | trim }}).
          If the earlier host of node {{ keymend_node_id }} still runs, approve this one with --fence-running, and repeat this playbook.
      when: keymend_readiness.status | default(200) != 200
