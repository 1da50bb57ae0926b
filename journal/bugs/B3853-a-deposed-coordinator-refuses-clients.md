# B3853 (open). A coordinator that has been replaced refuses clients, who do not then ask its successor

- **Found by** a model's test of 2fc72f49. Only this summary of the report has survived.
- **Cause.** `Failure` has no typed cause. `an_upgrade_and_its_rollback_under_load` fails 2 runs in 74 on overloaded cores, partly for this.
