# X4784. Uploads waited for the revision that a query had asked for

- **Found by** a model's test on running nodes.
- **How it showed.** A query on a retained snapshot that patients have left has it made again from its batches. That takes as long as a first load, and no upload or withdrawal went in meanwhile.
- **Cause.** The log takes one merge at a time, and a revision's jobs were those of an entry.
- **Fix.** The jobs take no number, and run beside the merges. A short merge then copies their result, and gets the entry. [The design](../revisions-beside-merges.md) has the options.
- **Cost.** Hospitals wait for that copy, and the store needs room for it until the entry is made. A list has the revision begin again.
- **Tests.** `coordinator/src/ledger/tests/revisions.rs`. The first of them replaces the test that showed the bug. That one failed on the old code, on which these do not build.
