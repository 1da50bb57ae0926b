# The order of a hospital's changes

**Problem.** A batch's turn came from the entry that added it, and within an entry from its name. Nothing recorded when it was sent. Models' reviews found eight ways in which
that undid a correction or brought a patient back (L2002, W2005, S2006, S2017, L2104, W2106 to W2108).

**Options.** They were weighed by reading, and only the last was built.

| option | against it |
| --- | --- |
| the proposer's order of arrival | a corrupt proposer would choose answers |
| each party's order of arrival | two commands at once arrive in different orders, and then nobody signs |
| refuse a change while another waits | in a window, no correction for hours |
| each batch names those before it | a repeated command makes a cycle at a party that has restarted |
| a number in the signed batch | a new format of the log, and a resumed upload would be another batch |
| a stamp beside the batch | chosen: the log keeps its format and its meaning |

A first draft had every party wait for earlier changes. A merge that the proposer gives up leaves its changes waiting at the others, who would then have blocked the hospital for an hour.
So only the proposer waits, and the others only refuse what was overtaken. The hospital's own clock was dropped for the middle one of the parties', since one wrong clock would outrank all later changes.

**After a restore** the parties know nothing, so the client decides. A repeat could have shown its old receipt and taken an earlier turn, which needs turns in the log. Instead the client refuses other changes
until the lost ones are in. Each saved receipt has its place, its options and an *era*, since a log that has gone back uses its numbers again.

**Costs.** A round trip for each upload, and with saved receipts three or four more, which list the hospital's batches without reading a share. One small cell for each hospital.
A correction waits up to 20 seconds behind an interrupted upload. After a restore a nightly job exits 2 until somebody acts.

**Limits.** A machine knows only its own receipts. A command that is run again after it has stopped waiting comes last. Clients without stamps are ordered by name, as before.
