# B6266. A table stayed closed if a hospital with a list had left the network

- **Found by** a model that tested the fixes of lists and restores.
- **How it showed.** Under a token key, a table got its patient column after such a hospital had left. Queries on it exited 2 until that hospital sent its rows again, so it had to be admitted again. By reading, a new token key closed the whole network in the same way.
- **Cause.** The fix of [S5540](S5540-a-new-patient-column-was-never-hashed.md) rightly counts departed hospitals, and the operators could leave out only a hospital that a restore awaits.
- **Fix.** A party also agrees to leave out one that has left, while its rows keep queries on the newest snapshot from being answered. All three operators must name it, and the refusal says how.
- **Cost.** All its rows go, and retained snapshots that have them are refused, as for any hospital that is left out.
- **Test.** `the_operators_open_such_a_table_by_leaving_out_a_hospital_that_has_left`.
