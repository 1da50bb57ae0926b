# X1052. An upload to a full store could end with "that part was not expected"

**How it showed.** `a_full_disk_refuses_uploads_and_shows_in_status_while_queries_go_on` failed under load.

**Cause.** The part that the store refused took the batch out of the intake. Another that was on its way then found no batch, and its answer could come first.

**Fix.** The transfer remembers the refusal, until the batch is submitted again.

**Test.** `each_part_that_follows_one_which_the_store_has_refused_is_told_why` in `coordinator/src/ledger/tests/mod.rs`.
