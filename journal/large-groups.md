# Large groups, witnesses and tiles

## The problem

Four independent sets of queries had the same dear shapes: groups by a code or a provider, `NTILE` of a total for each patient, and joins on the encounter. All but the tiles had a stored order, and still cost 800 to 2,400 gates a row,
of which the move into the order was 140. `costs --plans` showed where the rest went:

| query | gates | spent on |
| --- | --- | --- |
| `y70_code_list_review` | 1,014 | 434 to pick 20 of 75 million rows; most of 516 to move the code and scan two wide counts |
| `recruiting_providers_dx98` | 2,219 | 967 to sort the policy's witnesses; about 440 to move them and find the least |
| `charge_deciles` | 3,789 | 2,758 for the sort, and 339 to divide each row's number |

Figures are gates for each of 75 million rows, by `costs --guarded`, from 9cad2026 with these changes alone. **Nothing was timed, and every query was in view.**
*Probes* are 30 variants that a model wrote after the first four changes, to see whether those held for other spellings. They found the next four.

## What each change gains

| change | query | before | after |
| --- | --- | --- | --- |
| only large groups are read, so one row of each block is kept, and only blocks take a wide scan | `admissions_by_code_chapter`; `respiratory_categories_by_setting` | 4,110; 3,436 | 2,660; 2,721 |
| that, on a suppressed page by size, with the key fetched in stripes | `y70_code_list_review`; `commonest_codes_in_group` | 1,014; 827 | 346; 438 |
| that, with witnesses counted back in the timeline | `recruiting_providers_dx98`; `diabetes_clusters_by_provider` | 2,219; 1,529 | 889; 515 |
| the borders of tiles are found by binary search | `visit_quartiles_and_death`; `charge_deciles` | 2,487; 3,789 | 477; 2,488 |
| only the borders that are read | probe: the top twentieth by charges | 3,514 | 668 |
| a quotient that the policy masks does not keep small groups | probe: ten codes, each with its share of admissions | 2,399 | 567 |
| the patients beyond a join are counted only for the page | probe: the ten commonest drugs at emergency visits | 11,444 | 1,982 |
| `DISTINCT` of an ordered column and a small one folds by kind | probe: distinct hospitals and encounters | 614 | 251 |
| a `HAVING` that always holds is dropped after the policy | `confirmed_epilepsy_circe`; `any_of_two_criteria_group_circe` | 431; 720 | 53; 221 |
| a year beside a stored order takes three bits, and no flag for NULL | `providers_who_use_telehealth` | 1,220 | 289 |
| a filter can fix an expression that a row number is partitioned by | `matched_case_control_y50` | 4,538 | 1,475 |
| a window tells NULL from a value by kind, not by a counting sort | `drugs_ordered_per_visit` | 2,258 | 1,999 |
| the counting sort beside an order has 18 values, not 32 (gates / products) | `recruiting_providers_dx98` | 889 / 1,626 | 812 / 1,228 |
| that, and tests for a match share the counting sort of a count | `long_supplies_from_ed` | 2,333 / 3,177 | 2,123 / 2,537 |
| f31d7a90, and the narrow counts of f4f66920, are back | `bice_boxerman_continuity`; `consecutive_years_in_care` | 13,434; 4,846 | 7,551; 1,456 |

**Stripes.** A group of eight rows or more has a row at each place modulo 8. So each row brings an eighth of the key, chosen by its place: 7 planes for a code, not 56.

**The rule about `HAVING`** had been taken out of the normal form, since self-service then refused a query. After the policy it can change no decision.

**Counts of distinct rows.** With a clustered index, `COUNT(DISTINCT patient)` by hospital cost 28, and `COUNT(*)` of `DISTINCT hospital, patient` still 79. The test of spellings failed for it. The second is now rewritten to the first, also after the policy.

## What lost, or was not built

| option | why not |
| --- | --- |
| f4f66920's way to thin large groups: after the filter, by recognising wires | every row still took the wide scan and the whole key: 3,083 for the chapters. The filter now tells the aggregate beforehand |
| fetching keys only for the page (paper) | about as cheap as stripes, but a table would need columns that are not there yet |
| tiles by digits of two or three bits (paper) | 36 gates a bit for deciles, or 33 with the final comparisons, where one bit at a time takes 27. Its 2,700 rounds are still fewer than the sort's 4,500 |
| an order by hospital and encounter (paper) | 750 less for such a join, but the night misses its goal already |
| narrow weights for a join's short runs, and wide ones for the long (paper) | about 560 less of 2,300, and only if the totals are taken in the sorted order |
| a tighter bound on `risk_set_sizes_for_bleeds`'s patients | it would shrink the join's room, and so refuse more |

One slip was caught by reading, and no test had shown it. At first a short run could keep its head, with a key of mixed stripes, since a filter would drop it. But a count that waits for the page
is made from that key. A head is now valid only if its run is as long as a block.

## What is left

- A count of a join on encounter and hospital costs 1,060, and 2,100 with two totals by 18 groups. Its weights have 24 bits, since one visit may have every fill.
- Groups by a prefix of a code still sort, for 2,200 to 2,700. The code's order does not bring a patient's rows of one prefix together.
- A share of the total, by `SUM(COUNT(*)) OVER ()`, needs the small groups too: 3,100 by `dx_code`.
- The patients beyond a join, by hundreds of groups, list its pairs if the order reads their count or there is no `LIMIT`: 10,200.
- The worst queries are as before: `risk_set_sizes_for_bleeds` (66,426), `condition_pairs_by_lift` (26,056) and `transfer_routes` (14,605).
  The last was said to fail for `join_rows` at size. Its plan lists no pairs at any of seven sizes from 0.2 to 66 million encounters (`costs --encounters=N`), so that was not reproduced.
