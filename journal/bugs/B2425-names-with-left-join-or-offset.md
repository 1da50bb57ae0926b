# B2425. Names are refused with `LEFT JOIN` or `OFFSET` (open in part)

**Found by** a model's review of the planner.

**How it showed.** At two million concepts, the manual's query was refused with either.

**Cause.** The look-up was then not left to the client.

**Fix.** An `OFFSET` works under a left join, and the manual says which code to group by.

**Still open.** Grouping a left join by the vocabulary's key, where all unknown codes are one group, and an `OFFSET` under an inner join, where the client would not see an unknown code among the skipped rows.

Both were worked through, and neither was built. A client could fetch the skipped rows too, and skip them itself. But a suppressed row keeps its place on a page and is not sent, so the client would count wrongly.
And with a smaller vocabulary, where the parties now do the join, an unknown code would turn an answer into an error. Nor can a client merge the groups of unknown codes: it sees one page, and a median does not add up.

So the parties must know which codes exist. That was tried by hand, with the names left to the client and `WHERE drug_concept_id IN (SELECT concept_id FROM concept)` before the grouping.
With two million scattered ids and six records, it had no answer after 150 s on three busy cores. The refusal comes sooner, and the manual's form needs no such list.

**Test.** `judge/tests/omop/names.sql`, and `known_issue_some_names_are_not_left_to_the_client`.
