# X1842. On cores that other programs filled, merges starved

- **Found by** a model's runs of `scripts/promises/run`, seeds 184021 and 184022, under a load of 400 to 870 on 32 cores.
- **How it showed.** A merge of 2.7 s took 71 s while queries took 3 to 6 s, and uploads had not ended after 420 s.
- **Cause.** A long job's threads were lowered by 10 or 18 steps of niceness, even if no query ran. That left them a ninth to a fiftieth of the share of another program's thread.
- **Fix.** The job that leads is not lowered, and the others by 2, 4 or 6 steps (`worker/src/sharing.rs`). The worker's own turns, which no other program takes part in, still hold a long job back for a short one.
  On one core beside five busy programs, an update now takes 1.8 times as long as without them (137 s against 76). Before, it had not ended after 5.6 times.
- **Test.** `no_job_gives_up_most_of_its_share_to_other_programs`.
- **Cost.** A short query beside a long job gets less of a processor that both have a turn at. The busiest hour has not been measured again.
- **Not explained by this.** In the same runs coordinators lost their leases, and were away too long in a switch. That stays with [X253](X253-a-study-s-join-is-slow.md).
- **Open in part,** since those 137 s are still over the limit of 120.
