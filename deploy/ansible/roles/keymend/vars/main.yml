# Unlike a checksum, the output also changes if a file is replaced and then restored. systemd can have
# started the node in between.
keymend_stat_command: stat --format '%n %i %s %.9Y' /usr/local/bin/keymend /etc/keymend/node.toml /etc/systemd/system/keymend.service
# While this file exists, `cluster can-stop` counts the node as stopped.
keymend_stop_marker: /run/keymend/planned-stop-{{ keymend_node_id | int }}
# While this file exists, the node comes first in an upgrade.
keymend_restart_record: /etc/keymend/unfinished-restart
# The same for any start within upgrade.yml. inspect.yml says when it counts.
keymend_start_record: /etc/keymend/unfinished-start
