# Branches and matches

## The problem

[Lost values](lost-values.md) and [the ways into a value](ways-into-a-value.md) follow numbers and dates. Three leaks of self-service went round them.
A branch of a union brought one patient's value in (S5720), an outer join repeated one patient's rows (S6680), and the condition of an outer join or a subquery changed a flag for one patient (U17).

## The invariants

- The patients whose rows reach a cell from one branch of a union are none, or at least 11 (`policy/src/branches.rs`).
- Wherever a match bears on a cell, the patients who lose one to a condition are none, or at least 11 (`policy/src/matches.rs`).

**The judge** is that of lost values: PostgreSQL works out each patient's share with the condition and without it. `judge/tests/policy/matches.rs` puts 19 new steps among the old ones.
All its eleven tests fail without the rules. It also found a leak in their first version, where the rows that an inner `LEFT JOIN` had made up padded the count.

## Options

| option | verdict |
| --- | --- |
| Count each branch's patients at the union. | Not built. A later filter or a group can keep just one of them. |
| Make a branch a term of the summed column. | Not enough. A count of rows has no column, and a join to a union repeats the values of its other side. |
| A flag on each row, which becomes a term in a patient's total. | Chosen. |
| Count a branch of a union of sets of patients too. | Not built. That is an `OR` of two conditions, which is shown with a rare one. |
| For a match, count only the patients who lose all of them, and demand 11. | Not built. It is cheap, but masks every condition that drops nobody. It stays the fallback where the exact counts would list pairs. |
| Count the patients whom an inner join repeats. | Not built. It would mask any cohort in which a few patients have a row in `patients` at two hospitals. |
| Count the rows that an inner join on the patient drops, as its values now are. | Not built. Three visits without a patient would mask every count by sex. |

## Cost

These are counted by `costs --self-service` on the 220 queries of `held-out-5` to `held-out-7`, in gates a stored row at full size.

| | refused | weighted mean | weighted 95th percentile | geometric mean |
| --- | --- | --- | --- | --- |
| before | 23 | 259.7 | 949 | 148.4 |
| with these rules | 23 | 271.1 | 990 | 154.6 |

Forty queries cost more. Three counts of readmissions cost 2.4 to 3.8 times as much, one count of prescriptions 2.8 times, and no other over a third more. Queries under a study do not change.

## What failed

- The flags of branches first told apart rows that tie in a window, whose order can follow a sensitive column. An existing random test saw it. Tied rows now share their flags.
- An outer join first masked a cell whenever a few patients had a match and the schema let rows repeat. That hid counts which no row had changed, so some row must now really repeat.
