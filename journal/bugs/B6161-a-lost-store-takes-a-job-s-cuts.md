# B6161 (open). A party's lost store costs a running job its cuts

- **Found by** a model, in the [loads with lost disks](../merges-outlast-a-repair.md#the-runs).
- **How it shows.** A merge keeps its finished jobs, but the job under way, and any long query, can go back to its start. So this one fault can cost more than the minute that the manual promises.
- **Cause.** No party lends another its checkpoints. Each would need a seal from its worker, which has no key, and a job drops what it has made after a party has closed it.
- **Tried.** Lending was weighed on paper twice, and not built. Only a share's two holders know it, so the lender could alter it unseen. With each cut, a party would have to hash its shares, and leave a MAC of that with both others.
  After a loss it would fetch each share from its other holder, through the coordinators, and before it opens the job. That is a new way for shares to leave a party, which needs its own review.
- **Test.** `known_issue_a_job_keeps_its_cuts_when_one_party_loses_its_store`.
