# A dismissed helper made the next ranges too wide

**Found by** `ranges::keys_of_a_helper_that_is_dismissed_repeatedly_stay_in_the_pass`, when the new version number changed its cluster ID and so its keys.
The pass repaired 1,010 of 1,013 keys, and the other 3 needed repairs of their own.

**Cause.** The pass sizes each range by the density of the finished ones. A range whose helper was dismissed counted with only the keys that the others had
completed. After two such ranges the next was 2.5 times too wide, and exceeded the limit of one answer.

**Fix.** Such a range does not count for the density. The test is unchanged.

**Wrong guess.** That the last retry had gone to the same helper again. Avoiding that helper changed nothing; the list of the requests showed the wide range.
