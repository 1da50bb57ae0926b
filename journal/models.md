# Models

**Problem.** One gradient step of a logistic model, written in SQL, took 82,394 gates for each of 75 million rows, since SQL's `EXP` is right to the last bit. Each step was also opened. A Cox model could not be written.

Counts are for 2^19 rows with 12 covariates, under the policy, with a sort by the patient (`scripts/test --test plan models:: --run-ignored only --no-capture`). Two covariates are wide, and ten are flags.

| | 10^9 gates | rounds before joining | 10^9 gates, if all 12 are wide |
| --- | --- | --- | --- |
| linear | 78 | 1,991 | 309 |
| logistic | 164 | 6,508 | 771 |
| Poisson, with an offset | 171 | 6,201 | 875 |
| Cox | 907 | 12,341 | 1,666 |

The review's fixes took Cox from 619 to 907, and the logistic model from 158 to 164. The leverage within risk sets multiplies by all 58 bits of the inverse, in both halves of the matrix. Fewer would do; that was not tried.

Before those fixes, 520,000 rows were fitted once on nodes, with all three parties on 8 cores of an overloaded machine, at 5 ms each way: 158 s for the logistic model, 379 s for Cox, and 10 s for a curve. Nothing was timed on 32 cores.

## One circuit

The request is text before a query, so nothing changed in admission, audit, retries or results. A `SET` would have been less code, but a steward's template ignores settings.
Opening each step to the client would need no solver on shares. It would also let the client choose the next coefficients, and so single out any row.

A plan's size was the expected limit, and is the nearest: 212 MB in each worker for the logistic model, and 534 MB for Cox. Like products lie end to end in one wire, so that grows with the terms and hardly with their square.
Before the review, forty terms planned at 8 steps, and not at 25.

## Fixed point, with secret scales

Floats would take a shift in every addition. Public scales fail, since a count of visits has 27 bits and uses 6. So each column's least value and range are found once, on shares, and 24 bits are kept.
A power, a logarithm or a reciprocal is a parabola from a table of 128.

| the solver, for 13 terms | rounds a step | |
| --- | --- | --- |
| elimination with a reciprocal for each pivot | 2,000 (paper) | |
| Newton and Schulz | 540 (paper) | gates by the cube of the terms, 30 times, on one core |
| **the sweep without division, shifted after each pivot** | about 400 (paper) | one reciprocal |

## How many steps

There is no line search. A whole step from zero overshoots a strong, rare effect, so the first steps are halved until no effect changes by more than 4.
In doubles, 448 of 450 random models met half our tolerance within 7 steps, and one needed 8. One never did.

| change, each by itself | Cox | logistic |
| --- | --- | --- |
| 10 steps | 940 | 177 |
| 8 steps | about 760 (paper) | 152 |
| risk sets' means of 16 bits, and not 24, before the last step | 611 | |
| telling adders that a round is worth 1/4, 1/16 or 1/64 as much, against 619 and 158 | 611, 589, 588 | 152, 143, 143 |

We had guessed that wide adders were a third of the gates. They are a twentieth, and 1/16 cost 4,400 more rounds in Cox's model, so the cost model stays as it is.

## Against R

200 random models of up to 5,000 rows, and 8 of up to 500,000, were all within 0.00004 standard errors, which was the 16 bits then shown.
The first generator drew `age` beside `I(age/10)` five times. We said "collinear", and `glm` with a tight tolerance printed 3 * 10^12 for the one that we looked at. The generator no longer draws that pair.
Of 120 tables made to strain the fixed point, 32 gave an error, and the others were within 0.0003. There `glm` itself diverged five times on large weights, until it was given another start.
Of 1,000 odd tables, 94 gave an error, and the others were within 0.0005. Each of the 94 has a column far from zero, and 92 of the errors suggest another origin.
In five linear models of 9 billion and a few cents, `glm` itself was off by up to 0.11 standard errors. So exact fractions judge the linear ones.

## Matching

Taking each treated row's nearest control in turn is serial. Bands of the score can be written in SQL, but lose pairs at every border, and each band's count is a small cell.
The closest pair first falls apart by the level of a running sum (`matching.rs`), and takes two sorts and 16 passes.

A new window function met three places that took any unknown one for a copy of its argument: the scale of a `numeric`, the policy's bounds, and late errors. A probe found the first, as a model that always failed.
A pair's number at first depended on the padding that sorted before it. Two copies of one table could then have numbered their pairs differently.

## Disclosure

The ten greatest leverages sum to 1 or more if any contrast rests on ten patients. That would be a proof, but by our estimate it refuses honest models of a hundred rows, and a study can pad any cell anyway. We bound one patient's leverage by a half.
A second look found an attack that passed: mute all events but one by weights, and that one's information by an offset. So each outcome's weights are checked too.
