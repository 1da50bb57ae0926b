# Fuzzing, and a budget for the planner

**Problem.** Nothing that reads bytes from outside had been fuzzed, and planning a query had no bound on its time or memory.

## How

| option | |
| --- | --- |
| `cargo fuzz` as it comes | wants nightly Rust, and puts counters into all of DataFusion, TLS and tokio |
| **libFuzzer, with counters added by a wrapper round `rustc`** | chosen: stable Rust, and only our crates and the parsers are counted |

A trap: without a sanitizer, libFuzzer's `-malloc_limit_mb` has no hook and does nothing. So each target has an allocator that refuses.

Decoding alone would test little but postcard. So reports go into a real scheduler, orders into a real desk, frames into a real inbox,
and forged proof messages into a real attempt, whose result is compared with plain bits.

## The hour

One process each, for an hour by the clock, on a machine so busy that each had only a part of a core. **No panic, no timeout, and no
allocation over the limit.**

| target | runs | edges covered |
| --- | --- | --- |
| `messages` | 9,092,387 | 9,270 |
| `gates` | 87,907 | 3,623 |
| `files` | over 5,400,000 | 13,879 |
| `query` | over 798,000 | 53,309 |

The readers of files share one hour, and `files` and `query` were still finding new edges at its end. The code was that from before the
new proof, the shuffle and the streaming uploader. So all four ran for twelve minutes more on code that had those, `query` now with a
mutator that swaps whole words: 3,976,091, 58,776, 1,649,259 and 260,816 runs, and again nothing was found.
Last, at b0bc246, the two targets for network decoders ran in six processes each for ten minutes: 17,385,934 runs and 10,279 edges for
`messages`, 292,904 and 4,325 for `gates`, and nothing found.

## What was found

Texts written by hand against the code found more than the fuzzer, whose inputs are too short for them.

| | found by | remedy |
| --- | --- | --- |
| a `CHECK` that is a chain of 200,000 terms crashed the reading of a schema | hand | expressions are measured on tokens, before any tree is built |
| a product of 90 tables was still being planned after 25 seconds, with counters on | hand | the budget |
| a CSV line of nothing but commas took 16 bytes of memory for each | reading | a bound on fields |

About fifty other texts did no harm: views that double 30 times, 90 nested calls, huge limits, offsets and frames.

## The budget

| option | |
| --- | --- |
| a timeout | the three parties would disagree, and a thread cannot be stopped |
| plan in a child process, with limits | the same disagreement, and a process for each query |
| return an error from every operator | hundreds of functions that cannot fail today |
| **count steps in a thread-local, and unwind** | chosen: `crates/budget`, called from a dozen places |

Every gate goes through one function, and every pass over a tree through a few. A pass that is added later is bounded with no more
work, unless it loops without looking at a node.

Steps of the circuit alone, at a billion rows, before sorts shuffled and before narrow copies:

| query | millions of steps | memory |
| --- | --- | --- |
| the nine cohort queries | 0.1 to 1.2 | up to 77 MB |
| `top_codes`, the dearest general one | 12.6 | 0.5 GB |
| `distinct_drugs_in_baseline`, the dearest in `workload/more` | 45 | 4.0 GB |

From that we set 2^26. It was wrong: with the passes over trees counted too, and the planner as it now is, the last of these takes 90
million steps at 75 million rows (5.9 s, 1.1 GB), and was refused. The next dearest that we measured takes 19 million. The budget is 2^28.
A step has cost from 9 to 130 bytes, so this bounds memory only loosely.

## The budget refused honest queries

Two of 2,500 fresh random cohort queries (seeds 7700171 and 7702481) came back as too large to plan. Both group a self-join by patient and
drug, and planning it by scans used up all the steps. So a query that runs out is now planned once more, by sorting alone, with half as
many. Both are then answered rightly, after the judge has spent 7 and 9 s on them. It would be better if the rules gave up sooner.
