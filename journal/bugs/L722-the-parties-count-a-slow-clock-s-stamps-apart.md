# L722. The parties count a slow clock's stamps apart, and then compare them

**How it showed.** By attacking the fix of [L342](L342-one-party-s-word-against-another-s-on-a-hold.md). In both cases the researcher's clock is behind an earlier request of theirs.

- A `keep` came twice to party 0. The hold was released, party 0 went back to a backup, and party 2 claimed the hold. Party 1 had seen the release, and answered for the hold all the same (P42). That fix had missed this.
- A `keep` came three times to party 1. The hold was released and kept again, and party 1 went back to a backup from between. It refused the snapshot as released (P41). That fix brought this, and nobody need lie.
  The files stay, and `snapshots keep N` renews the hold.

**Cause.** A party raises a researcher's stamp by one at least for each request. Once their clock is behind it, the stamp is that party's own count. Yet a party compares its stamp of a release with another's stamp of a hold.

**Tried.** A hold that is granted again from a slow clock was set 1,000 above the release. That mended the second case. But two such requests that reach one party alone then put it 2,000 ahead, and the snapshot was refused as before.
The fix of L342 stays, since without it every such released hold is read. The refusal now names `keep` too.

**Fix.** [Certified records](../certified-records.md): a release names the leases that it ends, and there are no stamps.

**Tests.** In `coordinator/src/records/tests/leases.rs`: `a_release_is_not_undone_by_a_backup_and_one_party_s_claim` and `a_lease_that_is_granted_again_is_ended_by_no_backup_and_no_replay`.
