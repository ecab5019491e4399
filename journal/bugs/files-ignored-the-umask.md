# Plans and archives were readable by every local user

**Found by** a model tester.

**How it showed.** Under `umask 077`, `import propose` wrote its plan with mode 0644, and `import open` undid a `chmod 600`. A plan has every key's name and chain code.

**Cause.** `write_file` set the mode with `fchmod`, which ignores the umask and the replaced file.

**Fix.** A new file gets its mode when it is opened, so the umask applies. A replacement takes the mode of the old file and, where that is allowed, its owner.
A fixed mode of 0600 would have broken the jobs that copy an archive as another user.

**Cost.** Under a strict umask, a new cluster file or metrics file is private too.

**Test.** `plan_follows_the_umask_and_keeps_its_permissions`.
