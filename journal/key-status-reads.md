# The status in every read of a key

A disabled or unrecoverable key was shown with a normal deposit address. Every key in a response now has a `status`.

| Part | Source | Trust |
|---|---|---|
| `disabled`, `pending_destruction`, `destroyed` | The operators' records | The SDKs compare the sender's word with their own cluster state, and merge the sender's state if the two conflict. A key is `enabled` only if both say so: an omitted change (T6) disables a key on the nodes, but never reaches a client |
| `unrecoverable` | A holder that has a share, and knows that 3 others have lost theirs | One holder's word. In a listing, the word of any holder and any of the 3 entry nodes counts |

| Option | Reason |
|---|---|
| Refuse to read an unrecoverable key | An owner needs its public key to account for the loss, and a listing cannot refuse one key |
| Let the HTTP layer add the status | An entry node that holds no share cannot know that a key is unrecoverable |
| Require 3 holders' word for `unrecoverable` | Only 2 holders still have the record. A false report withholds an address, and changes no key; signing still needs 3 such reports to fail |

A corrupt node can answer one `get` with `enabled` for an unrecoverable key. The status guards against accidents, not against that node.
