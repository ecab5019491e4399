- name: Wait until every node is ready and has all its shares
  ansible.builtin.command:
    argv:
      - "{{ keymend_command }}"
      - cluster
      - status
      - --wait={{ keymend_wait_timeout }}
      - --cluster={{ keymend_cluster_file }}
  delegate_to: localhost
  become: false
  changed_when: false
