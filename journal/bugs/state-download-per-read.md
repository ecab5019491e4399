# Each concurrent read downloaded the whole cluster state

A model tester read 6,000 newly disabled keys at once from a client with an older file. It used 1.2 GB, and unrelated signatures took seconds.

**Cause.** Each answer that the client's state did not explain started its own download.

**Fix.** Downloads from one node take turns, and a caller is served by any complete download that started after its call. The find's script depends on the machine's load, so the test counts downloads: 200 before.

Test: `cluster_state::concurrent_reads_share_one_download_of_a_missed_change` in `keymend-client`.
