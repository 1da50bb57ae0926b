# W3524. A ticket that was fetched under 6f922d06 could give two answers

- **Found by.** A model's review of the fixes of saved tables and detached results.
- **How it showed.** All three parties lost the result, `min_cell` was raised, and a count of 15 came back as NULL.
- **Cause.** That release noted no job at a fetch, and any job passed for an unknown one.
- **Fix.** A fetched result is computed again only by a job that is known to be the same.
  A party that takes a ticket from the other two also takes over the job that either says was fetched. If they name different jobs, it agrees to none.
  A lie can thus only keep a plan from running, which the liar could refuse anyway. It keeps nothing out of the audit log: the party still logs its own first fetch.
- **Tests.** `nor_does_one_that_was_fetched_under_an_earlier_release`, `a_ticket_that_every_party_has_restored_still_counts_as_fetched` and `one_party_adds_nothing_to_a_ticket_that_is_restored`, in the coordinator.
