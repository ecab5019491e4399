# CSV rows that started with `#` vanished

Two model testers found it. `key disable --keys-from` left the keys of the rows `#1042,KEY` enabled and exited with 0. `sign --batch` skipped a row with
a Spanish or Russian spreadsheet error, so later signatures paired with the wrong rows.

**Cause.** The CSV reader skipped each line that starts with `#`. The guard knew only `#A` to `#Z`.

**Fix.** `parse_table` examines each skipped line. It must have the documented form of a comment, and must not be a valid row; otherwise the file is refused by line number.
Using such a row was the first idea. It lost, because `#4712,KEY` is as likely a row that somebody commented out, and it could be signed or destroyed.
A plain key list had the same mistake: `KEY1 ,KEY2` lost the second key.

**Cost.** `#comment` below the header, and a commented-out row whose first column is ignored, are now refused.

Tests: `table_file::tests::skips_no_row_that_could_be_data`, `key_list::tests::skips_no_key_in_silence`.
