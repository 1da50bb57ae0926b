-- What Trefoil must know beside the tables of the OMOP Common Data Model 5.4. It follows OHDSI's own DDL for PostgreSQL,
-- or cdm.sql here. A * in a quoted name stands for any text. See docs/omop.md.

-- The vocabulary is public, and is given with --vocabulary. Its indexes find rows in the clear.
COMMENT ON TABLE concept IS 'trefoil: public';
COMMENT ON TABLE concept_ancestor IS 'trefoil: public';
COMMENT ON TABLE concept_class IS 'trefoil: public';
COMMENT ON TABLE concept_relationship IS 'trefoil: public';
COMMENT ON TABLE concept_synonym IS 'trefoil: public';
COMMENT ON TABLE domain IS 'trefoil: public';
COMMENT ON TABLE drug_strength IS 'trefoil: public';
COMMENT ON TABLE relationship IS 'trefoil: public';
COMMENT ON TABLE source_to_concept_map IS 'trefoil: public';
COMMENT ON TABLE vocabulary IS 'trefoil: public';
CREATE INDEX ON concept (concept_id);
CREATE INDEX ON concept (concept_code);
CREATE INDEX ON concept_ancestor (ancestor_concept_id, descendant_concept_id);
CREATE INDEX ON concept_ancestor (descendant_concept_id);
CREATE INDEX ON concept_relationship (concept_id_1);
CREATE INDEX ON concept_relationship (concept_id_2);
CREATE INDEX ON concept_synonym (concept_id);
CREATE INDEX ON drug_strength (drug_concept_id);
CREATE INDEX ON drug_strength (ingredient_concept_id);
CREATE INDEX ON source_to_concept_map (source_code);

-- Cohorts are researchers' own saved tables.
DROP TABLE cohort, cohort_definition;

-- Free text stays at the hospital. Its files may have these columns, and they are not read.
ALTER TABLE note DROP COLUMN note_text, DROP COLUMN note_title;
ALTER TABLE note_nlp DROP COLUMN snippet, DROP COLUMN lexical_variant, DROP COLUMN term_modifiers;
ALTER TABLE drug_exposure DROP COLUMN sig;
ALTER TABLE device_exposure DROP COLUMN unique_device_id, DROP COLUMN production_id;
ALTER TABLE cdm_source DROP COLUMN source_description;

-- Each row says which hospital has sent it. The uploader fills that in.
ALTER TABLE "*" ADD COLUMN hospital_id SMALLINT NOT NULL;

-- Every number needs a public width. A person_id may be a linkage token.
ALTER TABLE "*" ALTER COLUMN person_id TYPE BIGINT;
ALTER TABLE "*" ALTER COLUMN value_as_number TYPE DECIMAL(18, 6), ALTER COLUMN "range_*" TYPE DECIMAL(18, 6);
ALTER TABLE drug_exposure ALTER COLUMN quantity TYPE DECIMAL(12, 3);
ALTER TABLE specimen ALTER COLUMN quantity TYPE DECIMAL(12, 3);
ALTER TABLE dose_era ALTER COLUMN dose_value TYPE DECIMAL(18, 6);
ALTER TABLE location ALTER COLUMN "l*itude" TYPE DECIMAL(18, 15);
ALTER TABLE cost ALTER COLUMN "total_*" TYPE DECIMAL(12, 2), ALTER COLUMN "paid_*" TYPE DECIMAL(12, 2),
    ALTER COLUMN amount_allowed TYPE DECIMAL(12, 2);
ALTER TABLE drug_strength ALTER COLUMN "*_value" TYPE DECIMAL(36, 18);

-- A narrower domain takes fewer secret bits.
ALTER TABLE "*" ADD CHECK ("*_date" BETWEEN DATE '1900-01-01' AND DATE '2099-12-31'), ADD CHECK ("*concept_id*" >= 0);
ALTER TABLE person ADD CHECK (gender_concept_id IN (0, 8507, 8521, 8532, 8551, 8570)), ADD CHECK (year_of_birth BETWEEN 1850 AND 2105),
    ADD CHECK (month_of_birth BETWEEN 1 AND 12), ADD CHECK (day_of_birth BETWEEN 1 AND 31);
ALTER TABLE drug_exposure ADD CHECK (days_supply BETWEEN -32768 AND 32767);

-- These tables are kept as one timeline, by person and date.
CREATE INDEX ON person (person_id);
CREATE INDEX ON observation_period (person_id, observation_period_start_date);
CREATE INDEX ON visit_occurrence (person_id, visit_start_date);
CREATE INDEX ON visit_detail (person_id, visit_detail_start_date);
CREATE INDEX ON condition_occurrence (person_id, condition_start_date);
CREATE INDEX ON drug_exposure (person_id, drug_exposure_start_date);
CREATE INDEX ON procedure_occurrence (person_id, procedure_date);
CREATE INDEX ON device_exposure (person_id, device_exposure_start_date);
CREATE INDEX ON measurement (person_id, measurement_date);
CREATE INDEX ON observation (person_id, observation_date);
CREATE INDEX ON death (person_id, death_date);
CREATE INDEX ON note (person_id, note_date);
CREATE INDEX ON specimen (person_id, specimen_date);
CREATE INDEX ON payer_plan_period (person_id, payer_plan_period_start_date);
CREATE INDEX ON drug_era (person_id, drug_era_start_date);
CREATE INDEX ON dose_era (person_id, dose_era_start_date);
CREATE INDEX ON condition_era (person_id, condition_era_start_date);
CREATE INDEX ON episode (person_id, episode_start_date);

-- With this, the end of an event's observation period is found by a carry, and not by comparing dates.
CREATE INDEX ON observation_period (person_id, observation_period_end_date);

-- A concept set is tested among the rows of its own table. A cohort is found among those of its entry events, with the
-- people and their periods. Each of these adds to the cost of a night.
COMMENT ON TABLE observation_period IS 'trefoil: projection (observation_period_end_date)';
COMMENT ON TABLE measurement IS 'trefoil: projection (measurement_concept_id)';
COMMENT ON TABLE condition_occurrence IS 'trefoil: projection (condition_concept_id, condition_source_concept_id, condition_end_date,
    person.gender_concept_id, person.year_of_birth, observation_period.observation_period_end_date, death.death_date)';
COMMENT ON TABLE drug_exposure IS 'trefoil: projection (drug_concept_id, drug_source_concept_id, drug_exposure_end_date, days_supply,
    person.gender_concept_id, person.year_of_birth, observation_period.observation_period_end_date, death.death_date)';
COMMENT ON TABLE procedure_occurrence IS 'trefoil: projection (procedure_concept_id,
    person.gender_concept_id, person.year_of_birth, observation_period.observation_period_end_date)';
COMMENT ON TABLE observation IS 'trefoil: projection (observation_concept_id, condition_occurrence.condition_end_date,
    person.gender_concept_id, person.year_of_birth, observation_period.observation_period_end_date, death.death_date)';
-- This one serves the cohorts that take events of several kinds, or ask for a stay.
COMMENT ON TABLE visit_occurrence IS 'trefoil: projection (visit_concept_id, visit_end_date, condition_occurrence.condition_end_date,
    observation.observation_date, procedure_occurrence.procedure_date,
    person.gender_concept_id, person.year_of_birth, observation_period.observation_period_end_date, death.death_date)';

-- What the disclosure policy takes each column for (docs/policy.md). The first declaration that fits a column holds.
-- Texts that are not declared, such as the source values, are treated as identifiers if they are wide enough.
COMMENT ON COLUMN person.person_id IS 'trefoil: patient';
COMMENT ON COLUMN person.person_source_value IS 'trefoil: identifier';
COMMENT ON COLUMN person.birth_datetime IS 'trefoil: sensitive';
COMMENT ON COLUMN person.day_of_birth IS 'trefoil: sensitive';
COMMENT ON COLUMN location."l*itude" IS 'trefoil: sensitive';
COMMENT ON COLUMN drug_exposure.refills IS 'trefoil: ordinary';
COMMENT ON COLUMN "*".hospital_id IS 'trefoil: ordinary';
COMMENT ON COLUMN "*".quantity IS 'trefoil: ordinary';
COMMENT ON COLUMN "*_era"."*_count" IS 'trefoil: ordinary';
COMMENT ON COLUMN drug_era.gap_days IS 'trefoil: ordinary';
COMMENT ON COLUMN cost.cost_domain_id IS 'trefoil: ordinary';
COMMENT ON COLUMN "*"."*concept_id*" IS 'trefoil: ordinary';
COMMENT ON COLUMN "*"."*_id" IS 'trefoil: identifier';
