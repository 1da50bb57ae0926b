# K1681. A rotten part held a merge up for minutes

**How it showed.** The simulator's seeds 168409 and 168417 at `39cf88a9`: uploads exited 3 for over four minutes, also after everybody's restart. Nothing was lost.
The second seed also reported wrong answers. Two rivals for one batch name had both hung, so the checker had to guess which was in.

**Cause.** An object of a merge's part was damaged at one party. No party lends what no snapshot lists, and the proposer was told only of missing files. So it tried the same job until it gave the merge up.

**Fix.** A party that finds such an object ends the job, and says that it has lost the draft. The merge is called off, and another is begun.

**Test.** `a_merge_whose_part_has_rotted_gives_way_to_another`. Both seeds pass, each with one merge called off.

**Review.** Another model read the fix, and found no way to break it. Only a party's own read marks a folder, since `lend` refuses an unlisted object first. A restart forgets the mark, and the next read sets it again.
The marks go with their snapshot's drafts, and merges that are called off count towards the four tries.
