# The hour, the night and the load on separate machines

## The questions

Each was written before its machines were borrowed. On one machine no link is real, and all workers are equally fast, so it cannot answer them.
Eight workers of 4 cores a party is what `docs/performance.md` prescribes for 75 million rows, so that is the smallest network that can.

1. At 295a1301: do the promises hold under peak traffic when whole machines fail in the middle of long work, and which load breaks the system?
2. Before any change of speed: for what do the tasks wait, on which machines are the late ones, and what are the bytes that workers fetch from each other?
3. On those same machines, and on the same arrivals: what does each of the first changes gain by itself?
4. Most connections with a backlog were held by the pacing of BBR. Does another congestion control, or a bound on unsent bytes, shorten the rounds? Three workers a party and a tenth of the rows can answer that.
5. What do 295a1301 and the result take for the first load, the hour and a night, on the same machines? Do the first three rules for faults hold beside the hour's traffic?
