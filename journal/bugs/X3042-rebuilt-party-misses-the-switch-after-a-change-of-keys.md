# X3042. After a change of keys, a rebuilt party never followed the release in force

**Found by** a model's test of the operators' tools.

**How it showed.** A party with empty disks stayed on the earlier engine if another was changing its keys, or if it had lost its own. The network was down.

**Cause.** The certificate's votes under earlier keys were dropped. After `finalize`, the party could not vote for that step again without running the release.

**Fix.** B3040's fix covers a planned change. With lost keys the operator votes again, and `finalize` is taken once both others have voted for it. A retired key's vote still counts for nothing, since a thief may have it.

**Test.** Both tests in `trefoil/tests/upgrades/new_keys.rs`.
