# L120. What 8b0ad91 recorded does not come back from one party alone (open)

- **How it shows.** As L84 did, for the queries and holds from before the upgrade. They stay at the third party, where `audit` and `snapshots list` show them, and nothing is deleted.
  `trefoil snapshots keep N` signs a hold, before the loss or after it.
- **Why it is open.** Of such a query the researcher signed only the text, and of such a hold nothing. Two parties that have lost everything see the same bytes whether the third
  is honest or has made up the name, the snapshot, the study and the size (S15). So after the loss no rule can take the true ones and refuse the false.
- **Not tried.** The parties could countersign each other's old records after the upgrade. That helps only if the loss comes later.
- **Test.** `known_issue_an_earlier_release_s_query_that_two_parties_have_lost_is_not_copied_back`, `known_issue_an_earlier_release_s_hold_that_two_parties_have_lost_does_not_come_back_by_itself`.
