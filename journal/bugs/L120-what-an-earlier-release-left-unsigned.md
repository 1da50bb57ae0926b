# L120. What 8b0ad91 recorded did not come back from one party alone

- **How it showed.** As L84 did, for the queries and holds from before the upgrade. After two parties had lost both catalog and store, they stayed at the third alone.
- **Cause.** Of such a query the researcher signed only the text, and of such a hold nothing, and one party's word is not enough (S15).
- **Fix.** Each party signs what it has itself recorded: of a query who asked what, the snapshot, study, size, time and ending; of a hold all of it. The other two keep that signature, in their audit logs
  and in `kept/countersigned`. A party that has lost everything takes a record from one witness if it comes with its own signature, by its present key, and goes by what it signed.
  So the witness can neither add nor alter one, and nothing waits for the third party. A party signs again after a change of keys. Only what befell a stored result later, its release and its fetching, is the witness's word, as for any query. It never signs what it has on one other party's word.
- **What no fix can reach.** Two parties may lose both catalog and store before the third has their signatures: under 8b0ad91, or in the first seconds in which all three run the new release.
  They then have nothing but their keys, with which they have never signed these records. A corrupt third party can make up the researcher's name, snapshot, study and size of a query, and any hold,
  and show them the very bytes that an honest one would have had if those were true. So every rule takes both or neither, and to take both is S15. The records then stay at the third party,
  where `audit` and `snapshots list` show them, and `trefoil snapshots keep N` signs a hold.
- **Test.** `an_earlier_release_s_queries_come_back_from_the_one_party_that_has_them` and `a_party_cannot_countersign_for_another_nor_fill_the_honest_logs_with_signatures` in `coordinator/src/tests/audit_logs.rs`;
  `an_earlier_release_s_query_is_copied_from_one_party_only_as_this_one_has_countersigned_it`; those in `coordinator/src/ledger/retained/countersigned.rs`.
- **Cost.** A new kind of audit record, of about 220 bytes in each log for an old query, and a new record of holds. The protocol changes. A corrupt party can add one record of 12 kB for each such query.

Holds are [certified records](../certified-records.md) now. The test of this case is marked L120 in `coordinator/src/records/tests`.
