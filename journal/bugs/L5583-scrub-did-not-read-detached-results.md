# L5583. `scrub` read neither detached results nor their snapshots

- **Found by** a model that tested the replacement of disks.
- **How it showed.** One party's shares of a result and of its snapshot were damaged. `scrub` called that party sound, another party got new disks, and the result was lost.
- **Cause.** `scrub` read only the needed datasets, which include no result and no ticket's timeline.
- **Fix.** None of its own. The case was found on a build without [the inventory](../../crates/coordinator/src/inventory.rs), and passes on one with it.
- **Not checked.** On the earlier build, a damaged record in `schemas/` also stayed damaged after `scrub`. That was not tried again.
- **Test.** None of its own.
