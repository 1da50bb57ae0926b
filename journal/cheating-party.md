# A cheating party, and traffic seen from outside

**Problem.** [The first ten thousand forgeries](security-review.md) covered the 13 messages of one task, and none of an upload, a commit
or a repair. That traffic does not depend on data was argued, and checked only by the parties' own count of bytes.

| option | |
| --- | --- |
| hooks in the nodes, under a flag | ways of cheating would be in the shipped code, and see only what they were put in for |
| a rogue node written for the test | it would have to speak every protocol, and be kept in step |
| a packet capture | TLS hides the messages, and joins them into records by timing |
| **a relay before every listener, with everybody's keys** | chosen: the nodes are as shipped, and one tool serves cheating, traffic and independence |

Coordinators' addresses come from the network file, which the test writes. A worker tells its own address to its coordinator, and the
relay changes that one message. The kinds of message to attack are taken from honest runs, so nobody has to keep a list.

## Ten thousand trials

10,027 trials in which the forgery was really sent, in 15 minutes and 68 core-minutes on a very busy machine. **None gave a wrong
answer, and no node panicked.** In 669 an honest party was given a false gate or none, and no such attempt was settled. "Right" means
that the client got the right answer all the same, often after a retry. The schemes are mixed attempts (265), a skipped chunk (270), a
repeated chunk (271), an old snapshot (104) and a request for the third share (7).

| message | altered | cut short | dropped | doubled | replayed | reordered | schemes | right | alarm | stopped |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| errand's reply: Detach | 6 | 8 | 6 | 6 | 7 | 8 | 0 | 41 | 0 | 0 |
| errand's reply: Discard | 7 | 7 | 7 | 7 | 7 | 6 | 0 | 41 | 0 | 0 |
| errand's reply: Fetch | 6 | 7 | 6 | 6 | 7 | 6 | 0 | 27 | 4 | 7 |
| errand's reply: Look | 7 | 7 | 6 | 7 | 7 | 7 | 0 | 37 | 1 | 3 |
| mesh: gate | 136 | 129 | 134 | 138 | 133 | 132 | 0 | 272 | 530 | 0 |
| mesh: handshake | 139 | 137 | 136 | 135 | 135 | 101 | 0 | 514 | 269 | 0 |
| mesh: proof | 134 | 134 | 134 | 137 | 133 | 118 | 0 | 271 | 519 | 0 |
| mesh: resharing | 27 | 27 | 25 | 31 | 23 | 21 | 0 | 56 | 98 | 0 |
| mesh: verdict | 138 | 136 | 134 | 134 | 139 | 0 | 0 | 392 | 289 | 0 |
| order: Drop | 39 | 39 | 39 | 39 | 38 | 36 | 0 | 230 | 0 | 0 |
| order: Favour | 36 | 32 | 32 | 35 | 36 | 33 | 0 | 204 | 0 | 0 |
| order: Finish | 48 | 47 | 42 | 48 | 48 | 42 | 0 | 275 | 0 | 0 |
| order: Heartbeat | 3 | 3 | 3 | 2 | 2 | 2 | 0 | 15 | 0 | 0 |
| order: Place | 48 | 40 | 44 | 44 | 47 | 44 | 806 | 1073 | 0 | 0 |
| reply: Abandon | 5 | 4 | 5 | 4 | 4 | 5 | 0 | 27 | 0 | 0 |
| reply: Check | 21 | 21 | 20 | 20 | 19 | 20 | 0 | 120 | 1 | 0 |
| reply: Fetch | 6 | 7 | 7 | 9 | 8 | 6 | 0 | 43 | 0 | 0 |
| reply: Holds | 20 | 20 | 18 | 19 | 19 | 23 | 0 | 119 | 0 | 0 |
| reply: Judge | 17 | 17 | 18 | 17 | 19 | 19 | 0 | 104 | 0 | 3 |
| reply: Learn | 17 | 19 | 18 | 19 | 17 | 14 | 0 | 104 | 0 | 0 |
| reply: Log | 3 | 2 | 2 | 3 | 3 | 2 | 0 | 15 | 0 | 0 |
| reply: Merge | 19 | 17 | 21 | 19 | 20 | 18 | 0 | 114 | 0 | 0 |
| reply: NotPassed | 1 | 0 | 1 | 1 | 1 | 1 | 0 | 5 | 0 | 0 |
| reply: Sign | 19 | 18 | 17 | 18 | 20 | 19 | 0 | 74 | 37 | 0 |
| report: Closed | 78 | 70 | 70 | 70 | 69 | 57 | 0 | 414 | 0 | 0 |
| report: Failed | 4 | 5 | 5 | 4 | 3 | 5 | 0 | 26 | 0 | 0 |
| report: Heartbeat | 5 | 5 | 4 | 5 | 4 | 4 | 0 | 27 | 0 | 0 |
| report: Hello | 4 | 5 | 4 | 5 | 5 | 5 | 0 | 28 | 0 | 0 |
| report: Member | 5 | 4 | 4 | 5 | 5 | 4 | 0 | 27 | 0 | 0 |
| report: Opened | 83 | 83 | 88 | 86 | 79 | 83 | 0 | 502 | 0 | 0 |
| report: Progress | 96 | 89 | 86 | 95 | 91 | 83 | 0 | 540 | 0 | 0 |
| request: Abandon | 2 | 2 | 3 | 2 | 2 | 2 | 0 | 13 | 0 | 0 |
| request: Check | 15 | 16 | 13 | 12 | 14 | 15 | 0 | 84 | 0 | 1 |
| request: Fetch | 6 | 8 | 7 | 8 | 8 | 7 | 7 | 51 | 0 | 0 |
| request: Holds | 11 | 12 | 10 | 9 | 10 | 8 | 0 | 60 | 0 | 0 |
| request: Judge | 6 | 6 | 6 | 7 | 7 | 6 | 0 | 38 | 0 | 0 |
| request: Learn | 9 | 9 | 8 | 10 | 10 | 9 | 0 | 55 | 0 | 0 |
| request: Log | 4 | 6 | 5 | 5 | 5 | 4 | 0 | 29 | 0 | 0 |
| request: Merge | 10 | 9 | 10 | 9 | 8 | 9 | 10 | 65 | 0 | 0 |
| request: NotPassed | 2 | 3 | 2 | 2 | 2 | 2 | 0 | 13 | 0 | 0 |
| request: Sign | 9 | 9 | 8 | 9 | 10 | 9 | 0 | 50 | 4 | 0 |
| to hospital: Done | 34 | 37 | 33 | 36 | 36 | 35 | 0 | 144 | 34 | 33 |
| to hospital: Err | 7 | 7 | 7 | 6 | 7 | 0 | 0 | 33 | 0 | 1 |
| to hospital: Missing | 14 | 13 | 12 | 14 | 14 | 14 | 0 | 56 | 8 | 17 |
| to hospital: Noted | 16 | 16 | 14 | 13 | 15 | 6 | 0 | 57 | 0 | 23 |
| to researcher: Admitted | 100 | 99 | 96 | 95 | 99 | 100 | 94 | 516 | 166 | 1 |
| to researcher: Progress | 67 | 66 | 63 | 69 | 64 | 63 | 0 | 392 | 0 | 0 |
| to researcher: Shares | 96 | 94 | 98 | 101 | 99 | 97 | 0 | 546 | 39 | 0 |
| all | 1585 | 1551 | 1531 | 1575 | 1558 | 1310 | 917 | 7939 | 1999 | 89 |

| errand | altered | cut short | dropped | doubled | replayed | reordered | schemes | right | alarm | stopped |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| BadUpload | 91 | 93 | 92 | 89 | 92 | 65 | 0 | 397 | 83 | 42 |
| DetachedQuery | 81 | 83 | 75 | 83 | 82 | 69 | 48 | 415 | 96 | 10 |
| Query | 842 | 821 | 812 | 834 | 834 | 693 | 591 | 4254 | 1172 | 1 |
| Query after a broken attempt | 61 | 55 | 61 | 57 | 54 | 45 | 42 | 294 | 81 | 0 |
| Query after cut connections | 78 | 76 | 75 | 81 | 75 | 65 | 49 | 404 | 95 | 0 |
| Repair | 20 | 22 | 22 | 24 | 24 | 20 | 7 | 128 | 6 | 5 |
| Upload | 133 | 138 | 125 | 131 | 134 | 115 | 45 | 676 | 136 | 9 |
| Upload after a party forgot the batch | 108 | 100 | 109 | 115 | 101 | 94 | 45 | 547 | 117 | 8 |
| Upload after a broken attempt | 92 | 91 | 87 | 88 | 88 | 73 | 46 | 440 | 117 | 8 |
| Withdrawal | 79 | 72 | 73 | 73 | 74 | 71 | 44 | 384 | 96 | 6 |
| all | 1585 | 1551 | 1531 | 1575 | 1558 | 1310 | 917 | 7939 | 1999 | 89 |

| cheat | altered | cut short | dropped | doubled | replayed | reordered | schemes | right | alarm | stopped |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| party 0 | 563 | 554 | 532 | 560 | 553 | 465 | 847 | 3391 | 656 | 27 |
| party 1 | 512 | 509 | 513 | 515 | 515 | 438 | 34 | 2346 | 659 | 31 |
| party 2 | 510 | 488 | 486 | 500 | 490 | 407 | 36 | 2202 | 684 | 31 |
| all | 1585 | 1551 | 1531 | 1575 | 1558 | 1310 | 917 | 7939 | 1999 | 89 |

The run was made before gates were swept in tiles, and before the planner chose the shuffle by itself. So it was made again after
those, at commit 387d2e1, and stopped after eight minutes: 9,693 trials, of which 7,602 were right, 2,009 raised the alarm and 82 stopped.
None was wrong, and none of the 675 attempts with a false or missing gate was settled.

Not forged here: the messages of
a shuffle, which [has its own tests](../docs/shuffle.md#what-the-tests-show), those about kept snapshots, an auditor's pages, and a report
that a worker has gone.

## What went wrong

- **A false alarm.** The first run reported an attempt settled after a false gate. The relay had taken a resharing for a gate, by its
  number on the lane: gates go only one way round, and resharings both ways. Gates are now told by their exact count of bytes.
- **A lost message is waited for for five minutes**, since TCP loses none without breaking. To get on, the test breaks every attempt
  after a lull. That also makes many trials a test of the retry. Cutting the coordinators' connections was not enough: a worker comes
  back with its attempts.
- **Waiting costs.** With 17,000 rows in every network, and a machine with eight times more threads running than cores, the rate was
  about one trial a second. A profile showed no gates, only the heartbeats of forty networks. Now one network in six has two chunks,
  the others have 40 rows, and plain queries come twelve times as often as the other cases.

## Traffic

Lifelike rows against one patient with one row again and again. No difference was found.

| queries | padded rows of each hospital | policy | fault | messages on the mesh | attempts broken off |
| --- | --- | --- | --- | --- | --- |
| the 13 of the workload | 128 | open | a broken attempt | 11,292 | 30 |
| the same | 1,280 | guarded | a broken attempt | 125,936 | 108 |
| the same | 1,280 | open | cut connections | 18,362 | 30 |
| the same | 9,984 | open | none | 42,636 | 0 |
| the 4 general ones, shuffling | 128 | open | a broken attempt | 7,774 | 12 |
| the 119 of `workload/more` | 128 | open | none | 76,762 | 0 |

A leak was planted in the worker, for one run: an extra message whose length followed a byte of another. The test failed, as it should.
The guarded run was first tried at 9,984 rows, and given up after seven minutes and 8 GB.

## Independence

A test of two samples has little power against a linear leak, such as a mask that is used twice: each plane alone is still uniform. With
every row equal, such a leak is a linear relation among planes, and Gaussian elimination finds any. A party's view was 3.2 MB: 0.2 stored,
2.8 of gates and 0.2 of proofs and resharings. The third share, a product with no mask, and a mask used again were each put into a
recorded view, and each was noticed. Two leaks were also planted in the source, for one run each: gates with no masks, and an uploader
whose two seeds are the same. The test failed on both.
