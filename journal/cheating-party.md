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

## What went wrong

- **A false alarm.** The first run reported an attempt settled after a false gate. The relay had taken a resharing for a gate, by its
  number on the lane: gates go only one way round, and resharings both ways. Gates are now told by their exact count of bytes.
- **A lost message is waited for for five minutes**, since TCP loses none without breaking. To get on, the test breaks every attempt
  after a lull. That also makes many trials a test of the retry. Cutting the coordinators' connections was not enough: a worker comes
  back with its attempts.
- **Waiting costs.** With 17,000 rows in every network, and a machine with eight times more threads running than cores, the rate was
  about one trial a second. A profile showed no gates, only the heartbeats of forty networks. Now one network in six has two chunks,
  the others have 40 rows, and plain queries come twelve times as often as the other cases.

## Independence

A test of two samples has little power against a linear leak, such as a mask that is used twice: each plane alone is still uniform. With
every row equal, such a leak is a linear relation among planes, and Gaussian elimination finds any. A party's view was 3.2 MB: 0.2 stored,
2.8 of gates and 0.2 of proofs and resharings. The third share, a product with no mask, and a mask used again were each put into a
recorded view, and each was noticed.
