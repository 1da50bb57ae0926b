# S2513 (open). A model tells of a few patients

**Found by** a model's review of models.

**How it showed.** Under a study, two terms that differ in three patients give their mean. crates/models/README.md lists the other forms.

**Cause.** Each term is checked by itself, and combinations only by leverage, which stops one or two patients.

**Why it is open.** No fix has been tried. `PROPENSITY` and `MATCHED_PAIR` are still untested in this way.

**Test.** `known_issue_two_terms_give_the_mean_of_three_patients` in `judge/tests/models/attacks.rs`.
