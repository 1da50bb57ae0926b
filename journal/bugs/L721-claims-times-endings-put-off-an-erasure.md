# L721. One party's claims and endings could keep another's collector busy for hours

**How it showed.** By attacking the fix of [L342](L342-one-party-s-word-against-another-s-on-a-hold.md), which brought it. Party 2 told party 1 of 200,000 claims and two million endings.
Party 1's look at what is held, with which each sweep and so each erasure begins, did not end in two minutes. A message can hold several times as many of each.

**Cause.** Each claim was compared with each ending. A party keeps eight endings for a researcher, but nothing bounded another's.

**Fix.** Only eight are read (`ledger/retained/endings.rs`).

**Test.** `one_party_s_claims_and_endings_do_not_multiply_the_collector_s_work` in `ledger/retained/attacks.rs`.

**Cost.** None.

Holds are [certified records](../certified-records.md) now. The test of this case is marked L721 in `coordinator/src/records/tests`.
