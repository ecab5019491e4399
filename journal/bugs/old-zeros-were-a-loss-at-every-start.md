# The same zeros counted as a new loss at every start

**Found by** a model tester. Nodes were killed while their share files grew, or had them cut inside a page, and recovered fully. When 4 later restarted
while the fifth was down, `key list` failed and `node approve` demanded `--accept-key-loss`. Files of releases up to 0.2.0-alpha.1 have such zeros too.

**Cause.** Zeros stay until an operator frees them, and each start that saw any removed `inventory-complete`.

**Fix.** `store-lost` lists the zeroed blocks, and names the file by its inode. The store writes no record to them, so only other zeros are a new loss.

**Rejected.** Freeing the zeros beyond the recorded length. A process that cannot use block 0 writes records there.

**Cost.** The first start after such a kill still counts as a loss, until the node has heard its peers. So does a start on a copy of that file.

**Test.** `only_new_zeros_void_a_complete_inventory`.
