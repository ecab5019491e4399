# A passphrase with a tab had two values

**Found by** a model tester, as a lead. The prompt of `rpassword` discards control characters, and a passphrase file keeps them.
A key that was encrypted one way gave "the passphrase is wrong" the other way.

**Fix.** A new passphrase from a file is refused if it has a control character, because it is ambiguous. A failed decryption with one
names that cause. Existing keys open as before. A prompt that keeps tabs was rejected: it would lock out every operator who pastes
such a passphrase today.

**Test.** `passphrase_with_a_tab_opens_an_existing_key_but_encrypts_no_new_one`.
