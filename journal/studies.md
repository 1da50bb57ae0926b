# Studies that hospitals opt into

A hospital could not stay out of a study, see who had asked about its patients, or check that the network had its rows.

## Where the opt-ins are kept

| where | why not |
| --- | --- |
| with the researcher, as approvals are | needs no state, but leaving does, and a researcher would choose which hospitals to show |
| in each party's catalog, passed on between them | a party with an old catalog brings an opt-in back, and each must verify another's copy of a hospital's certificate |
| **in the snapshot log, as a batch with no rows** | chosen. Order, three signatures, receipts and catching up were all there. It took one rule: a batch with no rows is withdrawn without a merge, and erases no retained snapshot |

## What the filter costs

The goal was at most 10% more for the cohort queries in a study that two of 18 hospitals stay out of. **It is missed: 18%** in the geometric mean, and 7% for the most expensive query. Gates for each row, from
`cargo run --release -p trefoil-plan --example costs -- --guarded --block=4 [--study] workload/queries/cohort/*.sql`:

| query | all hospitals | 16 of 18 |
| --- | --- | --- |
| comorbidity | 119.5 | 127.5 |
| cost_by_exposure | 150.6 | 160.8 |
| drug_after_diagnosis | 54.5 | 62.9 |
| feasibility | 25.0 | 34.1 |
| late_adverse_event | 90.7 | 98.6 |
| new_users | 86.0 | 136.9 |
| prevalence_by_year | 78.8 | 87.9 |
| readmission | 78.6 | 86.6 |
| recurrence | 49.7 | 58.7 |
| geometric mean | 73.0 | 86.3 |

Testing five bits of `hospital_id` in each table costs 8 to 10 gates a row, whatever the query. `new_users` pays more, probably because what the merge has derived about all of a patient's rows is of no use for some of them.

Clearing the tags of the other hospitals' rows below the planner would have been cheaper, and wrong for that very reason: the derived planes would still count them. So the filter goes in where a table becomes a scan, and the planner
sees an ordinary query. A stored plane for each hospital would make the test one gate, since such planes are combined by XOR. It has not been tried.
