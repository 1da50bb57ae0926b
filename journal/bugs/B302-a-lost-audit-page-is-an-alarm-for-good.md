# B302 (open). A lost page of the audit log, with nothing to copy, is an alarm for good

**How it shows.** All three stores go back to older backups, while the catalogs stay. Each chain then has a break, and `trefoil audit` exits 4 at every run, until each party has had some later query to copy.
The same goes for one party whose lost pages held only copies of queries that it still has.

**Cause.** A break counts as explained once the party has copied a query after it. The first alarm is right: answered queries are gone, as if the parties had deleted them. But nothing can end it.

**Not done.** To let a party explain a break without a copy, or the auditor's file remember it by itself, would end the alarm before anybody has looked at it. It takes the auditor's own word,
as `log resolve --accept-loss` takes an operator's, and so a new option.

**Test.** `known_issue_a_break_in_the_chains_with_nothing_to_copy_is_an_alarm_for_good` in `client/src/audit.rs`.
