# L620. One party could put an erasure off for ever, by causing takeovers

**How it showed.** In an attack on [B330](B330-coordinators-took-over-from-each-other-for-ever.md). A corrupt party answers the coordinator in charge for five seconds, and then only its standby. The standby takes over, and since that has cured the fault, its successor is no more patient.
If that party also withholds its word on the new timelines, the honest one keeps a withdrawn batch: no coordinator lasts the minute after which it would erase it anyway.

**Cause.** That minute began again with each coordinator.

**Fix.** A new coordinator counts the minute from the withdrawal's signed time. It erases what is due without waiting for the others, and its collector does not wait again either (`ledger/collect.rs`).
Its own queries keep the batch as before. But one that an earlier coordinator left is no longer waited for once its day is over: each takeover renewed that wait too, and so did a party that stayed away.
A party that is below its word still deletes nothing.

**Not changed.** The takeovers. Each such fault is a real one to the party that meets it, and a takeover is its cure. They can stop the service, as that party can in any case.

**Tests.** `nor_by_having_coordinators_take_over_before_their_wait_is_over` and `nor_beyond_its_limit_by_a_query_that_each_of_them_inherits` in `ledger/tests/deletion.rs`. `a_party_that_times_its_faults_can_still_cause_a_takeover_every_few_seconds` in `probes/takeover.rs` shows the premise.

**Cost.** A start after any withdrawal lists the store's timelines once more. A coordinator that starts with a clock that is ahead waits so much less, but ends no query by that alone ([L680](L680-one-clock-ended-an-inherited-query.md)). A proposer that also dates the withdrawal ahead, by five minutes at most, gains that much from its takeovers.
