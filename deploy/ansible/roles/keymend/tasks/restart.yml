# Restarts those nodes of the present batch that run other files than the installed ones.
- name: Compare the installed files with those of the last start
  ansible.builtin.command: sha256sum --check --status /etc/keymend/started.sha256
  register: keymend_comparison
  changed_when: false
  failed_when: false
  check_mode: false

- name: Restart the node
  when: keymend_comparison.rc != 0
  block:
    - ansible.builtin.import_tasks: wait.yml

    - name: Check that every key keeps 3 holders
      ansible.builtin.command:
        argv:
          - "{{ keymend_command }}"
          - cluster
          - can-stop
          - "{{ ansible_play_batch | map('extract', hostvars, 'keymend_node_id') | join(',') }}"
          - --cluster={{ keymend_cluster_file }}
          - --client-key={{ keymend_client_key }}
      delegate_to: localhost
      become: false
      changed_when: false

    - ansible.builtin.import_tasks: start.yml

    - ansible.builtin.import_tasks: wait.yml
