# Restarts those nodes of the present batch that may run other files than the installed ones, and
# waits for the cluster.
- name: Compare the installed files with those of the last start
  ansible.builtin.shell: "{{ keymend_stat_command }} | cmp --silent - /etc/keymend/started.stat"
  register: keymend_comparison
  changed_when: false
  failed_when: false
  check_mode: false

- name: Restart the node
  when: keymend_comparison.rc != 0
  block:
    - ansible.builtin.import_tasks: wait.yml
      when: not (keymend_is_repair | default(false))

    # The marker precedes the check, so of two playbooks at least one counts the other's nodes.
    - name: Mark the node for a stop
      ansible.builtin.file:
        path: "{{ keymend_stop_marker }}"
        state: touch
        follow: false
        mode: "0644"
        access_time: preserve
        modification_time: preserve

    - name: Check that every key keeps 3 holders
      ansible.builtin.command:
        argv:
          - "{{ keymend_command }}"
          - cluster
          - can-stop
          - >-
            {{ ansible_play_batch | map('extract', hostvars) | rejectattr('keymend_comparison.rc', 'eq', 0)
            | map(attribute='keymend_node_id') | join(',') }}
          - --cluster={{ keymend_cluster_file }}
          - --client-key={{ keymend_client_key }}
      delegate_to: localhost
      become: false
      register: keymend_verdict
      changed_when: false
      failed_when: false

    # Also that of an interrupted run, since two such markers would block each other.
    - name: Remove the marker of a refused stop
      ansible.builtin.file: { path: "{{ keymend_stop_marker }}", state: absent }
      when: keymend_verdict.rc != 0

    - name: Report a refused stop
      ansible.builtin.fail: { msg: "{{ keymend_verdict.stderr or keymend_verdict.msg }}" }
      when: keymend_verdict.rc != 0

    - name: Record the restart until the cluster is healthy
      ansible.builtin.file: { path: "{{ keymend_restart_record }}", state: touch, follow: false, mode: "0644" }

    - ansible.builtin.import_tasks: start.yml

- ansible.builtin.import_tasks: wait.yml

- name: Remove the marker and the records of a finished restart
  ansible.builtin.file: { path: "{{ item }}", state: absent }
  loop: ["{{ keymend_stop_marker }}", "{{ keymend_restart_record }}", "{{ keymend_start_record }}"]
