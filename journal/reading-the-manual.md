# Can a newcomer work from the manual alone?

A model did this, not a person. It read the README, the user-facing pages under `docs/`, `deploy/README.md`, the linked `workload/schema.sql` and `--help`, and no source, tests or journal.
It read those pages whole before it began, so a person who skims may stick in more places. Everything ran once, on one machine, with folders as stores and catalogs.

## What was tried

| as | steps | outcome |
| --- | --- | --- |
| a researcher | Does a prescription in the year before a first emergency visit go with an earlier return? A steward's approval, a saved cohort, a baseline table, incidence, Kaplan-Meier, an adjusted Cox model, propensity weights, a weighted Cox model, psql and pandas | All worked, the propensity score at the second try. The cohort's size (7,162) matched a count of the plain files. The estimates were not checked |
| a hospital | Own CSV files of 40 patients: check, upload, update, delete, replace, withdraw a patient | Each count and sum was the expected one |
| three operators | Own keys and schema on loopback, enrolment by application, a backup, a wiped party restored from before a withdrawal, a new column, and the runbook's "One party has lost everything" and "A member's key" | All worked. The withdrawn patient stayed out after the restore |

## Where it stuck

| place | what happened | mended in |
| --- | --- | --- |
| `PROPENSITY(treated, age, sex)` | The only real stop. The `CREATE` succeeded. The Cox model then said "fewer than 11 patients of some outcome", and gave the true cause last of four. A logistic fit named it: few treated patients have the sex `U` | studies.md |
| `--replaces` | Sending one of the old batch's two tables took the other table's rows out, with exit 0 and no warning. The old name is refused | hospitals.md |
| approving on the practice network | The researcher's name had to be guessed. `steward approve` took the policy page's `ada`, and only `approvals add` refused it | studies.md |
| incidence, balance, a hazard ratio's interval | No example | studies.md |
| a hospital's own file | The page did not say where the columns are listed, or that `hospital_id` cannot be left out. Tokens came only at its end | hospitals.md |
| seeing a correction | The page gave no way | hospitals.md |
| paths in a node's settings | They are stored as typed, and read from the working folder | operators.md |
| a second network file | Had to guess that `--confirm` is not needed | operators.md |
| revoking | The key had to be found in the earlier output of `certify`. `enrol apply` refuses the old key's file. The audit needs an auditor | operators.md, runbook.md |
| words | *merge* and *snapshot* on the hospitals' page, *padded rows*, *added in*, *objects lent*, *member*, *credentials* | in place, and glossary.md |

The meaning of *objects lent* was inferred from seeing `0 / 0 / 7` at parties 0 and 1 after party 2 was rebuilt.

## Left for the product

- `--replaces` does not warn when the new batch lacks a table of the old one.
- An error with several possible causes states the first as a fact.
- `status` prints "revoked keys known" as `1 / 1 / 1` in each column, and neither it nor `--help` says what the three numbers are.
- `synth` gave two of 7,164 patients with an emergency visit no row in `patients` in night 0, which looks like a join that loses rows.

Not tried: the console, the shell, R, JDBC, OMOP, invitations, S3, etcd, standbys, upgrades, a restore of several parties, and the steps in `deploy/`.
