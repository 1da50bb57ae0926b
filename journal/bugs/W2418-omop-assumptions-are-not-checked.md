# W2418. OMOP cohorts rested on assumptions that nothing checked

**Found by** a model's reading of the documents.

**How it showed.** `--disjoint-periods` gives another cohort if periods do overlap. Repeated ids and second deaths are not noticed either.

**Cause.** The SQL of a cohort is cheap because it assumes these.

**The first fix failed.** An ordinary query counted the people whose periods overlap. A count that the policy masks passed, printed SQL came without it, and it brought W3540 and S3710.

**Fix.** The option is gone. The preset declares a primary key for each table of records, which uploads check within a hospital. Across hospitals the SQL assumes nothing.
Ties are broken by the id, the end, the visit, the concept and the tested columns, as far as a later stage reads them. A criterion of death reads each person's earliest report.
That is a `GROUP BY`, since self-service would count a filter for the first row as dropping the few second reports.

**Cost.** The attrition of the 30 definitions in `bench/atlas` and the preset still takes 12.4 bytes a row at the median, and 138.7 at the 95th percentile. Only `death` changes, from 2.8 to 3.1.
Whoever gave the option pays more for four of them: `without_cause` takes 118 for 27, `confirmed` 852 for 454, `inpatient_incident` 64 for 39, and `incident_events` 17.7 for 17.4. What the check of the keys adds to an upload has not been counted.

**Tests.** `records_that_share_an_id_and_a_day_are_told_apart`, `a_person_dies_once_however_many_hospitals_report_it` and `the_preset_has_a_key_for_each_table_that_a_definition_reads` in `judge/tests/omop.rs`, and `a_hospital_may_not_repeat_an_id_and_another_hospital_may`.
