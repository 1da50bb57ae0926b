# B2520. Refused queries use up the budget

**Found by** a model's review of the policy, on running nodes.

**How it showed.** Of queries asked together near a budget's end, some were charged and yet refused.

**Cause.** An offer set nothing aside, and the parties heard the confirmations in different orders.

**Fix.** An offer holds its bits until its query is charged, or its client leaves.

**Test.** `two_offers_cannot_both_be_charged_to_the_rest_of_a_budget` in `coordinator/src/audit/tests.rs`.
