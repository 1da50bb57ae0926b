# L4161. The console's second comparison replaced the first without asking

- **Found by** a model's test of 2fc72f49.
- **Cause.** Every comparison's table is called `analytic` at first, and the page asked only before it replaced a table that no comparison had made.
- **Fix.** It asks whenever the table of the patients would be replaced, and names the comparison that would go.
- **Test.** `console::a_second_comparison_asks_before_it_replaces_the_first`.
