# W5700. A comparison opened with its first model

- **Found by** a model's use of the console.
- **How it showed.** A comparison was run with the covariates as terms, and then with matching. After a reload it opened with the terms, and gave another ratio with no word. The list also had a second entry for its scores.
- **Cause.** A form was noted only when its table was made, and both models read the same table.
- **Fix.** Each run notes its form. The list has one entry for a comparison, and dropping that drops the scores too. Dropping a cohort names the comparisons that need it.
- **Test.** `a_comparison_opens_with_its_last_model_and_names_the_cohorts_that_it_needs`. It has no table of scores, which needs a study.
