# B3. A party could not be rebuilt from the backup of its keys

**How it showed.** With the first copy of `keys.toml`, both `party coordinator` and `network sign` refused the file in force.

**Cause.** Both went by what the file had gathered since the backup.

**Fix.** `network sign` takes a complete file that these keys have signed and that is newer than all they remember. The operator reads it, confirms
the other entries and accepts it, as at first. The party's own entry comes back from it.

**Test.** `a_party_makes_settings_from_the_first_backup_of_its_keys` in `trefoil/tests/procedures.rs`.
