# OHDSI's scripts through the proxy

**The problem.** Nobody had sent Circe's or Achilles' scripts to real nodes, statement by statement, under a study.

**Method.** The preset, the default policy with suppression, a vocabulary of 5,014 concepts, and 250 synthetic patients, later 60. Each row that was shown had to equal one of PostgreSQL's, but for its NULLs. Whether a missing row was small was not checked.
Achilles' 293 scripts came from the package `duckcdm`. QueryLibrary was not at hand as files, so 150 queries were written in its manner (30 shapes on three tables, and 60 others), and rendered by a port of SqlRender. None is in the project.
The machine was overloaded, so only about half were tried. Slow shapes, such as Achilles' distributions, came last and were not reached. So the share is not that of the whole sets.

| of the 166 tried first | first count | after |
| --- | --- | --- |
| right | 140 | 154 |
| wrong | 0 | 0 |
| `CURRENT_DATE` in the proxy | 7 | 0 |
| the text of a float (23 of all Achilles' scripts have one) | 5 | 0 |
| withheld by the policy, which stays | 3 | 3 |
| no turn to be planned, or no answer in four minutes | 11 | 9 |

Only refused ones were run again, and three of those that had run out of time passed on the fewer patients. Of 60 more, tried only afterwards, 51 were right and 9 met parties that did not answer.

Each of Circe's scripts has a `DELETE`, at which the three that were tried stopped. One of 13 also passed the limit of 500 tables, since each use of `Codesets` counted all its scans of the vocabulary.
Afterwards eight were run: one gave PostgreSQL's cohort of 20, three its empty one, two were masked as small, and two got no turn to be planned. All but the first had `SET join_rows = 4096`: with the default room of 2^20 pairs, one had run out of time.

## Choices

- **`DELETE`.** Filtering the old text is always right, but a script that is run again would double its table's text each time. So the normal form is first asked whether each `INSERT` keeps all its rows or none.
- **Code lists** are read once, where they are defined, if they come to at most 2^14 rows of integers. A longer one is read at each use, which may need less of it. Its gain in planning time was not measured.
- **The text of a float** is a circuit. The client could have written it, but only in a column that is shown, and with a new kind of heading.

## Not done

- `GROUP BY concept_name` without the code. On a small vocabulary it sorts a million rows. The client cannot merge groups of one name, since a suppressed one would leave a sum too low.
- Circe's tables of inclusion statistics were not tried.
