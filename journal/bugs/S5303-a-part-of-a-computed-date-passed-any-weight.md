# S5303. `EXTRACT` of a computed date passed any weight

- **Found by** a model that tested 295a1301 for privacy.
- **How it showed.** `SUM(EXTRACT(YEAR FROM DATE '2000-01-01' + days * CASE WHEN code = 9 THEN 366 ELSE 1 END)) % 2000` showed one patient's stay.
- **Cause.** The allow-list gave every part of a date, and every `MAKE_DATE`, the bound of a fresh plain value.
- **Fix.** Such a value has all the terms, weights and choices of what it is made of. A stored timestamp is too wide to be plain, but its parts still are.
- **Test.** `a_part_of_a_date_is_no_plainer_than_the_date` in `judge/tests/policy/weights.rs`.
