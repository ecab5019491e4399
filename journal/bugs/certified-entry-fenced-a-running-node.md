# `cluster sync` delivered a committed replacement unchecked

A model tester cut `node approve` between its votes and its delivery. The original host returned, a zone lost its disks, and `cluster sync` with that file fenced a third holder of 9 of 30 keys.

**Cause.** Only uncommitted changes of a file were checked before a delivery.

**Fix.** See [one check for every route](../one-check-for-every-route.md). The entry is withheld, and a replacement from that file is built and checked without it. The early delivery of a freeze, which fell back to uploading the file's whole log, now sends only the freeze.

**Test.** `certified_replacement_that_only_the_file_has_fences_no_running_node`.
