# B3101 (open). The lease of an earlier release's table takes room until it is released

- **Found by.** A model that tested the fixes of saved tables.
- **How it showed.** After the upgrade, a nightly `REFRESH TABLE` met the limit of snapshots.
- **Cause.** That release took an ordinary lease for a table, and no table ends an ordinary lease any more.
- **Fix.** The refusal now names such a lease and the command that ends it. It is not ended unasked, because an earlier table on another machine may count on it (L2208).
- **Test.** `claims::known_issue_an_earlier_release_s_lease_takes_room_until_it_is_released`.
