# T2704. The judge demanded too little

**Found by** a model's review of the design.

**How it showed.** A run passed though the policy declined every query. Any error of Trefoil's matched any of PostgreSQL's. Three data sets in four had spare rows, which no merge writes now.

**Fix.** A run needs a least share of right answers (`Trials::least_right`): 95%, or 85% on random schemas, or 60% where queries can fail, or 10% under the policy. A single shape under the policy has none, since four only return rows; all shapes together do.
Two errors agree only if they name the same fault of a value, or if neither names one. Such pairs are counted apart from the errors of PostgreSQL alone. One data set in four has spare rows.

In the class `failing`, an answer where PostgreSQL divides by zero is still not judged, since PostgreSQL's plan decides that. `a_row_that_the_query_takes_raises_its_error` has the cases that must fail.

**Test.** `the_judge_tells_errors_apart` and `the_policy_lets_a_share_of_random_queries_be_answered`.
