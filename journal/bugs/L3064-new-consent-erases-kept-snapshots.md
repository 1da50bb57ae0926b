# L3064. A patient's new consent erased kept snapshots

**Found by** a model's test of the core.

**How it showed.** Withdrawing a list of patients ended every lease since that list.

**Cause.** It was taken for the withdrawal of rows.

**Fix.** In an entry of stored format 3 it erases nothing. Earlier entries keep their meaning, since those files are gone.

**Test.** `kept_snapshots_outlast_a_patient_s_new_consent` in `trefoil/tests/list_reach.rs`.
