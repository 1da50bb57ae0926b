# U24 (open in part). A few faulty workers doubled the p95

- **Found by** a model's [run on 24 workers](../a-billion-rows.md#the-answers). One worker's link was capped at 100 Mbit/s, a second was paused, a third was killed, and a link was cut. The p95 rose from 101 to 201 s, and the median did not move.
- **Cause,** by reading and by the model of machines; that run's slow queries were never traced. Only short queries taught the scheduler who is slow, and it forgot that in 30 s. So the long queries, which make the p95, kept giving the capped worker tasks, and waited four times the usual time for each.
  The paused and the killed worker cost sorts all their work, which is K4662.
- **Fix.** All jobs teach, and a very slow worker gets no task of a stage that it would hold up. See [uneven machines](../uneven-machines.md).
- **Test.** `one_narrow_link_hardly_slows_the_long_queries_of_an_hour`, in the scheduler's simulation.
- **Left.** The run has not been repeated with these four faults, and `status` does not name a narrow link.
