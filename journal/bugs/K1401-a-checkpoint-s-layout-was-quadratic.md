# K1401. Laying out a checkpoint took its stripes times its outputs

**How it showed.** In a queue the workers took a third more processor time than for the same queries alone: 782 s against 584, at 6 million encounters. No byte was wasted.
In a profile of eight seconds near the queue's end, about two thirds of a worker's time went to `Stripes`. That build has the worker at optimisation level 1, which overstates it.

**Cause.** Writing and reading looked at every output for every stripe. A query's stage often has a few outputs of a million bits, which make thousands of stripes, and very many short ones.
A query alone seldom checkpoints, so only a queue showed it.

**Fix.** A stripe looks only at the outputs that reach into it. The files are the same, byte for byte, for all stages of the eleven plans that we compared.
Processor seconds for one party to lay out and read back every output once, at 75 million rows, fully optimised, in one run:

| | before | after |
| --- | --- | --- |
| `top_inpatient_groups` | 20.8 | 3.9 |
| `readmission_from_discharge` | 18.2 | 10.5 |
| `readmission_with_transfers` | 9.4 | 4.4 |
| `stay_and_charge_by_site` | 6.6 | 2.2 |
| `end_of_life_care`, whose outputs are alike | 2.7 | 2.9 |

The same queue then took the workers 644 s, with the new order of long queries too (one run each). Its waits say nothing: the p95 was 226 s before and 336 s after,
but the cores were shared, and with two load tests the second time. What is left is 1 to 2 ns a byte, for copies in pieces of 128 bytes.

**Test.** `many_short_outputs_beside_a_long_one_are_soon_written_and_read`.
