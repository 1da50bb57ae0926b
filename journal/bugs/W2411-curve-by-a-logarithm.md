# W2411. A curve by a logarithm had wrong labels

**Found by** a model's check of other reviews' leads.

**How it showed.** The group `log2(dose)=2` was that of the dose 2.

**Cause.** Levels were labelled before the logarithm was taken.

**Fix.** Such a term is refused, with the advice to group by the value itself. Levels that are dates or timestamps are now labelled as such, too.

**Test.** `a_model_without_an_answer_says_why`.
