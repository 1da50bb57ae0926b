# B302. A lost page of the audit log, with nothing to copy, was an alarm for good

**How it showed.** All three stores go back to older backups, while the catalogs stay. Each chain then has a break, and `trefoil audit` exited 4 at every run, until each party had had some later query to copy.
The same went for one party whose lost pages held only copies of queries that it still has. Nor could any other finding end, except by deleting the auditor's file or a party's log.

**Cause.** A break counts as explained once the party has copied a query after it. The first alarm is right: answered queries are gone, as if the parties had deleted them. But nothing could end it.

**Fix.** The audit names its alarm by a digest of what the findings are about, and `audit --heads FILE --acknowledge ALARM` records those in the auditor's file. They are notes from then on. No party has a say in it.
A finding that came after the auditor looked changes the name, so nothing is acknowledged unseen. A break is known by the records on both sides of it, and an omission by its party and its query,
so neither excuses another. One that is mended is forgotten.

To let a party explain a break without a copy, or the file remember it by itself, would have ended the alarm before anybody had looked at it.

**Test.** `all_three_have_lost_a_page_of_the_audit_log` in `trefoil/tests/breakages.rs`; `a_break_in_the_chains_with_nothing_to_copy_is_an_alarm_until_it_is_acknowledged` and
`any_finding_can_be_acknowledged_and_excuses_no_other` in `client/src/audit.rs`.

**Cost.** One option, and one more list in the auditor's file, which older files may lack. Each auditor acknowledges for itself, and an audit without that file still exits 4.
