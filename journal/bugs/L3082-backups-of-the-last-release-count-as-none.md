# L3082. An earlier release's backup counted as none

**Found by** a model's test of restores across an upgrade.

**How it showed.** Just after an upgrade, two parties backed up with lists between their runs. No two backups then shared a snapshot.

**Cause.** Earlier releases leave no inventory in the catalog, and a coordinator without one said that it had no backup.

**Fix.** A party whose log began before format 3 does not say so. The others keep their old shares until it has an inventory.

**Test.** `a_backup_in_an_upgraded_network_waits_for_each_party_s_first_new_one` in `trefoil/tests/releases.rs`.
