# B6161 (open). A party's lost store costs a running job its cuts

- **Found by** a model, in the [loads with lost disks](../merges-outlast-a-repair.md#the-runs).
- **How it shows.** A merge keeps its finished jobs, but the job under way, and any long query, can go back to its start. So this one fault can cost more than the minute that the manual promises.
- **Cause.** No party lends another its checkpoints. Each would need a seal from its worker, which has no key, and a job drops what it has made after a party has closed it.
- **Tried.** Lending was weighed on paper, and not built.
- **Test.** None yet.
