# K304. Merges that no hospital had asked for overtook uploads and withdrawals, one after another

- **How it showed.** In the check of promises, seed 93006, a withdrawal and three uploads waited 155 s (P35) for a change of the schema and for two calls of `remerge` that were made later.
- **Cause.** Both kinds went before all else. Since [X301](X301-a-withdrawal-waited-for-a-merge-anew.md) a merge anew took withdrawals along, but no uploads, and nothing that was being checked again after a party had forgotten it.
- **Fix.** A merge anew waits up to 10 s for the checks under way, and takes along all that is ready. It cannot give way instead, since no upload can be merged into a timeline that is lost.
  If it is given up, the uploads stay pending for a merge of their own, which reads no other raw batch.
  A change of the schema keeps a merge of its own. After an entry that did nothing for a hospital it lets those that wait go first, for a minute at most.
- **Test.** `a_merge_anew_takes_along_the_uploads_and_withdrawals_that_wait`, `it_waits_for_a_withdrawal_that_a_party_has_forgotten`, `an_upload_does_not_fail_with_a_merge_anew_that_took_it_along`
  and `a_withdrawal_that_has_waited_for_a_merge_anew_goes_before_a_change_of_the_schema`.
- **Cost.** `remerge` can begin 10 s later, and a change of the schema can wait for one more merge. A change of the schema still goes before a waiting upload once.
- **The other long waits** in those runs, and in seeds 93007, 93010 and 93011, were read in the nodes' logs. They fit merges on workers that had too little of a processor, a coordinator that took 54 s to fill an empty etcd from a slow store, and
  merges that began again after each fault. A merge of several jobs begins with its first part after a coordinator's restart. In none was a node found waiting for a timer, but [X331](X331-a-merge-waited-for-a-share-that-was-lost.md) is such a wait.
