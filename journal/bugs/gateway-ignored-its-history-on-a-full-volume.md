# A gateway ignored its history on a full or read-only volume

**Found by** a model tester.

**Symptom.** A payment reached the Ethereum node late, and its caller got no answer. The gateway restarted on a full or read-only volume, with a warning, and paid the caller's new call too.

**Cause.** Every error of the default history file, except a lock, led to an empty history in memory, even if the file had payments.

**Fix.** The start fails if the file is not empty and belongs to the gateway's user. A first start on such a volume, or beside another user's file, still only warns.

**Rejected.** Starting with the file's rows in memory would lose each later payment at the next restart. A running gateway also refuses a payment that it cannot write.

**Cost.** Such a gateway serves no route until the volume is repaired or `--history-file` names another path. That includes a damaged file, and one that SQLite could create but cannot use in WAL mode.

**Limit.** A model tester showed that another user's file is ignored on a full volume even if this gateway has written to it. The file does not record its writers, so only the owner tells it from a foreign one. Pass `--history-file` for such a file.

**Test.** `test_gateway_does_not_start_without_its_earlier_payments`.
