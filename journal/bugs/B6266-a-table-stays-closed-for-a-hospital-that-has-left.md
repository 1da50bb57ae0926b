# B6266 (open). A table stays closed if a hospital with a list has left the network

- **Found by** a model that tested the fixes of lists and restores.
- **How it shows.** Under a token key, a table gets its patient column after such a hospital has left. Queries on it exit 2 until that hospital sends its rows again, so it has to be admitted again.
- **Cause.** The fix of [S5540](S5540-a-new-patient-column-was-never-hashed.md) rightly counts departed hospitals, and the operators have no way to take their rows out.
- **Test.** None yet, and no fix has been tried.
