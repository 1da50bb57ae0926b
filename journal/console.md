# The console, and the shell

**Problem.** Researchers want to click a cohort together. The page holds results in the clear, so a hospital's reviewer has to
read it, and the binary has to build without Node.

## The page

The first editor and charts were hand-written, 11 KB in all (9cad2026 has them). We thought that a library would need a weaker content security policy. That was a wrong guess:

| library | bundle | what the policy forbids | what we do |
| --- | --- | --- | --- |
| CodeMirror 6 | 382 KB | its `<style>` element | mount it in a shadow root, where it adopts a style sheet |
| Observable Plot | 282 KB | a `<style>` in each chart | remove that before the chart is attached |

Plot was chosen on paper, since it gives SVG, which a report and a journal can take; a canvas does not. The price is 664 KB that a reviewer cannot read. They can make it again from the lock file, byte for byte, and the policy
still lets no script connect elsewhere. One violation came from no script at all: Chromium gives an inline style to what is typed over a selection. The editor now takes that input itself.
Errors and costs come from the real planner, 350 ms after the last key.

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

## A comparison

A named cohort is a saved table and nothing more, so ATLAS's, the builder's and one written in SQL are alike. The form that made it is kept under a hash of its SQL, and so is forgotten when another client changes the table.
Replacing one is a transaction. The proxy leaves an unfinished transaction's changes in place, which would have lost the old table at each Cancel; the console rolls back.

The page could get round the policy in three ways, and takes none.

- **A column for both arms**, less one arm, is the other's masked cell. There is none.
- **Numbers at risk** under a curve would, without censoring, give the events between a masked point and the last. There are none.
- **Asking again for what was withheld** would tell the parties what was. The steps follow from the form alone, and a second run takes a withheld answer over like any other.

A masked value is NaN in the page, so a rate or a standardised difference of it is masked with no code of its own.

What trying it showed:

- With visits in the year before as a covariate, the adjusted model was withheld for a few extreme values. Counts are now capped at 10 unless the researcher says otherwise.
- One of 1,119 patients had no row in `patients`, and so no score. `NTILE` would have put that patient in the top fifth, so rows without a score are dropped first.
- Self-service masks a mean to which 1 to 10 patients add nothing, which hit two of three covariates. It also refused the person-years in 4 of 40 random designs: those whose entry is a choice among events
  with different bounds on their dates. Clamping the days did not help, and cost 3 to 16% more gates. We looked no further for a spelling that passes, and the page shows the refusal.
- Two of three ATLAS presets list pairs for their own rows if periods may overlap: 68,000 and 145,000 bytes a row on 25,000 rows, against 308 for the third. A comparison of them sends 10 GB there. The cost line says so beforehand.
  With disjoint periods it scans, and sends 26 MB.
- In 300,000 concepts a search took 30 to 50 ms, but the letter "a" 850 ms, for its 281,000 matches. A search now stops at 50,000. Six million were not tried.

The steps of the guide's study, with death as censoring and three covariates. The seconds are the least of two runs in Chromium on 100,000 encounters with room for 2,048, and 5 ms each way.
They are of the `quick` build at a load of 100 to 350 on 32 cores, so they are loose upper bounds. The gates are counted by `costs --guarded` for 75 million rows and room for 262,144.

| step | seconds | MB from each party | gates a stored row at full size; rounds |
| --- | --- | --- | --- |
| saving a cohort | 0.4 | 0 | |
| its attrition | 1.3 | 0.4 | |
| the table of the patients | 6.6 | | 2,120, of which storing is 1,018; 407 |
| Table 1 | 3.1 | 12 | 2.7; 546 |
| incidence | 0.4 | 0.04 | 0.2; 47 |
| curves | 2.1 | 6 | 47; 576 |
| log-rank test | 2.6 | 7.6 | |
| a Cox model of one term | 78 | 83 | 933; 6,991 |

Left: the two cohorts' dates are carried along the timeline six times, for 230 gates a row, and the first death after entry takes 211. Fifths were compared with R once, and agreed; matched pairs were only looked at.

## The shell

It runs the proxy's session with no socket, so views, `SET` and `EXPLAIN` mean the same in both. Lines are edited by `rustyline`.
`reedline` was the plan, but brings 13 crates where this brings two, and turns on features of `mio` and `bitflags`.
