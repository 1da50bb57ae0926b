# L11. Receipts were signed for shares that nobody held, and a hospital could not send them again

**How it showed.** With every raw object cut to 0 bytes, a repeated upload exited 0. After backups of different ages, `batches` listed lost batches as held, and uploading them again ended with exit 3 for good.

**Cause.** A receipt went by file names, a list by the log alone, and a name in the log took no shares.

**Fix.** A party reads a batch's raw shares before each receipt, in lists too. `batches` and `status` name lost batches. A repeated upload of one sends a new sharing, which is checked like any other and committed by an entry that reads no timeline, so hospitals need not wait for each other. Sound shares are never replaced.

**Test.** The first three tests and the last of `coordinator/src/ledger/tests/losses.rs`.

**Cost.** An upload reads its shares once more, and `trefoil batches` reads all of the hospital's. `batches` exits 3 while one is lost. New messages. An entry may list a name again, which earlier releases would misread. The parties cannot tell whether the rows are the same (weakness 3 of docs/security.md).
