# L201. One party could put an erasure off for ever

**How it showed.** By attacking the fix of [L140](L140-slow-answers-put-an-erasure-off.md). Party 0 showed a forged entry after a withdrawal, and party 1 kept the batch for as long as it did.
So did a party that had restarted, for as long as another stayed away.

**Cause.** The collector ran only while the party could answer queries, which another party decides.

**Fix.** Under an alarm it erases as if the other party were silent. Before it has caught up, it erases what its own log lists and says is withdrawn, a minute after its start, and judges no other folder.
A party that is below its word still deletes nothing.

**Test.** `nor_by_showing_a_forged_log` and `nor_by_staying_away_after_an_honest_party_s_restart` in `coordinator/src/ledger/tests/deletion.rs`.

**Cost.** None. A query on the withdrawn batch that the restart has cut off still keeps it until the parties are level, as docs/operators.md allows.

**A withdrawal on the losing side of a fork** is erased too, and that loses nothing. A party sees the same if the withdrawal was acknowledged and the third party is silent, so it cannot wait. It erases only if
its catalog and store have no trace of the other side, and so were both restored. That backup still has the batch, as has any of the other side. One party's is enough, and the second gets it from the other two.
`a_withdrawal_on_the_losing_side_of_a_fork_loses_no_acknowledged_share` goes through that with two such parties.
