# L84. What nobody has signed does not come back from one party alone (open)

- **How it shows.** Two parties each lose both catalog and store, before either has been rebuilt. A refused query, or one that 8b0ad91 recorded, then stays in the third
  party's audit log alone. A hold stays at the third party alone: the snapshot's files are saved, and it is read again only after `trefoil snapshots keep N`.
- **Cause.** One party's word is not enough, or a corrupt one could write into honest logs (S15) and keep any snapshot.
- **Why it is open.** Old records cannot be signed afterwards. Signed refusals and holds would need new messages and stored forms, which were not tried. Nothing is deleted meanwhile.
- **Test.** `known_issue_a_refused_query_that_two_parties_have_lost_is_not_copied_back`, `known_issue_a_hold_that_two_parties_have_lost_does_not_come_back_by_itself`.
