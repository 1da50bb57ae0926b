# S61. A corrupt party can date an old query today, at a party that has lost its log (open)

- **How it shows.** A party that has lost both catalog and store copies the queries from the other two. If one gives today's time for old ones, they count against
  their researchers' budgets and quotas there for a day, and that party's log has the false time. Nothing more leaves, and a corrupt party can refuse those queries anyway.
- **Cause.** Times are each party's own word, and of two the later is taken.
- **What was considered.** Taking the earlier lets the cheat give budgets back (S17), which is worse. A time that the researcher signs binds only if the parties refuse one that is
  far from their own, and then one wrong clock stops all queries. Without that refusal, a researcher who signs an early time looks just like a party that gives a late one.
- **Test.** `known_issue_one_witness_can_date_an_old_query_today`.
