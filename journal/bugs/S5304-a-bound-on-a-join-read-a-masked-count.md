# S5304. `SET join_rows` read a masked count through an approval for one query

- **Found by** a model that tested 295a1301 for privacy.
- **How it showed.** The least `join_rows` with which an approved query passed was 2 for a masked count of 2, and 5 for one of 7.
- **Cause.** A text was compared with its template without the settings of either.
- **Fix.** Under a template, a query has the template's `join_rows` or none. A researcher whose join passes the default must now ask the steward again. To allow any bound above the default would still have told the exact number of pairs.
- **Test.** `a_template_allows_no_other_bound_on_a_join_than_its_own` in `trefoil/tests/stewards.rs`.
