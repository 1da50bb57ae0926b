# T3741. No cheat met a result's loan, and no compared query wrote checkpoints

**Found by** a model's review of the tests.

**Loans.** The tests of cheating have two more scenes: each party loses a stored result in turn, or an honest one loses the ticket too. The cheat forges every kind of message in them, and can alter the very share that it lends.
Since it could tell the client the same lie, the borrower's file is compared with the one that it lost. The cheat must never be sent the result's third share. No trial broke either.

- **Tests.** `no_false_loan_of_a_result_is_stored` fails if the borrower skips its receipt, and if a lender gives its other share. `no_false_receipt_or_ticket_changes_a_borrowed_result` has the other replies.
- **Left.** A trial forges one message.

**Checkpoints.** A query turns to them after ten seconds, so compared runs had been given no room for any. Workers with no memory for outputs write them from the first task on, at any speed.

- **Test.** `queries_that_write_checkpoints_make_the_same_traffic_on_other_data` demands that every task has one, and that some are read.
