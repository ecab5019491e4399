# Creation tokens after a layout change

## Problem

The SDKs accepted the result of a creation only if its record named the newest layout (V2). A key moves only if its holders
change, so after one node was added, 87 of 100 tokens failed for good with "the key's layout is not the newest".

## Options

| Option | Result |
|---|---|
| Accept any active layout | Unsafe. The 5 disks of a drained holder set could certify a key of their own for a fresh seed. It also fails after a retirement, because an unmoved record names the retired layout |
| Deal every key again in each layout | Turns a change that moves 13% of the keys into one that deals all of them |
| Deal again when a token is repeated | A read would change the shares, and would need another authorization of a dealing (T4) |
| Accept any layout whose holders are those of the newest one | Chosen |

Only the last one was built.

## Argument

V2 has the SDK check that "the current incarnations of the current layout's holders signed the certificate". The layout's ID
was only a means of naming those holders. The SDK now computes `select_holders(seed, newest layout)` from its own request and
its own cluster state, and requires that the record lists exactly these nodes at these indexes, and that the current
incarnation of each has signed.

So an accepted certificate has the same 5 signing keys as before. A forger that could pass the new check holds all 5 of them,
and could sign a record of the newest layout instead. One honest signer suffices (P8): it signs a settle claim only for a
version of which it holds a verified share, and prepares one creation per seed. A fenced incarnation is not current, and a
retired or drained holder set differs from the newest one in at least one node, whose signature is then missing. L3 still
binds the record to its own layout.

The other changes already worked. A move or a refresh yields a record of the newest layout. After a replacement, a repeated
creation runs the confirmation round again, so its certificate has the new incarnation's signature.

## Limits

- While a key awaits its move, its token gets a retryable error. Its old holders are exactly those that the SDK must not trust.
- The seed hashes the client's public key, so that one client cannot take another's seeds. A token is therefore bound to the
  client key.
- Destruction erases the entry that reserved the seed, so a token created a second key. Every holder now refuses the seed
  of a destroyed key, which it reads from the key IDs in the cluster state.
- While a rotation omits a layout, its holders cannot be asked for the seed, so a node that knows of it creates no key.
- The gateway used `amz-sdk-invocation-id` as a token. Callers that are restored from one snapshot repeat it, and two customers
  got one key. It uses no token now.
