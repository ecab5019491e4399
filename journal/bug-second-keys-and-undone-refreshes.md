# Second keys and undone refreshes that remain possible (L2, V7)

Model reviews found these. No fix was built for any of them.

| Case | Analysis |
|---|---|
| A name's 5 disks are lost | No fix exists without a further copy of each name. Only its holders store a name, so the cluster's state equals one in which it was never used, and there its creation must succeed |
| Three holders are corrupt or restored from the middle of a dealing | They have 3 shares of the older version, which are the key whatever the other 2 do. No rule of the protocol can keep that refresh effective |
| A lifted layout is adopted late | Its versions must outrank the refreshes, or the keys that only it has stay lost. A new dealing after the adoption would fix it |
| Two layouts have one number, and a corrupt holder hides a creation | The retirement would have to name the layout that it leaves active |
| Nodes receive a layout without an earlier retirement, and a corrupt holder hides a creation | A layout would have to name the changes that precede it |
| Two concurrent imports give a public key 2 names | The names can have disjoint holders, so the holders of the public key's own seed would have to store a reservation |
