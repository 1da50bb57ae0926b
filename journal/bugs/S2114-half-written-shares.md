# S2114. Half-written shares outlasted an erasure

- **Found by.** A model's tests under faults.
- **How it showed.** A killed worker or backup left `NAME#1` beside a timeline that stayed.
- **Cause.** The library's listings hide such files.
- **Fix.** Deletion and the proof read a local folder themselves.
- **Test.** `a_half_written_object_counts_and_is_deleted_like_a_whole_one` in `store/src/shares.rs`.
