# B6041. Fetches dialled a silent holder in turn, and took minutes to fail

- **Found by** a model that dropped all data on the way to a party's ports for fetches, late in a sort. The probes still passed.
- **How it showed.** The sort stood still. Its second failed fetch was reported 66 s after the first, so the scheduler learnt too late that the holder was out of reach.
- **Cause.** All calls to one holder share a connection, and each that found none dialled for itself, one after another. A dial took 5 s to fail, and every call has three tries.
- **Fix.** The calls that have waited for a dial of a worker fail with it. Calls to a coordinator still dial for themselves, since a standby may have taken over meanwhile.
- **Test.** `calls_that_wait_for_one_dial_fail_with_it` in `wire/src/rpc.rs`.
