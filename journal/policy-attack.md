# A day's attack on the disclosure policy

**Problem.** The [second policy](disclosure-policy.md) had been attacked only by its author. So somebody who had written none of it read the code, and then
tried it as a self-service researcher. The network was local, at commit `0c43431` or just before, under the default policy. It held 100,000 synthetic
encounters of 8,331 patients, from `trefoil synth` with its defaults.

## The most that left in a day

| policy | queries | output bits | encounters that were read |
| --- | --- | --- | --- |
| the first | 1 | no limit | 96,599 of 99,906 |
| this one | 15, in under a minute | 2,085,840 of the day's 2,097,152 | **33,201 of 100,000** |

Each came with its patient's year of birth, sex and `zip3`, and its own hospital, date, type and diagnosis group. That is 232,407 values, or 41.5 bits a row,
and every one was right when compared with the files. They belong to 7,818 patients. No identifier left, so the rows are not linked to each other.

No rule was broken, no cell was masked, and nobody had to be singled out first. Only the ranges of the columns were taken as known. Each query is:

    SET small_cells = 'suppress';
    SELECT ABS(1 * (SUM(1 + m * birth) - COUNT(*)) + 96 * (SUM(1 + m * sex) - COUNT(*)) + ...) % 4398046511093 * 8
           + ABS(SUM(1 + m) - COUNT(*)) % 8
    FROM (SELECT *, <a linear hash of the row> % 2897 AS k, <1 for a fifteenth of the rows, by another hash, or else 0> AS m FROM ...) AS q
    GROUP BY k ORDER BY k LIMIT 2897

1. A hash spreads all rows over 2,897 groups, so that each has about 34. Every row adds at least 1 to every sum, so every cell is large.
2. Taking the count away leaves the sum of the two or three chosen rows in the group. Arithmetic on the cells packs all seven columns into 48 charged bits.
3. Three such queries with different hashes make an invertible Bloom lookup table (Goodrich and Mitzenmacher, 2011). A group with one chosen row shows it. That row
   is taken out of its other two groups, which then show more. Five sets of three queries use up the day.

**What follows.** The allow-list and the least cell stop accidents. Against somebody who means it, the budget is the only bound, and it is nearly tight:
**one row for 63 charged bits**, of which 41.5 are the row. The count does not grow with the network, so at 60 million encounters it would be one in 1,800. But the
researcher chooses which. The texts look like no study, and every party logs them.

Refusing `%`, or constants in sums, would stop this spelling and not its class. A hash can be made of `CASE` and division, and any stored column can stand in for the 1.

## What broke a written rule

All were run, except the last two.

| | severity | how |
| --- | --- | --- |
| An approval for one query allowed any | high | `SET small_cells = 'suppress; <any query> --'; <the approved query>`. The template was matched on tokens, which saw one string. The settings were cut at the first semicolon, and took an unclosed quote |
| An identifier left under an approval | medium | `MAX` of a sum of 63 terms, one for each bit of `patient_id`, gave a real one. A comparison hides where its answer came from |
| Sums took weights | medium | A constant counted as no term. `SUM(1 + CASE WHEN <one person> THEN 40000 ELSE 0 END)` gave 50001, and with `0.000001 +` and `THEN 1` it gave 1.010001 |
| A withdrawn study came back | medium | Each party lost its catalog in turn, and nothing restored the withdrawal |
| An error told a small count | low | With suppression, `ORDER BY 1 / (few - 1) LIMIT 1` says "division by zero" just if the count is 1. It is charged like any bit |
| A corrupt party keeps a column open | medium | It signs the file that declares the column sensitive, and never installs it. Queries go on under the old schema |
| A corrupt party doubles a budget | low | It makes the job fail at one honest party, which gives the bits back, while the other sends its shares. Then it swaps the two |

The lesson of the first is old: two parsers read one text. The second cannot be mended while a study may filter by an identifier, so it belongs in the documents.

## After the mends

Commit `d20629d` answers the template, the weights, the withdrawals, the open column and the refunds. We ran the first two again, and both are refused, as is the
query above. But a second spelling gets **the same 63 bits a row**. It unites the chosen rows with two copies of all rows, and takes
`SUM(x) FILTER (WHERE copy <= 2) - SUM(x) FILTER (WHERE copy = 2)`. Six such queries gave 13,241 rows, all right. Each sends twenty times as many bytes, so we did not
finish the day's fifteen.

## What held

| tried | outcome |
| --- | --- |
| an identifier compared with a constant, or ranked over all patients; a join of NULL patients by `IS NOT DISTINCT FROM`; `NOT IN` with NULLs | refused |
| a count of one person, and of all but that person, by a table's filter | withheld |
| keys of days or weeks | refused. A year and a day of the year together are allowed, but each cell still needs its patients |
| the budget, after killing all three coordinators, and after each had lost its catalog in turn | the same bits were left |
| a detached query; fetching a result that waits for release | charged; refused |
| escape codes, and a reversal of the writing direction, in a text for the steward to read | shown as escapes |
| the cheap count of patients at 1.1 million encounters, with unions, joins and very long records | of 1,668 groups, 812 were small, and none of those was shown. Nine of exactly 11 patients were left out |
| one request sent many times, which is charged once (by reading) | the same snapshot gives the same answer: ties go by row number, and there is no `RANDOM()` or `CURRENT_DATE` |
| channels beside the result (by reading) | every error flag is counted in the bits. Progress, sizes and refusals follow from public facts |

**A wrong guess.** We expected the weights to be the way out, and spent the first minutes on them. The best attack needs none, since it packs the cells and not the rows.
