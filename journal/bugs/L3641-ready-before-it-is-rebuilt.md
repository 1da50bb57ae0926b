# L3641. A rebuilt party was ready before it had its shares

- **Found by** a model's check of the promises.
- **How it showed.** A party on empty disks was called ready with 202 of its 504 raw objects. The next party then got new disks too, and confirmed batches were lost.
- **Cause.** Readiness went by the log alone, while shares and results are fetched in the background.
- **Fix.** A party is not ready, and `status` says why, until it has fetched the batches, kept snapshots, tickets and results that it lacked. It may answer queries before that, since each read is checked against the log.
- **Test.** `parties_that_get_new_disks_in_turn_as_soon_as_all_are_ready_lose_nothing`.
