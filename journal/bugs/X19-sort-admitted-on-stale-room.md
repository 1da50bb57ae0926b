# X19: a sort was admitted on room that was gone

**How it showed.** With 25 MB free, a sort of 63 MiB began, and filled the disk.

**Cause.** The room for checkpoints never fell while any open job had had one.

**Fix.** It is a share of the present free space and of what running jobs' checkpoints hold.

**Test.** `the_room_for_checkpoints_falls_while_an_earlier_job_is_open`.

**Cost.** None.
