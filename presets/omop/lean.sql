-- For a network that studies cohorts: it shares concepts, dates and values, and nothing else. Append this to
-- schema.sql. Hospitals' files stay as they are. A column can be shared later, but cannot be taken back.

ALTER TABLE "*" DROP "*_source_value", DROP "*_datetime", DROP "*_event_id", DROP "*_event_field_concept_id",
    DROP stop_reason, DROP "preceding_*";
ALTER TABLE drug_exposure DROP lot_number, DROP verbatim_end_date;
ALTER TABLE measurement DROP measurement_time, DROP unit_source_concept_id;
ALTER TABLE observation DROP value_as_string;
ALTER TABLE specimen DROP specimen_source_id;
