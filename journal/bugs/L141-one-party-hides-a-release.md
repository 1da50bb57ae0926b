# L141. One party could hide a release from another that had missed it

**How it showed.** By attacking the fix of [L84](L84-what-two-parties-lose-without-a-signature.md). Party 0 had missed a release, as after an old backup. Party 1 had the researcher's signature on it, but
party 2 still claimed the hold. Party 0 kept it, so two parties had it, which is enough for the snapshot to be listed and read. P42 says that a released hold does not come back.

**Cause.** A party first took the other two's stamp, with every hold that either still had. The signed release then passed for an old one. One party's error also kept the other from being heard.

**Fix.** It fetches the signed changes first, from whoever answers, and drops what they release in the same write.

**Test.** `one_party_cannot_hide_a_release_from_another_that_has_missed_it` in `coordinator/src/ledger/retained.rs`. No test has a party answer with an error.

**Cost.** None. What was left of it is [L142](L142-signed-release-comes-late.md).

Holds are [certified records](../certified-records.md) now. The test of this case is marked L141 in `coordinator/src/records/tests`.
