# The second security review

**Problem.** Since 8b0ad91 the project has gained a new proof of a move, a counting sort, stored tables, corrections, studies and encryption at rest. Each had been argued only by its author.
Somebody who had written none of it read the code as one corrupt party with a researcher and a hospital on its side. It was a reading of half an hour, with a few experiments on plain bits, and not an audit.

Nothing was found in the cryptography. Most findings are of one kind: a check looked at one thing, and something slightly different ran.

## Found and mended

| | the attack | the mend |
| --- | --- | --- |
| 1 | **A stored error from a column that the policy never saw.** A table is stored with `1 / CASE WHEN patient_id = 0 AND zip3 = 231 THEN 0 ELSE 1 END`, and then only counted. The unread column is pruned before the policy judges the lineage, but its stored flag was raised. So self-service read a sensitive column of a named patient, a bit a query. | Self-service reads no stored table that has an error flag. It computes the lineage. |
| 2 | **All but one patient, through a stored table.** `COUNT(*) ... WHERE birth_year <> 1900` was withheld on the lineage, and gave 39 of 40 once the table was stored. The check of complements looks for a filter on a scan, and no filter moves into a shared relation. | The check looks at copies of the shared relations, up to 1,000 nodes. |
| 3 | **A study read other hospitals through errors.** The study's filter is an ordinary one, and a plan by scans may work out an expression before it filters. Of 24 spellings, two ended in a division by zero just when a row of a hospital outside the study made the divisor zero, and three in a number out of range. | A study refuses whatever could fail on a row, and any circuit in which a value can outgrow its limit. It assumes no single matches, whose check scans whole tables. |
| 4 | **A paid request could be answered again and again.** The budget counts a request on one snapshot once, since it has one answer. But a retained snapshot now keeps its position when patients are withdrawn from it. A hospital could plant markers, withdraw them one by one, and so steer one query through page after page of other hospitals' data. Leaving a study did the same. This was found by reading; the tests show that such requests now count apart. | The audit log names a rewritten snapshot by its new timelines, and the budget tells a study's sets of hospitals apart. |
| 5 | **A divisor that no row had.** A condition on two rows is split by the few values of one side, and each case is worked out whether or not a row is of it. So `1 / NULLIF(x, 0) < p.zip3` could become `1 / 0 < p.zip3`, and fail on any data. That is a wrong error, and an error on rows where the policy had seen none. | There is no split on a row that an operator which can fail reads. |
| 6 | **The client told the parties whether an answer was withheld.** After opening a detached result, or one on a named snapshot, it asked whether that snapshot had changed, and fetched the vocabulary if names were wanted. It did neither after an error. So a party saw a flag that only the researcher may open. This was found by reading. | It asks for both before it opens anything, and fails there if it cannot have them. |

For the third we weighed making the planner guard every error by the study's filter. It has dozens of rules that move expressions, and one that forgot would leak in silence. Zeroing the other hospitals' planes
costs a gate for each, and must leave the keys and dates. Refusing is the one way whose safety does not rest on the planner. Its price is that a study must write `NULLIF`, as self-service does.

**A wrong guess.** The first experiment on studies ran only with the outside hospital present, and took every error for a leak. Most of its divisions by zero were the fifth finding, and came on any data. Only comparing the
outcomes with and without the outside rows told the two apart. The tests now do that.

## Attacks that failed

- **The proof of a move.** A false seed or first challenge changes the pad of the second table, whose last entry then hides the witness's share of the claim. The witness's verdict is hidden by a mask of the two movers, and the two
  proofs' masks name their provers. A move's secrets are numbered within the attempt. Bits past the end of a received plane can only spoil the sender's own proof. The zeros in a slot have no destination, and are never opened.
- **The counting sort.** The last flag is the complement of the others, so each row has just one for any digit. Rows that round a table up have none while ranks are counted, and take their own numbers before the shuffle.
  Each shuffle is named after the wires that are opened.
- **Several pivots at once.** Every pivot's place stays inside the sorted list whatever the earlier bits were, so no zero is compared.
- **Fingerprints.** A table's name is part of its text, so the set of fingerprints that it reads binds each name. The tokenizer's places do not drift from the text's. `CURRENT_DATE` is a constant before anything is signed.
  A stored table's quotients are rounded alike for any reader.
- **Lists.** An entry's owner is a constant outside its key. `hospital_id` cannot be added to a table later, and no table can be dropped, so no old row is without an owner or beyond a list's reach. A retained snapshot is not read until it has been rewritten.
- **The charge that is taken back** is that of one asking, and a charge of no bits does not replace an earlier one for the same request.
- **Counts by eight low bits** can only merge patients. **The vocabulary** is hashed before it is opened, and its length is in its name. **Keys** are 32 bytes from the operating system. **A stored file** has a key of its own, from a fresh nonce.

## Left

- In self-service, a number or a text that outgrows its limit in one row withholds the answer. It tells one bit of columns that the query may read anyway, which subtraction tells too. Refusing it, as studies do, would also refuse honest arithmetic on cells.
- A plan may still raise a real error on a row that a filter leaves out. The case under `EXISTS` is mended, but no rule forbids others. With an approval that is a needless error, and no leak.
- The check of complements misses a filter on a lineage of over 1,000 nodes.
- In a study, which cells of about the least size are masked depends a little on other hospitals' rows.
- A corrupt party can backdate a query, so that `trefoil audit --since` leaves it out.
- Backups, the client's side of shared tables, the proxy's new statements and the simulator were not read.
