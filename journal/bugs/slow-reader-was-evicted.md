# A full response pool closed the connection of a slow HTTP/2 reader

A model tester found this regression of dc37fb9. Its client read many batch responses slowly but steadily.

**Cause.** Progress was counted per response. The responses of one connection share its bandwidth, so each could wait over 2 s for its next chunk.

**Fix.** Any write to the connection protects its responses, each for up to 60 s after its own last chunk. That alone would let a slow reader fill
the pool and block other clients again, so a client now gets three quarters of what the others leave, as for requests.

**Wrong guess.** That sufficed only for an in-memory stream. Over TCP, a model tester's reader was still closed, because the kernel reports a large send buffer as
writable only every few seconds. `TCP_NOTSENT_LOWAT` now limits its unsent part to 64 KiB. `progress_of_a_tcp_reader_shows_within_half_a_mebibyte` covers it.

**Cost.** One client can have 36 MiB of unsent responses instead of 48 MiB.

**Tests.** `full_response_pool_keeps_a_connection_that_reads_slowly`, `unsent_responses_of_one_client_leave_room_for_another`.
