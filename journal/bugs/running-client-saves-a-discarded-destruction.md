# A running client saves a discarded destruction (open)

**Found by** a model tester. An SDK client had loaded the cluster file before `cluster sync --discard-withheld --operator-key`. It then downloaded the new entry, and the file had the destruction again.

**Cause.** A client merges its whole state into the file, also the changes that it has only from the earlier file. [The earlier fix](discarded-destruction-returned.md) covers only the command's own client.

**No fix has been tried.** A client could save only the changes that it has downloaded.

**Test.** `discarded_destruction_stays_out_of_the_file_of_a_running_client` expects the failure.
