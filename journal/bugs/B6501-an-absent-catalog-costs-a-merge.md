# B6501 (open). If party 0's catalog is away when a job of a merge ends, the merge begins again

- **Found by** a model, in [the run with faults at full size](../faults-at-full-size.md). 0.4.0 has it too.
- **How it shows.** Two of party 0's three etcd members were down for 130 s, and 285 s of work were done twice. On a tiny network 14 s are enough. Nothing is lost.
- **Cause.** `see_through` in `ledger/proposer/tries.rs` waits for parties and workers. A catalog that fails `keep_order` uses up its four tries in two seconds. By reading, a store or a follower's catalog does the same.
- **A fix** is to wait for the catalog and the store there too. It has not been tried.
- **Test.** None yet.
