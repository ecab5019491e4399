# Closing a Python client panicked in another thread

**Found by.** A model tester, with the released programs.

**How it showed.** About 4% of closes during `sign_batch` raised `PanicException`. A listing reported a corrupt node.

**Cause.** The runtime's shutdown cancels a call's tasks, and can poll the call once more. Five places treated the cancellation as a panic or an invalid response.

**Fix.** All five use `unwrap_output`, which stays pending, so that the call itself is cancelled and Python raises `KeymendError`.

**Test.** `batch_does_not_panic_when_its_runtime_shuts_down`.
