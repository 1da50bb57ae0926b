# A manual that can be read

**Problem.** `docs/` had 331 KB in 30 pages. Each fix had added its exception to a sentence, and each feature had been told to keep its page short. So the pages were both long and too dense for a newcomer.
Guides, security arguments and past runs shared pages.

**Choice.** A page of `docs/` serves one reader's job. An argument or a design that only an engineer needs is in its crate's README, and past runs are here.
Detail is dropped where `--help`, a message or a named constant states it: the rarer options of an upload, the cases of time zones, and most of the scheduler's timers. 9cad2026 has the old pages.

| KB of Markdown | before | after |
| --- | --- | --- |
| `docs/` | 331 | 141 |
| crates' READMEs | 0 | 55 |
| all outside the journal | 390 | 261 |

Of the 129 KB that went, about 35 moved to this journal, most of them to [fault-runs](fault-runs.md).

**What did not work as planned.**

- The protocol and the shuffle were to be one page of 18 KB. Their proofs have no step that a reviewer could do without, so they stay two pages of 33 KB, with their algebra unchanged.
- The rules for a schema were spread over five pages, and fitted none of the planned ones. They got a page of their own.
- A second comparison with the old pages found some twenty limits and reasons that the first draft had dropped.

`scripts/check-links` keeps links, anchors and the pages that comments name from going stale.
