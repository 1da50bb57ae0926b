# B2520 (open). Refused queries use up the budget

**Found by** a model's review of the policy, on running nodes.

**How it showed.** Of queries asked together near a budget's end, some were charged and yet refused.

**Cause.** An offer sets nothing aside, and the parties hear the confirmations in different orders.

**Why it is open.** Setting an offer's bits aside was tried, and taken back. A query whose client has left lingers, and may make its offer only then, so later queries were refused: a budget for five gave one answer. Bits must be held only while a client is connected.

**Test.** `known_issue_a_party_offers_more_than_the_rest_of_a_budget` in `coordinator/src/audit/tests.rs`.
