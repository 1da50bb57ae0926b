# X4664 (open). A rewrite that is tried again leaves the first try's objects

- **Found by** the outside check in CI, which killed every node during a rewrite, and then reported that a share of that batch was not at two parties.
- **Cause.** The second try writes into the same folder, and a sweep keeps a current batch's folder whole. One party so had two objects that no entry lists. All that the entry lists were at both their holders, so nothing was lost.
- **What it costs.** Only room, of one more copy of the batch for each try.
- **They keep no withdrawn patient.** The folder's name covers the parent snapshot and the batch, from which each party works out the lists. So every try in one folder has just the rows of the listed objects.
  The next rewrite, withdrawal or discard deletes that folder whole, and `--wait` looks for any object in it, listed or not: `no_object_of_an_interrupted_rewrite_outlasts_the_next_erasure`.
- **The check** counted them as shares of the batch. It now counts only objects that the log names. On that run's disks it passes, and it fails if a listed object is taken from one holder or from both.
- **A fix** is to keep only the listed objects once all three have the entry, as for timelines. It would be the first deletion within a current batch's folder, where a slip loses the only shares, so we left it.
- **Test.** `known_issue_an_object_of_an_interrupted_rewrite_stays_with_its_batch` in `coordinator/src/ledger/tests/erasure.rs`.
