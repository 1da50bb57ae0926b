# W308. In self-service, one small row emptied the last page, and nothing said so

**How it showed.** With suppression, `cells LEFT JOIN finer cells ... ORDER BY 1 LIMIT 999` had no rows, with exit 0. Without the `LIMIT` it had the large ones.

**Cause.** Since [S8](S8-small-cell-shown-through-limit.md), where cells are repeated, each row of a page rests on all of them. Otherwise a short page would spell a small cell.

**Fix.** Such a page fails the query if it has no row to show, and says why. The error takes the place of the empty answer, whatever made it empty, so it tells no more than that did.

**Test.** `a_small_row_does_not_empty_a_page_silently`, in `judge/tests/policy/main.rs`. `hides` there takes this error for an answer with no rows.

**Cost.** Such a page also fails if it really has no rows.
