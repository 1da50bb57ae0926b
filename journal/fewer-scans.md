# Fewer scans in a row

## The problem

A scan takes about 37 rounds, and a count 36. Most cohort queries were three or four of those, one after another, and a round
is worth up to 0.7 gates a row. The gates of a window or an OR are near their floor (below), so we looked for waits that algebra
can remove.

Figures are counted from the graph at 75 million rows. Rounds leave out proofs. Those marked "paper" were never built.

## What we built

| change | query | gates a row (rounds), before | after |
| --- | --- | --- | --- |
| count the keys on the way up the tree | `recurrence` | 50 (119) | 49 (83) |
| the same, and one subtraction for both bounds of a run | `late_adverse_event` | 93 (162) | 88 (128) |
| ask about a first row without picking it; store which keys have a `patients` row | `new_users` | 115 (121) | 110 (87) |
| a day's first row looks ahead for the whole day | `readmission` | 72 (119) | 70 (110) |
| a bound on 1 January reads the year | `feasibility` | 39 (78) | 33 (74) |
| bring a picked row's columns by the nearest row | `time_to_event` | 248 (375) | 223 (241) |

- **Counting on the way up.** Each node of the tree settles at most one patient, and level `j` has just as many nodes as the
  counter has bits left after `j` rounds. So the count ends with the tree, for one more gate a row.
- **First rows.** The first fill lies in the 30 days after a date if some fill does, and none lies before. Those two scans run side
  by side, and neither waits for a pick. At a patient's first row, the earliest fill is simply the nearest.
- **Trees.** Nodes of four rows now go further up, and above the lowest they take one round on the way down. Doing so in the lowest
  too was a wrong guess: it took an OR from 4.1 gates a row to 4.6, for one round.

## What we did not build

| idea | on paper |
| --- | --- |
| stored trees of the segment flags | an OR's tree depends on its flag too, so only carries from `patients` gain: 1 gate a row for each plane |
| each patient's least `birth_year` and `sex`, stored in all rows | 17 gates off `new_users`, for 10 planes; all narrow columns both ways would take 90 |
| one scan for a pick and a window that begins far from it | 43 fewer rounds for 17 more gates; it would help `cost_by_exposure` |
| one scan for "on a later day" | 35 fewer rounds for 12 more gates; it would help `readmission` |
| a stored month | some 100 gates off any grouping by month, for 4 planes and 15 G gates a night |
| adding the window's length to the row's own date, and comparing once | 11 gates, as the subtraction and the bound take now |

A window of `k` bits costs about `3.2 k + 10` gates a row, and an equality half a gate a bit. We found nothing cheaper that does
not store many more planes.
