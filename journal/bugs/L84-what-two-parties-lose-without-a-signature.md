# L84. Refused queries, holds and releases did not come back from one party alone

- **How it showed.** Two parties each lost both catalog and store. A refused query then stayed in the third party's audit log alone. A kept snapshot was read again only
  after `trefoil snapshots keep N`, and one that had been released was kept again if the two came back with older disks.
- **Cause.** One party's word is not enough (S15), and researchers had signed none of these.
- **Fix.** A request comes with its researcher's signature and certificates, which the log keeps if the query never runs. Holds and releases are signed too. A party
  takes either from one witness. A hold must fit its own limits, its files must be there, and neither other party may have seen it end.
- **Test.** `a_refused_query_comes_back_from_the_one_party_that_has_it`, `a_refused_query_is_copied_from_one_party_only_as_the_researcher_signed_it`,
  `one_party_passes_on_only_holds_that_are_signed_current_and_within_the_limits`, and `a_hold_and_its_release_come_back_from_the_one_party_that_has_them` in `trefoil/tests/records.rs`.
- **Cost.** Three messages change. A refused query takes 2 kB more in the log, and a hold or release one more durable write. If both honest parties go back to before a hold,
  a corrupt one can hide its release, and so have it stand until its signed end. What `8b0ad91` recorded has no such signature: [L120](L120-what-an-earlier-release-left-unsigned.md).
