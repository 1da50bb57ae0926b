# A revision beside the merges

**The problem** ([X4784](bugs/X4784-uploads-wait-for-a-revision.md)). Any researcher with a lease could keep all hospitals out for as long as a first load, once after each opt-out list.

| option | verdict |
| --- | --- |
| call it off for each upload | Its main job is one sort, so nothing is kept. A trickle of uploads starves it. |
| call it off a few times, and then let it run | The last try holds the hospitals up as before. |
| let a later entry list the folder of its jobs | No copy. But "no later entry can be the first to list this folder" is the ground for deleting a merge, and a step of the erasure's proof. An earlier release would also misjudge such an entry. |
| **run the jobs without a number, and copy the result** | Chosen. The log, the custody of what is signed and the proof stay as they were. Commitments do not cover the folder, so the copy needs no circuit. |

The copy reads and writes each object through the coordinator, which also checks it. A copy within the store would be faster, but needs hard links in a folder.

**What ends a revision.** The first rule was "any entry that does more than add rows". A hospital that replaces last night's batch every few minutes would have starved it.
The second was "any change to what it reads". That missed the erasure's proof, which suspects every folder up to the last change of a batch before the list, and would have waited for the revision.
The rule now covers both, and follows from the log alone, so each party ends the revision by itself.

**A wrong guess** was that lists too must be held back in the end, or the revision might never finish. But a list that waited would erase the revision as soon as that had its number, before the researcher could name it.

**Not measured:** the copy at full size. It is one pass over the timelines at each party.
