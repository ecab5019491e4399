# `import run` and `backup export` reported the wrong outcome

**Found by** model testers; the last row was a known limit.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Under a co-signer policy, every run exited with 4 and asked for new dealings | The challenge ignored policies | Such keys are counted separately. Their holders have verified their shares against the public key | `second_import_keeps_the_ids_and_restrictions_of_lost_keys` |
| Under a freeze, an import exited with 0 after "0 of 1 keys signed" | The rule for a restore applied | A plain import exits with 4 | The same |
| A destroyed key was approved, and failed only at the holders | `propose` read no status | It refuses | `destroyed_key_with_the_same_public_key_does_not_hide_its_successor` |
| After a dead node was drained, keys timed out without a named cause | It still votes on their seeds (L2) | `open` and `run` name it, and `layout retire` | `import_names_the_silent_former_holder_and_the_remedy` |
| An export exited with 4 for keys that were refreshed meanwhile | It asked only for the listed version | It reads such a key again, up to 7 times within 6.4 s | `export_follows_the_keys_that_are_refreshed_meanwhile` |

**Cost.** An export waits those 6.4 s before it fails for a holder that lacks its share.
