# S5661 (open). A key that names no stored row outlasts its patient's erasure

**Found by** a model, while it fixed [S5300](S5300-keys-of-an-erased-patient-stayed.md).

**How it shows.** A hospital deletes a patient's row by its key, and withdraws the batch that had the row. Or it sends the deletion after the patient was erased, which includes sending a lost or replaced one again. The key then stays in the shares until the hospital refreshes, or withdraws the deletion.

**No erasure can take just that key.** Take two histories. In both, a batch B with other rows is live, a deletion of the key K follows, and the patient P opts out. In the first, K was the key of a row of P that is no longer stored. In the second, K is that of another patient's row, which B has left out by mistake.
The parties hold the same in both, since withdrawn and erased rows leave no trace, so they do the same. In the second, the hospital then replaces B by a file that has the row, and the deletion must apply to it. So K stays in the first too.

**Each way around it gives up more.**

| way | what it costs |
| --- | --- |
| Erase every key that names no row | Any patient's opt-out would bring another's deleted row back with a replacement. |
| The same, and refuse to replace an older batch afterwards | Whether a key went is secret, so one opt-out would end `--replaces` for every batch that a correction has followed. |
| Keep each withdrawn row's key with its patient | A withdrawal would no longer erase. It does not help a deletion that comes after the erasure. |
| Demand the patient beside each deleted key | A source that has deleted a row often knows only its key. A hospital can have this already, by a key that includes the patient. |
| Store a keyed hash of the key | The parties must hash each later row in the same way, so two of them can still test guesses. |

[The design](../erasing-keys.md) has the rule that was chosen.

**Test.** `known_issue_a_key_stays_if_its_row_is_no_longer_stored` in `ingest/tests/timeline/erasing.rs`.
