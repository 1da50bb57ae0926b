# Review of `fit`

A model that did not write `fit` read [its argument](../crates/models/README.md) and its code. It then ran 50 formulas against R, and 22 texts that try to learn about a few patients, on plain bits.
The cases that are kept as tests are in `crates/judge/tests/models/attacks.rs`.

## What broke

| finding | now |
| --- | --- |
| **Leak.** In the Cox model `Surv(cost, y) ~ I(k == 7 \| k >= 300) + strata(k >= 300)`, the strata cancel all of the term but one patient. Leverage was measured from the mean of all events, and missed it | withheld: leverage is also measured within risk sets |
| **Leak.** The log-rank test of that formula gave one patient's event, less the cumulative hazard | withheld: both sides need 11 at risk, at 11 events |
| **Leak.** Two terms that differ in two patients passed | withheld: leverage must be under 4/9 |
| **Leak.** A response or an offset that is zero in one arm, but for one patient, gave that patient's value | withheld. Another constant than zero is not stopped, and the document says so |
| **Wrong answer.** `%in%` dropped the rows with NULL, which R keeps: 0.83 standard errors off | equals R |
| **Wrong answer.** A Poisson rate divided by a million was 0.29 standard errors off. With weights that differ by 10^7, a standard error was 2% off | equals R, or is an error |

## After the fixes

Of the 50 formulas, 40 are within 0.001 standard errors of R, and 10 are errors: one is collinear, and nine have extreme weights or values.

Of the 22 texts, 16 are refused or withheld. Among them are copies of a patient by a series or a union, `LAG`, arithmetic on an identifier, and a filter on one patient's value.
Six are answered, and each is of a kind that the document lists under "What this does not stop":

- the mean of three patients;
- the events of five or six, by `z + I(z^2)` or by dummies made in SQL (three texts);
- a log-rank test against decoys whose times are made up;
- a curve, before whose first point a few were censored.

## Not tried

A corrupt party and an old disk, since a model is an ordinary circuit. `PROPENSITY` and `MATCHED_PAIR` were only read.
