# Some failures of both SDKs were no `KeymendError`

**Found by** a model tester (`clients/9`): `undefined` or `None` as a request, a negative node ID, and a TypeScript batch of 275 MiB.

**Cause.** The arguments were encoded outside any conversion of errors.

**Fix.** Those errors are input errors that name the argument. The large batch is refused: splitting it would sign a part before a later item turns out to be malformed.

**Test.** `test_argument_of_another_type_is_invalid_input`, and "names each invalid argument" in `client.test.js`.
