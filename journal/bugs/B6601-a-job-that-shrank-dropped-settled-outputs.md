# B6601. A job that gave memory back dropped settled outputs

- **Found by** seed 30 of the [new storm](T6223-the-storm-of-merges-had-no-cuts.md) of long merges.
- **How it showed.** A worker was away after a takeover, and another job arrived. The merge dropped the outputs which that worker had, so they were lost even if it came back.
- **Cause.** A job that has borrowed memory gives up the attempts that are not computed at all three parties. Nothing is known of an absent worker's, so those passed for unfinished.
- **Fix.** An attempt that any party has seen settle is not given up.
- **Test.** `every_long_merge_ends_whatever_fails`, which fails without the fix.
