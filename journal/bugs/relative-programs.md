# Relative programs in node.toml depended on the working directory

A model tester found that `./key.sh` as `sealing_key.command` stopped a node under systemd, and that `./archive.sh` never archived.

**Cause.** `resolve_paths` skipped both commands. **Fix.** A program with a `/` is resolved from the file's directory, as documented. Its arguments are unchanged.

Test: `config::tests::resolves_relative_programs_from_the_directory_of_the_file`.
