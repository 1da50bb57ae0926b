# W2516. In JSON, masked_cells names the wrong column

**Found by** a model's review of the policy, on running nodes.

**How it showed.** Of two columns `avg`, the second was masked and written as `avg_2`, and the mark said `avg`.

**Cause.** Marks were written before names were made distinct.

**Fix.** Marks use the same distinct names, in every format.

**Test.** `a_mark_names_the_column_as_json_does` in `trefoil/tests/stewards.rs`.
