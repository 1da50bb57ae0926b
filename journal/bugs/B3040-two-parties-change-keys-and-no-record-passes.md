# B3040. No record passed while two parties replaced their keys

**Found by** a model's test of the operators' tools.

**How it showed.** Between steps 1 and 2 of the change, `snapshots keep` and `CREATE TABLE` exited 3.

**Cause.** A vote under an earlier key was weighed as retired, though the key was still in use.

**Fix.** A key votes until it is retired, as it signs snapshots until then.

**Test.** `votes_count_while_two_parties_still_sign_with_the_keys_that_they_are_replacing` in `trefoil/tests/upgrades/new_keys.rs`.
