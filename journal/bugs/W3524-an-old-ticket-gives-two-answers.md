# W3524. A ticket that was fetched under 6f922d06 could give two answers

- **Found by.** A model's review of the fixes of saved tables and detached results.
- **How it showed.** All three parties lost the result, `min_cell` was raised, and a count of 15 came back as NULL.
- **Cause.** That release noted no job at a fetch, and any job passed for an unknown one.
- **Fix.** A fetched result is computed again only by a job that is known to be the same.
- **Test.** `nor_does_one_that_was_fetched_under_an_earlier_release`, in the coordinator.
- **Open.** A party that takes a ticket from the other two does not learn that it was fetched. It matters only if all three do so in turn with no fetch between, two then lose the result at once, and the release or policy has changed. The parties would have to tell each other of the fetch. Taking each borrowed result for a fetched one would refuse results that nobody has seen (K1682). Test: `known_issue_a_ticket_that_every_party_has_restored_counts_as_not_fetched`.
