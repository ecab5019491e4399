# A key scan hung after the runtime of an earlier call had ended

**Found by** a model tester: with one Tokio runtime per `KeyScan::fetch_page`, the second call never returned.

**Cause.** The fix of [the panic on close](panic-on-close.md) assumed that a cancelled task's caller is dropped too, and waited
forever. A scan prefetches pages, so its tasks outlive the call. No other task of the SDK is joined by a later call.

**Fix.** The scan requests a cancelled range again.

**Test.** `key_scan_continues_after_the_runtime_of_an_earlier_call_has_ended`.
