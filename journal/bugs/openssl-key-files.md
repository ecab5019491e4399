# Documented OpenSSL key files were refused

A model tester found that a client key from `openssl genpkey` was refused, and that text after an encrypted key, or padded lines, gave "the passphrase is wrong".

**Cause.** Only the operators' reader knew PEM. It passed the rest of the file to a strict parser, and blamed the passphrase for every error.

**Fix.** The shared key reader takes plain PEM. Both readers cut out the block and trim its lines. An unsupported cipher has its own message. TLS files may have a byte order mark.

Test: `private_keys::pem_files_may_have_other_text_and_padded_lines`.
