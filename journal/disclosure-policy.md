# The disclosure policy

The rules are in docs/policy.md. This is why they are so. [counting-patients](counting-patients.md) has what they cost.

**The first policy failed both ways.** It was one list of known attacks for everybody. One query under it returned 96,599 of 99,906 encounters: each row was
packed into a number, spread over 200,003 groups, and the same 11 decoys were added to each. And it withheld `SELECT enc_type, COUNT(*), AVG(length_of_stay)`
at any size; at 5 million rows it answered 46 of 60 ordinary queries. Our wrong guess was that one set of rules could be tight enough for a stranger and loose
enough for a study. So there are two now, with a person between them, and a bound on output that holds whatever the rules miss.

**Where.** The policy rewrites the normal form: it adds counts of patients, and columns that say "small". So it needs few circuits of its own, every plan rule
serves it, and however a query is spelled it is judged in one form. The allow-list is a separate pass that only reads, so an auditor can read it alone.

**Whom to count.** `FROM patients p, patients v WHERE v.<the person> GROUP BY v.zip3` has thousands of `p` behind the cell and one `v`, so each side of a join that
is not on the patient is counted separately. `SUM(CASE WHEN rare THEN 1 ELSE 0 END)` made us leave zeros out of the count; but in a stored amount a zero is
a value, and leaving those out cost 30 gates for a charge and masked honest means. Self-service first allowed joins on any identifier. A doctor's identifier
joins many patients, and nothing public tells it from a visit's, so now only the patient will do.

**Supports, not flags.** We once gave up masking cells, because `COALESCE(<masked>, 0)` shows a wrong 0 and a total over masked cells is wrong without saying so.
The mistake was to mask early. Now every value is computed in full, carries the counts that it rests on, and is masked last. We carry counts and not flags
because a total of small rows can be large: their counts add up where each patient has one row, and elsewhere the greatest is a lower bound. A count of zero is
carried as NULL where zeros are shown. Carrying it as "large" would have let `0 + 3` pass.

**Rows are left out after `LIMIT`.** Leaving them out first moved the eleventh row into a top ten, which is a wrong answer. The price is that a short page
tells that a small group came first. A row whose sort key is masked is left out too: as NULL it would be out of order, and in its true place it would tell its value.

**Complements.** We check three: within the group, the other groups, and each table's filter. We considered checking every term of every condition, which would
catch `women OR <the person>`. It would also withhold each code list with a rare code, and `A AND B` less `A AND B AND NOT C` still singles one out.
Secondary suppression has the same fault: another query gives the hidden cell. So subtraction remains, and the budget bounds it.

**Approvals travel with the query.** Lodging them at the parties would need a way to restore them after a lost disk, and `explain` would have to fetch them.
Only what restricts is stored, such as a withdrawal: for that, one party that remembers is enough. Stewards are listed in the network file, since one who was
merely certified could be made by the parties one at a time, unseen by the clients. A release names a digest of the text, because a ticket is the researcher's
choice and could be reused for another query after the review.

**Budgets count padded bits,** since the true size is secret. The first version gave back the bits of an abandoned query. But any two parties' shares open a
result, so a researcher could leave each party in turn, and get half as much again.

**Declarations are comments,** which PostgreSQL and DuckDB both load. Guessing from names let `MAX(person_source_value)` return a record number. An undeclared
column is now judged by its width alone, even when others are declared, so that a new column starts out restricted.

**Not done.** A percentile that picks its rows by `ROW_NUMBER` in `WHERE` rests on one or two patients, and is masked. Cells that are joined back to rows on their
keys are trusted under a study.
