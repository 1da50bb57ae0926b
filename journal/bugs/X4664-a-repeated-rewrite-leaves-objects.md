# X4664 (open). A rewrite that is tried again leaves the first try's objects

- **Found by** the outside check in CI, which killed every node during a rewrite, and then reported that a share of that batch was not at two parties.
- **Cause.** The second try writes into the same folder, and a sweep keeps a current batch's folder whole. One party so had two objects that no entry lists. All that the entry lists were at both their holders, so nothing was lost.
- **What it costs.** Only room. Those objects are shares of the same rewritten rows, without the withdrawn patients, and they go with their folder.
- **The check** counted them as shares of the batch. It now counts only objects that the log names. On that run's disks it passes, and it fails if a listed object is taken from one holder or from both.
- **A fix** is to keep only the listed objects once the entry is stored, as for timelines. It has no test.
