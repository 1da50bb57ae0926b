# K1400. A job that could have no seeds blamed a link

**How it showed.** A job that shuffles, and reads uploads alone, was tried for 42 s. Its error then blamed a store or a link. No merge makes such a job, but a change to the merge could.

**Cause.** Only the workers looked for seeds, and all that a worker can report is a fault that may be tried again.

**Fix.** The coordinator makes the same check before it opens the job, and refuses it with the cause. The workers' check stays, since secrecy rests on it.

**Test.** `a_shuffle_of_uploads_alone_is_refused_before_any_work`.
