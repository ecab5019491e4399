# Repeated, mistyped and interrupted commands misreported their results

**Found by** model testers, in a trial as a new user and by reading. The tests are in `cli/commits/repetitions.rs`, and each fails with the program of 144918aa.

| Symptom | Cause | Fix |
|---|---|---|
| `client enroll`, repeated after Ctrl-C, finished its first run's entry and exited with 1 | Its own copy was then outdated | Any submission continues with an equal change that was committed during it. A command whose records depend on the time still exits with 1 |
| `node approve --from-published`, repeated, found no proposal | The nodes drop a submitted one | It delivers the approval that is in force |
| `node approve --watch` exited with 0 before the node was ready | It watched only the recovery | It then waits for readiness, and exits with 4 at a fault that prevents signing |
| `node approve` of 3 nodes waited 10 to 20 s before it asked for a client key | It hoped for statuses that spare the inspection | None can if the fenced nodes are 3 possible holders, so it does not wait then |
| "If they are running" followed "Stored by all 9 nodes" | It meant the fenced processes | The report names them. No test reads that sentence |
| `proposal list` advised proposing an applied change again | It printed the general refusal | It says that nothing is left to do |
| `cluster status` counted alarms without their kind | The status lacked it | `alarm_kind` |
| `freeze namespace hto` exited with 0 | An unused namespace can be frozen for its future keys | It exits with 4 if the name has no client and no listed key, and is one edit from a client's namespace. Refusing every unused name would break that documented use |
| Ctrl-C at a passphrase prompt exited with 2 | The prompt's error counted as invalid input | It exits with 130 |
