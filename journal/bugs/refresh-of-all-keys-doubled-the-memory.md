# One refresh of all keys nearly doubled every node's memory

A model tester restarted 6 nodes with 350,000 shares each, and ran `key refresh --all`. Each grew from 470 MB to about 835 MB, and stayed there.

**Cause.** The loader's threads allocate the entries, and the event loop their replacements. glibc reuses a freed block only in its own arena, and returns no locked page.

**Fix.** A dropped `PackedEntry` zeroizes its secrets and leaves its allocation in one list, from which every thread takes the next. No thread waits for that list's lock; it uses the allocator instead.
One arena for all threads would let a preempted background thread [stall the event loop](memory-stays-resident.md), and mimalloc [costs each node 25 MB](../paired-clusters.md#other-workloads).

**Result.** In one run at 144918aa on 4 busy cores, a whole refresh took about 700 s, and the smallest node grew from 485 MB to 544 MB. The sizing rule allows 633 MB. The tester's script ran with a timeout of 2,400 s instead of 400 s.
With 75,000 shares per node, a whole refresh took it from 175 to 227 MB.

**Cost.** The memory of entries follows their peak number, and serves nothing else after keys have moved away.

**Test.** `replacement_of_all_entries_on_another_thread_needs_no_further_memory`. Without the fix, 42 MB grew to 82 MB. Its first version replaced one entry at a time and passed, because the thread's cache recycled that block.
