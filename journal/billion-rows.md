# A billion rows again, with partitions, the policy and a night

## The questions

These were written before any machine was borrowed. One machine of 32 cores cannot answer them.

0. What do the borrowed machines have: disk, programs, and what a byte on their links costs? (Two small machines, a minute.)
1. At 75 million rows, do queries an hour for each worker stay within 25% from 4 to 16 to 64 workers a party?
2. At a billion rows on 100 workers a party, is the p95 under 60 s at 400 queries an hour, and what is the highest rate that holds?
3. What do a paused, a slowed and a killed worker and a cut link add to that p95?
4. Does a night finish at that size, with queries running and a worker killed, and within 20 minutes?
