# S6200 (open). While a party has no worker, a merge's parts keep an abandoned upload's rows

- **Found by** a model that tested the fix of [U21](U21-a-lost-disk-calls-a-merge-off.md), which has caused it.
- **How it shows.** A party loses all its workers after a merge's first job, and the hospital's client ends. The upload's own folder goes in time, but the merge's parts stay at all three parties until a worker is back. The manual gives such shares two hours.
- **Cause.** `await_workers` and `await_readmission` in `ledger/proposer/tries.rs` count no time while jobs cannot run, and keep the parts meanwhile.
- **A fix** is to end both waits after `MAX_OUTAGE`.
- **Test.** None yet, and no fix has been tried.
