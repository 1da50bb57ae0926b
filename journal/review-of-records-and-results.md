# A review of certified records, recomputed results and marks

The reviewer was a model that had written none of this code. It read each argument and its code, with one party that lies and honest parties that start from old disks.

## What broke

| | the argument's gap |
| --- | --- |
| [S1230](bugs/S1230-one-party-fills-an-author-s-room.md) | "One party adds nothing" held for contents, but not for ids. The model has ids and no bytes |
| [L1231](bugs/L1231-a-revoked-key-ends-a-lease-through-an-old-disk.md) | In the model a key lapses everywhere at once. A real rollback forgets that too |
| [K1232](bugs/K1232-a-claim-without-end.md) | found by reading the deleted tests beside the new ones |
| [K1233](bugs/K1233-a-long-result-is-not-computed-again.md) | every test's query took a second |

## What held

| tried | outcome | how |
| --- | --- | --- |
| certificates made of retired keys; having a party vote again for one | one present honest vote is always needed | reading |
| inherited leases that are shorter, longer, or name others as replaced | they end nothing, and get no longer term | reading |
| a false clock; a comparison with no last page | files stay longer, within the room for leases | reading |
| wedging a start, with large pages or researchers' requests | a party answers comparisons before it has caught up, and each peer has its own turns | reading, and the tests in which all three restart |
| bringing back a discarded ticket, a withdrawn study or batch, or an unreleased result | the other honest party refuses. So a party that is restored to "running" need not check expiry itself | reading, and their tests |
| results that 0.1.0 stored: suppressed, plain and withheld | the same rows and the same error | run |
| the same, after each party in turn lost its shares | computed again where the plan is the same, and refused where it is not | run |
| `'mark'` | the client makes both columns of what `'suppress'` already sends | reading |
| the seven tests that [W1020](bugs/W1020-a-small-cell-drops-its-large-row.md) changed | an error takes the place of a missing row, and depends on the same count | reading |

## What is left

- A ticket of 0.1.0 does not name its job. If both honest parties lose its shares, they run today's plan, with no new charge.
- The thief of a key in force can fill its holder's room for records, and revoking the key does not free it.
- A liar can have a party vote for 4,096 shorter copies of an inherited lease. Another party that never inherited a second lease may then have no room to take it from that witness.
