# B2423. Long ATLAS definitions and scripts are refused (open)

**Found by** a model's review of OMOP.

**How it showed.** A hundred nested criteria with five rules, or a script with twelve exclusions, is "too long".

**Cause.** The definition passes the binder's bound in `add_weight`, which counts each copy of a CTE. Which bound the script passes is not known.

**Fix.** None yet.

**Test.** `known_issue_a_definition_with_a_hundred_nested_criteria_is_refused`.
