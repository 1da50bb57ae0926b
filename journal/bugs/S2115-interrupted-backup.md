# S2115. An interrupted backup kept a withdrawn batch

- **Found by.** A model's review of backups.
- **How it showed.** After a restore no log knew the folder, and no run deleted it.
- **Cause.** Unknown folders were left for a later run that might be writing them.
- **Fix.** A run lists the folders before it looks for a later run, and spares an unknown one only while the store has it.
- **Test.** `a_backup_drops_what_an_interrupted_run_has_left` in `trefoil/tests/backup/disasters.rs`.
