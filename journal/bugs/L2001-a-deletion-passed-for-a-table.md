# L2001. A replacement with a deletion erased a whole table

**Found by** a model's review of files and of the ledger.

**How it showed.** `--replaces OLD --delete visits=ONE_KEY` exited 0, and left none of 100 visits.

**Cause.** The check for forgotten tables took any source for rows of its table.

**Fix.** Only a plain file or an update counts.

**Test.** `a_replacement_must_name_what_the_old_batch_added_and_what_it_took_out`.
