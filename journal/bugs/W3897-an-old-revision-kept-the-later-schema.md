# W3897. A revision of 6f922d06 kept its wrong schema

- **Found by** a model's test of the operators' tools.
- **How it showed.** The changelog says to compute again the figures from a kept snapshot that was revised after a change of schema. After the upgrade, such a count was still 30 for 10.
- **Cause.** The fix of W2110 applied only to new revisions. A stored one was read until the next list of patients.
- **Fix.** A revision with a later schema than its origin's is treated like a lost one (L3894): a query on it exits 3, has it made again, and is then told the new number. `History::form_of` is unchanged, so the old one is kept, backed up and restored until the new one is signed. Other revisions of 6f922d06 are read as before.
- **Test.** `a_revision_of_6f922d06_is_made_again_only_if_it_took_a_later_schema` in `trefoil/tests/rebuilds.rs`, on an archive that 6f922d06 wrote.
