# L5108. The third backup exited 0 although no two backups had a superseded batch

- **Found by** a model.
- **How it showed.** A batch of a retained snapshot was rewritten after each of its first two backups, and then superseded. All three backups exited 0, and no two gave that snapshot back.
- **Cause.** `Inventory::unsafe_batch` looked only at live batches.
- **Fixed.** It looks at all stored ones.
- **Tests.** `the_third_backup_of_a_retained_batch_does_not_succeed_because_a_refresh_has_superseded_it`.
