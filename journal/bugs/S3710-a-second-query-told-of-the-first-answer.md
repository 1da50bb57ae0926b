# S3710. `cohort --disjoint-periods` showed the parties whether periods overlap

- **Found by.** A model's reading of the fix of [W2418](W2418-omop-assumptions-are-not-checked.md), which brought it in. No release has it.
- **How it showed.** A party saw the count of overlaps, and then the cohort's query only if that count had shown none.
- **Cause.** The client let an answer decide what it asked next.
- **Fix.** It asks and saves the same for any answer, also one that is withheld, and fails at the end. A table of `--save` stays, since the parties would see its lease end. The error says to drop it.
- **Elsewhere.** The console's new check does the same, and its comparisons already did. `fit` asks one query. `fetch` and the storing of tables are done with the parties before any answer is opened. A hospital's totals are asked again only for another schema or snapshot.
  Python and R have no client but the proxy. A script, or a message of several statements, stops at a query that is withheld or fails on the data, as in PostgreSQL. To go on would run statements that were meant to follow a success.
  The parties can see that, as they can any next step of the researcher's (docs/security.md).
- **Tests.** `periods_that_are_said_to_be_disjoint_are_counted_first` compares the audit logs, and `the_console_checks_periods_that_are_said_to_be_disjoint` the page's requests.

The option `--disjoint-periods` has since been removed, with its check and that check's tests ([W2418](W2418-omop-assumptions-are-not-checked.md)).
