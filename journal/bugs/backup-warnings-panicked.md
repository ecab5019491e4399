# Five warnings of backups and imports panicked on a full standard error

**Found by** a model review. `eprintln!` panics if the write fails, so the command exited with 101 in the middle of its work.

**Fix.** They use `print_diagnostic`, like all other warnings.

**Test.** `warning_on_a_full_standard_error_keeps_the_exit_code`.
