# One client's overload made a node refuse another

A model tester sent 8,000 requests/s as one client. A second, at 20/s, had up to 39 of 160 refused.

**Cause.** The signing queue has a share per client, but the HTTP memory before it had none, and filled first. The table of forwarded requests had
none either.

**Fix.** A client can fill three quarters of the memory that the others leave, and half of that table, which is twice as large as before.

**Cost.** A single client has 36 MiB of open requests per node instead of 48.

**Test.** `open_requests_of_one_client_leave_room_for_another`.
