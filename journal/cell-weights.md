# Weights of cells

**Problem.** All cells had equal parts of the keys, so a second cell had to take half of the nodes. Growth from 48 to 65 nodes moved 93% of the keys, although the added nodes need 26% of the shares.

| Option | Result |
|---|---|
| Larger cells | ECDSA seeds grow cubically with the cell. It only moves the step |
| The weight is the node count | No new field, but one added node then also pulls whole keys from every other cell: up to twice the minimum, by calculation. It would also change stored layouts |
| An optional weight that the planner keeps constant: chosen | See below. A layout without weights has its earlier bytes, digest and placement |

The selection is the usual weighted rendezvous hashing, with a logarithm in integers, since `f64::ln` differs between hosts. The logarithm never rises with the score,
so a weight on one cell moves no key between the others.

`growth_moves_only_the_shares_that_the_added_nodes_need` places 100,000 seeds, in 3 zones:

| Nodes | Cells | Moved shares ÷ the added nodes' part | Busiest node ÷ mean |
|---|---|---|---|
| 48 to 65 | 48, 17 | 1.00 | 1.08 |
| 65 to 96 | 48, 17, 31 | 1.00 | 1.09 |
| 48 to 96 | 48, 48, without weights | 1.00, as before | 1.03 |
| 48 to 200 | 48, and 4 of 38 | 1.00 | 1.07 |
| 128 to 140 | 64, 64, 12 | 1.01 | 1.08 |

**What still moves more.**

- Fewer than 12 nodes beside full cells, or nodes of one zone, make no cell of their own. It then takes old nodes: from 64 to 66 gives cells of 54 and 12.
  A cell of 5 would move less, but the catalog then has no witness besides a key's holders.
- Growth by single nodes fills the newest cell, whose weight stays. Once the busiest nodes have 1.25 times the mean, the planner sets all weights again.
- A move deals all 5 shares again, also if only one holder changes. The table counts only shares that get another node.

**Cost.** An SDK that ignored the weights would compute other holders and another layout digest, so such a layout raises the minimum client version. Weights within 5% of the default are omitted.
