# K1233. A lost result was computed again for 15 minutes at most

**How it showed.** By reading, before any release. The two parties that still had their shares left the job after 15 minutes, however well it ran, and that used up one of the three tries.

**Cause.** A party with a stored outcome waited only so long for another. That was meant for a peer that falls just as a job ends.

**Fix.** The wait begins again whenever the job has more tasks done than ever before.

**Test.** `a_party_that_has_its_result_stays_in_a_long_job_unless_that_stalls` in `coordinator/src/query/detached/run.rs`, on a paused clock.
