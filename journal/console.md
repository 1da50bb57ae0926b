# The console, and the shell

**Problem.** Researchers want to click a cohort together. The page holds results in the clear, so a hospital's reviewer has to
read it, and the binary has to build without Node.

## The page

We weighed CodeMirror and a chart library, vendored. Both come as bundles that nobody can review, and CodeMirror adds styles
at run time, which the content security policy would have to allow. So the page is 14 hand-written modules, served as they are.
The editor is a transparent textarea over a coloured copy: the browser brings selection, undo and input methods. Errors and costs
come from the real planner, 350 ms after the last key.

The token is in the link's fragment, and then in a header. A cookie was the first thought, but cookies go to every port of
127.0.0.1, so any other local server would get it. No browser is started, since the link would show in its command line.

A query's progress is the body of one response. When the page hangs up, the query's future is dropped, which is already how a
query is cancelled. Closing the tab therefore leaves nothing running.

The browser test passed while the editor was unreadable: the class of plain tokens had the name of the class of plain buttons,
and each space was drawn as a button. Only the screenshots showed it.

## The cohort's SQL

It is written in Rust and not in the page, so that it can be tested against the planner. The test draws random definitions over
two schemas, and demands that each passes the policy and sorts nothing; others are compared with DuckDB.

One row with a column for each step would be withheld whole when the last step is small, which is when a researcher most wants to
see the others. So each step is a row of a `UNION ALL`, with `small_cells = 'suppress'`. The strata are further rows of the same
query, and so come from the same snapshot.

The random test found one shape that sorts: a stratum by a column of the entry event. Spellings of the same value, on 513,664 rows:

| spelling | bytes a row |
| --- | --- |
| `(SELECT MIN(x) ... AND date = index_date)`, our first | 404, by sorting |
| a join on that date, grouped by the patient | 78 |
| `(SELECT MIN(x) ... AND date <= index_date)` | 73 |
| `(SELECT x ... ORDER BY date, x LIMIT 1)`, chosen | 55 |
| a join to `DISTINCT ON`, or to `RANK() = 1` | 46, 44 |

The last two need a join of their own for each stratum, and the SQL is there to be read. After that change, 400 seeds on each
schema gave no sort; the suite runs 40.

The policy does not check differences, and an attrition chart is made of them. The page warns when one is below the least cell.

## The shell

It runs the proxy's session with no socket, so views, `SET` and `EXPLAIN` mean the same in both. Lines are edited by `rustyline`.
`reedline` was the plan, but brings 13 crates where this brings two, and turns on features of `mio` and `bitflags`.
