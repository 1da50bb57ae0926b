# W4440. A new unique key left stored duplicates, and no command said so

- **How it showed.** Two batches have one `id`. The operators add `PRIMARY KEY`, as OMOP's preset asks, and the change succeeds. Both rows stay and count twice.
- **What was promised.** docs/schema.md said that a key holds among a hospital's rows, and that a constraint which stored rows might break is refused. Only one line of docs/hospitals.md named the exception.
- **Why the parties do not check.** The circuit exists, but its bit would be about stored rows that no hospital has just sent. Operators could declare a key on any columns and learn whether two rows agree in them, outside the audit log and the policy. One hospital's duplicates would also block every later change of schema for all.
- **Why the key is not refused.** A network could then never gain one, and later batches would stay unchecked too.
- **Fixed** by saying so. `sign` and `dev alter` say that stored rows are not checked. `trefoil batches` names each batch that is older than a key, until a refresh has replaced it. That follows from the schemas and padded sizes in the receipts.
- **That was no fix,** and [U12](U12-a-new-key-was-not-checked.md) has replaced it by the check.
