# S2504. A sensitive column can be read in self-service

**Found by** a model's review of the policy, on running nodes.

**How it showed.** Self-service read such a column after a `RENAME`, and where its name was an identifier elsewhere.

**Cause.** A comment stayed with the old name, and one word displaced another.

**Fix.** Restrictions add up, and follow a renamed column.

**Test.** `schema/tests/restrictions.rs`.
