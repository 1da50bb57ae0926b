# B3101. The lease of an earlier release's table takes room until it is released

- **Found by.** A model that tested the fixes of saved tables.
- **How it showed.** After the upgrade, a nightly `REFRESH TABLE` met the limit of snapshots.
- **Cause.** That release took an ordinary lease for a table, and no table ends an ordinary lease any more.
- **Fix.** The lease stays, because an earlier table on another machine may count on it (L2208). But a table's lease now asks the parties to leave it out of the count: see [Claims on snapshots](../claims-on-snapshots.md).
- **Test.** `claims::an_earlier_release_s_lease_stays_but_takes_no_room`.
