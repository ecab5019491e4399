# Stolen TLS keys open a later refresh

**Found by** a model review. It is a documented limit, and **the bug is open**.

**Cause.** A node's memory has the keys of its TLS sessions, which last up to an hour. With recorded traffic, they open the sub-shares and the new triple seeds of a refresh.

**Tried.** Each participant of a refresh replaced its links to the other holders if they were older than 30 s. It held back sub-shares and seeds until then, for at most 2 s.
It also replaced those links 30 s later, since a later theft opens the same session. Directed tests passed, but 3 existing ones failed:

- `slow_links::many_creations_and_refreshes_succeed_at_the_speed_of_the_link`: with renewals on a saturated link of 2 Mbit/s, a holder became unreachable and a refresh failed.
- In 2 tests of `stale_versions`, the dealings of a corrupt coordinator no longer completed. Their cause was not examined.

The change was dropped. It would also have been incomplete: the same memory has ECDSA setups, which last up to an hour and open the recorded signing sessions that used them.

**Remedy.** Replacing the node ends its links, seeds and setups at once.

**Test.** `links::refresh_uses_the_existing_tls_sessions`.
