-- For a network that studies cohorts: it shares concepts, dates and values, and nothing else. This follows
-- declarations.sql. Hospitals' files stay as they are. A column can be shared later, but cannot be taken back.

ALTER TABLE "*" DROP COLUMN "*_source_value", DROP COLUMN "*_datetime", DROP COLUMN "*_event_id", DROP COLUMN "*_event_field_concept_id",
    DROP COLUMN stop_reason, DROP COLUMN "preceding_*";
ALTER TABLE drug_exposure DROP COLUMN lot_number, DROP COLUMN verbatim_end_date;
ALTER TABLE measurement DROP COLUMN measurement_time, DROP COLUMN unit_source_concept_id;
ALTER TABLE observation DROP COLUMN value_as_string;
ALTER TABLE specimen DROP COLUMN specimen_source_id;
