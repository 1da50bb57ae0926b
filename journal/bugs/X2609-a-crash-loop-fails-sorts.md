# X2609. A worker in a crash loop failed sorts

- **Found by** a model's review of earlier leads.
- **How it showed.** Beside a sound worker that was busy, one that lived 0.4 s at a time made sorts exit 3.
- **Cause.** Each run joined as a new and empty worker, so it got the waiting tasks, and used up their tries.
- **Fix.** Once two workers have been lost within 30 s of joining, in the last 12 minutes, a new one gets work in its first 30 s only if there is no other. The rule covers the whole party, since workers may share a key and a machine.
- **Test.** `a_worker_that_keeps_dying_gets_no_work_that_another_can_do`.
- **Cost.** A sound worker that joins after two such losses is idle for 30 s too.
