# `import close` failed after the expiry

**Found by** a model tester. The command exited with 4, and said that the nodes may keep their import keys "until the import expires".

**Cause.** A node required an open import for the step that closes it.

**Fix.** It erases the key and confirms that for any import that names the client. Nodes of 0.2.0-alpha.4 still refuse the step after the expiry.

**Test.** `close_of_an_expired_import_succeeds`.
