# C1780. A CSV file with a dropped column was refused

**How it showed.** Under `presets/omop/lean.sql`, the files of `trefoil synth --omop N --csv` were refused: "field 5 has a value, and no name in the header". The field had a name, which the schema drops.

**Cause.** The reader took each field that goes to no column for one without a name. It now looks at the name.

**Test.** `a_definition_from_atlas_gives_its_attrition_and_a_saved_cohort` uploads those files.
