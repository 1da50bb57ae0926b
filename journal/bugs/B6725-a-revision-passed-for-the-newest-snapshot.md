# B6725. A revision of a withheld snapshot made all three parties not ready

- **Found by** a model that tested the fix of [B6266](B6266-a-table-stays-closed-for-a-hospital-that-has-left.md). No release had it.
- **How it showed.** A hospital was left out, and a retained snapshot with its rows was made again. `status` and `scrub` exited 3 until the next upload, although queries were answered.
- **Cause.** `status` took the log's last entry for the newest snapshot. By reading, a revision without an awaited hospital's rows made a party ready in the same way.
- **Fix.** It passes over revisions.
- **Test.** `a_revision_of_a_withheld_snapshot_leaves_the_parties_ready`.
