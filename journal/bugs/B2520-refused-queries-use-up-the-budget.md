# B2520. Refused queries used up the budget

**Found by** a model's review of the policy, on running nodes.

**How it showed.** Of queries asked together near a budget's end, some were charged and yet refused.

**Cause.** An offer set nothing aside, and the parties hear the confirmations in different orders.

**Fix.** An offer sets its bits aside until it is charged or dropped, so a party can charge whatever it has offered. An earlier try refused at once what other offers stood in the way of, and
queries whose clients had left then kept the others out. Now such a query waits 5 to 10 seconds, which outlasts those. Then it fails with exit 3, at no charge. Exit 2 still means that the bits are spent.

**What is left.** Offers live in memory. If a coordinator is replaced between an offer and its confirmation, another query can take the bits there. The first then fails, and stays charged at the other parties.

**Test.** `a_party_offers_no_more_than_the_rest_of_a_budget` in `coordinator/src/audit/tests.rs`.
