# B300. `audit` exited 4 for a log that was only not whole yet

**How it showed.** In the check of promises (P63): "party 0's chain is broken after record 0", while no store was mounted. Likewise "party 2's log lacks", between that party's start and its first comparison,
if it had been killed with a query's records unwritten or had lost a disk; and for up to five minutes after a running party had lost a page.

**Cause.** The auditor could not tell a gap that the party knew of, or had yet to look for, from one that it hid.

**Fix.** Each page says whether the log may be incomplete: the party has not read both other logs since its start or since it found a page lost, or its store lacks the newest snapshot too, or it cannot write its newest records.
A gap in such a log is shown, with that reason, and gives exit 3. A lost page sets off a comparison at once, whoever reads it.

A corrupt party hides nothing by saying so. Every query of the other logs is still shown, its gap is named, the exit code is not 0, and a false signature is tampering all the same. It could always do more by not answering.
It can keep the honest parties from ending their comparison, but that changes the exit code only where there is a gap.

**Test.** `no_store_is_mounted` and `a_page_of_the_audit_log_is_lost_under_a_running_coordinator` in `trefoil/tests/breakages.rs`; `a_party_that_falls_with_a_query_unwritten_is_not_accused_before_it_has_compared` in
`coordinator/src/tests/audit_logs.rs`; `a_party_that_calls_its_log_incomplete_hides_no_query_and_excuses_no_other_party` in `client/src/audit.rs`.

**Cost.** A page has one more field, and `audit --json` has `gaps`. A party that shortens its log and lies about it gets exit 3 and not 4. The check of promises judges such an exit 3 as it does exit 4, except near a fault.
