# X4784 (open). Uploads wait for the revision that a query has asked for

- **Found by** a model's test on running nodes.
- **How it shows.** A query on a retained snapshot that patients have left has it made again from its batches. That takes as long as a first load, and no upload or withdrawal goes in meanwhile.
- **Cause.** The log takes one merge at a time, and a revision is an entry of it.
- **What bounds it.** Hospitals that wait go before the next revision, so each waits for one at most ([B6082](B6082-uploads-waited-for-three-other-merges.md)). Nothing is lost.
- **A fix** is to run the revision's job beside the other merges, and to give it a number only when it has ended. To call it off for each upload would starve it.
- **Test.** `known_issue_an_upload_waits_for_a_revision_that_a_query_has_asked_for` in `coordinator/src/ledger/tests/erasure.rs`.
