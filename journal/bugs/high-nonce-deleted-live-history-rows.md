# A nonce that was too high deleted live rows of the gateway's history

**Found by** a model review, and reproduced with a gateway and a development chain. After a send whose nonce was 10,001 to 20,000 above the account's, the history file lacked the account's latest transactions.

**Cause.** Each write deleted the rows from 20,000 to 10,000 below its own nonce, which the caller can choose.

**Fix.** It does so only if the account has more than 500 rows in the 10,000 nonces up to its own. So the 500 rows with the highest nonces always stay.

**Cost.** An account that sends less than 5% of its transactions through these gateways keeps all its rows. A write that finds rows to delete reads 500 index entries.

**Limit.** Over 500 sends with such nonces still delete the live rows. The rows look the same as after 10,000 payments through another wallet, and only the chain's count tells the two apart.

**Rejected.** Counting 10,000 rows for each nonce, which reads 20 times as much. A bound from the chain's count, which a gateway need not have for a caller's own nonce.

**Test.** `test_only_later_rows_displace_a_row_of_the_history` failed without the fix. `test_many_high_nonces_delete_no_live_row` expects the failure of the limit.
