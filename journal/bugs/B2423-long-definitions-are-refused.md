# B2423. Long ATLAS definitions and scripts are refused (open in part)

**Found by** a model's review of OMOP.

**How it showed.** A hundred nested criteria with five rules, or a script with twelve exclusions, was "too long".

**Cause.** The definition passed the binder's bound, which was the weight of 500 tables. The script passes the bound of 20,000 columns.

**Fix.** That bound is now 750 tables, and the definition is answered.

**Still open.** The script. With 60,000 columns it stops at the next bound instead: written out, it reads over 500 tables. Only planning a saved table once for all its uses would mend that. `trefoil cohort --save` takes its definition.

**Test.** `a_definition_with_a_hundred_nested_criteria_can_be_planned`, and `known_issue_a_script_with_twelve_exclusions_is_too_long`.
