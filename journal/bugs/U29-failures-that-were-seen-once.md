# U29 (open in part). Failures that were seen once, and never traced

**Found by** models, in earlier runs whose logs were not kept. None lost data or changed an answer.

| what was seen | since then |
| --- | --- |
| 21 of 36 uploads at once were not acknowledged, with 256 MiB for each party | [Uploads now wait for room](U19-clients-together-had-no-bound.md). That is not shown to be the cause. A run with 2 million rows and two workers of 128 MiB a party acknowledged all 36 |
| A revision had not ended after two minutes | [Revisions](X4784-uploads-wait-for-a-revision.md) have a new mechanism |
| Two erased revisions, two refused reads, and an exit 3 on a released snapshot after a switch | not seen again |
| `discard` and `fetch` stalled for 75 s after a restart of all nodes | One `fetch` took 123 s in a load with stopped clients, on 03207f81. It was not traced |
| A client heard nothing for 8 s, and a party was out of reach for 15 s | not seen again |
| Nine queries exited 3 with "snapshot … is gone", under short timers and with stopped clients, on 03207f81 | not traced |

**Test.** None, since none of them could be repeated.
