# X4821. A large merge waited for a few starved workers, while all others idled

- **Found by** a model's [run of a billion rows](../a-billion-rows.md#the-second-try), at 93b05b7f, on virtual machines whose hosts took up to 60% of their processors.
- **How it showed.** Of the 512 tasks of a sort's stage, half had settled after 25 s and 90% after 43. The last 12 were started again after 103 s, and then took 5 s. For the 44 s before that, the workers' links were idle in 99% of the samples.
- **Cause.** A merge taught the scheduler nothing of its workers' speeds, so a starved worker got its full share of every stage. Its tasks were late only after four times the stage's usual time, even while nearly all workers were idle.
- **Fix.** Stages are [dealt by speed](../uneven-machines.md). Idle workers take over tasks that wait, and repeat those that have taken one and a half times the usual time.
- **Test.** `a_twentieth_of_the_workers_at_a_third_of_the_speed_cost_a_merge_little` and `idle_workers_repeat_the_tasks_of_one_that_has_just_become_slow`, in the scheduler's simulation. The run on 300 workers has not been repeated.
