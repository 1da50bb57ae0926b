# U31 (open in part). A repair exited 0, and a replaced coordinator forgets its offers

- **Found by** a model that read the journal.
- **Fixed.** `trefoil query` exits 2 if `REPAIR TABLES` leaves a table unreadable. [B4460](B4460-a-repair-was-silent-about-unreadable-tables.md) has the test.
- **Open.** If a coordinator is replaced between its offer and the confirmation, and the budget is nearly spent, another query can take the bits there. The first then fails, and stays charged at the other two parties ([B2520](B2520-refused-queries-use-up-the-budget.md)).
  No party ever charges more than the budget, and docs/policy.md says that a query which all have admitted is charged even if it fails.
- **Why it is open.** No change was tried in code. To store each offer would put one more synced write before every query. To charge without an offer would pass the budget, and a refund on a party's word would let that party refund any query.
- **Test.** `known_issue_a_new_coordinator_forgets_an_offer` in `coordinator/src/audit/tests.rs`.
