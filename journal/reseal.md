# Changing the sealing key (D4)

## Options

| Option | Result |
|---|---|
| Wrap the old key with the new one in `identity` | Rejected. One atomic write, but the old key would open every later share, and a leaked key is the main reason to change it |
| Replace the node | Works without new code, but needs two operators per node, and lowers each key to 4 holders on purpose |
| Build a second data directory and rename it | Rejected. The data directory is usually a mount point |
| Copy the sealed files to a subdirectory, and commit by replacing `identity` | Built |

## Argument

The sealing key protects `identity`, `shares`, the two cluster state files and set-aside share files. The directory's lock is held throughout. Assume that a rename is atomic, and durable after a sync of its directory.

Claim: after a crash or an error at any point, exactly one of the two keys opens the directory, with the same incarnation, records and cluster state.

1. `identity` is replaced once, atomically, and `open` refuses any key but its own before it changes anything. So exactly one key opens.
2. Before that replacement, the command writes only in `resealed-C`, where C is the new key's check value, apart from what any start writes. So the old key finds its files. Its `open` removes the
   copies, because C is not its check value. Copies therefore never outlive a start, which would keep shares that a refresh erases (V5).
3. The replacement follows the syncs of all copies, of `resealed-C` and of the data directory, and a comparison of the copies with the originals. So if `identity` has the check value C, each sealed file is
   complete in `resealed-C`, or has been moved from there. `open` moves the rest before it reads any of them, and syncs the data directory before and after that.
4. No stale `resealed-C` meets an `identity` with C. Only this command gives `identity` a key, after it has created that subdirectory from nothing; `initialize` refuses one that is not empty. The new key must differ from the old one.
5. A copy has only what loads. So the command refuses a share file that is not whole, set-aside files, and a cluster state file that exists and does not load (D1). It also refuses cluster state that has only a checksum,
   since a MAC would tell the next start to skip its verification. The markers, the catalog and the audit log do not depend on the key, and stay.
6. The new key must outlast the command. It is loaded from the configuration with which the node will start, twice, and a key file is synced with its directory.
7. Before the commit, each old file gets a hard link in `resealed-C`, which is synced. After the moves and their sync, `open` overwrites and syncs each file there that has no other name, and then removes the subdirectory.
   A file that the data directory still names has 2 links, so no order of crashes overwrites it. The same step overwrites the copies of an uncommitted reseal, and the links that 0.2.0-alpha.4 has moved to the data directory.
   An error of this step fails no `open`, but it refuses each further reseal, so no commit installs outdated copies ([why](bugs/reseal-erasure-prevented-a-start.md)).

Limits: the comparison reads the page cache, not the device. The old key opens the free blocks of files that were replaced before the reseal. A key command that gives the same key twice and then loses it, like a token
that is later erased, needs the escrow. A copy of the directory that is taken between the commit and the last move has files of both keys; the node opens it, but `node salvage` needs `resealed-C/shares` as a further source.

## Test

A preloaded library kills the command, or returns `EIO`, at each of its writes, syncs, renames and removals in turn. Each outcome is then opened, or resealed again with a second kill. A model tester read the argument and traced the order of the syncs. A second test ends the command at each sync, and drops the unsynced writes of all files and directories, or of a random half.
That trace also showed that the command could dump core with every share, as could `node salvage`. All `node` commands now disable that.
