-- The OMOP Common Data Model 5.4, as a network's schema. See docs/omop.md.
--
-- First come the model's tables with the columns of version 5.3, and then what 5.4 has changed. So a hospital's files may be
-- of either version. Trefoil's own declarations follow.

CREATE TABLE person (
    person_id INTEGER NOT NULL, gender_concept_id INTEGER NOT NULL, year_of_birth INTEGER NOT NULL, month_of_birth INTEGER,
    day_of_birth INTEGER, birth_datetime TIMESTAMP, race_concept_id INTEGER NOT NULL, ethnicity_concept_id INTEGER NOT NULL,
    location_id INTEGER, provider_id INTEGER, care_site_id INTEGER, person_source_value VARCHAR(50),
    gender_source_value VARCHAR(50), gender_source_concept_id INTEGER, race_source_value VARCHAR(50),
    race_source_concept_id INTEGER, ethnicity_source_value VARCHAR(50), ethnicity_source_concept_id INTEGER
);

CREATE TABLE observation_period (
    observation_period_id INTEGER NOT NULL, person_id INTEGER NOT NULL, observation_period_start_date DATE NOT NULL,
    observation_period_end_date DATE NOT NULL, period_type_concept_id INTEGER NOT NULL
);

CREATE TABLE visit_occurrence (
    visit_occurrence_id INTEGER NOT NULL, person_id INTEGER NOT NULL, visit_concept_id INTEGER NOT NULL,
    visit_start_date DATE NOT NULL, visit_start_datetime TIMESTAMP, visit_end_date DATE NOT NULL,
    visit_end_datetime TIMESTAMP, visit_type_concept_id INTEGER NOT NULL, provider_id INTEGER, care_site_id INTEGER,
    visit_source_value VARCHAR(50), visit_source_concept_id INTEGER, admitting_source_concept_id INTEGER,
    admitting_source_value VARCHAR(50), discharge_to_concept_id INTEGER, discharge_to_source_value VARCHAR(50),
    preceding_visit_occurrence_id INTEGER
);

CREATE TABLE visit_detail (
    visit_detail_id INTEGER NOT NULL, person_id INTEGER NOT NULL, visit_detail_concept_id INTEGER NOT NULL,
    visit_detail_start_date DATE NOT NULL, visit_detail_start_datetime TIMESTAMP, visit_detail_end_date DATE NOT NULL,
    visit_detail_end_datetime TIMESTAMP, visit_detail_type_concept_id INTEGER NOT NULL, provider_id INTEGER,
    care_site_id INTEGER, visit_detail_source_value VARCHAR(50), visit_detail_source_concept_id INTEGER,
    admitting_source_concept_id INTEGER, admitting_source_value VARCHAR(50), discharge_to_source_value VARCHAR(50),
    discharge_to_concept_id INTEGER, preceding_visit_detail_id INTEGER, visit_detail_parent_id INTEGER,
    visit_occurrence_id INTEGER NOT NULL
);

CREATE TABLE condition_occurrence (
    condition_occurrence_id INTEGER NOT NULL, person_id INTEGER NOT NULL, condition_concept_id INTEGER NOT NULL,
    condition_start_date DATE NOT NULL, condition_start_datetime TIMESTAMP, condition_end_date DATE,
    condition_end_datetime TIMESTAMP, condition_type_concept_id INTEGER NOT NULL, condition_status_concept_id INTEGER,
    stop_reason VARCHAR(20), provider_id INTEGER, visit_occurrence_id INTEGER, visit_detail_id INTEGER,
    condition_source_value VARCHAR(50), condition_source_concept_id INTEGER, condition_status_source_value VARCHAR(50)
);

CREATE TABLE drug_exposure (
    drug_exposure_id INTEGER NOT NULL, person_id INTEGER NOT NULL, drug_concept_id INTEGER NOT NULL,
    drug_exposure_start_date DATE NOT NULL, drug_exposure_start_datetime TIMESTAMP, drug_exposure_end_date DATE NOT NULL,
    drug_exposure_end_datetime TIMESTAMP, verbatim_end_date DATE, drug_type_concept_id INTEGER NOT NULL,
    stop_reason VARCHAR(20), refills INTEGER, quantity NUMERIC, days_supply INTEGER, sig TEXT, route_concept_id INTEGER,
    lot_number VARCHAR(50), provider_id INTEGER, visit_occurrence_id INTEGER, visit_detail_id INTEGER,
    drug_source_value VARCHAR(50), drug_source_concept_id INTEGER, route_source_value VARCHAR(50),
    dose_unit_source_value VARCHAR(50)
);

CREATE TABLE procedure_occurrence (
    procedure_occurrence_id INTEGER NOT NULL, person_id INTEGER NOT NULL, procedure_concept_id INTEGER NOT NULL,
    procedure_date DATE NOT NULL, procedure_datetime TIMESTAMP, procedure_type_concept_id INTEGER NOT NULL,
    modifier_concept_id INTEGER, quantity INTEGER, provider_id INTEGER, visit_occurrence_id INTEGER,
    visit_detail_id INTEGER, procedure_source_value VARCHAR(50), procedure_source_concept_id INTEGER,
    modifier_source_value VARCHAR(50)
);

CREATE TABLE device_exposure (
    device_exposure_id INTEGER NOT NULL, person_id INTEGER NOT NULL, device_concept_id INTEGER NOT NULL,
    device_exposure_start_date DATE NOT NULL, device_exposure_start_datetime TIMESTAMP, device_exposure_end_date DATE,
    device_exposure_end_datetime TIMESTAMP, device_type_concept_id INTEGER NOT NULL, unique_device_id VARCHAR(255),
    quantity INTEGER, provider_id INTEGER, visit_occurrence_id INTEGER, visit_detail_id INTEGER,
    device_source_value VARCHAR(50), device_source_concept_id INTEGER
);

CREATE TABLE measurement (
    measurement_id INTEGER NOT NULL, person_id INTEGER NOT NULL, measurement_concept_id INTEGER NOT NULL,
    measurement_date DATE NOT NULL, measurement_datetime TIMESTAMP, measurement_time VARCHAR(10),
    measurement_type_concept_id INTEGER NOT NULL, operator_concept_id INTEGER, value_as_number NUMERIC,
    value_as_concept_id INTEGER, unit_concept_id INTEGER, range_low NUMERIC, range_high NUMERIC, provider_id INTEGER,
    visit_occurrence_id INTEGER, visit_detail_id INTEGER, measurement_source_value VARCHAR(50),
    measurement_source_concept_id INTEGER, unit_source_value VARCHAR(50), value_source_value VARCHAR(50)
);

CREATE TABLE observation (
    observation_id INTEGER NOT NULL, person_id INTEGER NOT NULL, observation_concept_id INTEGER NOT NULL,
    observation_date DATE NOT NULL, observation_datetime TIMESTAMP, observation_type_concept_id INTEGER NOT NULL,
    value_as_number NUMERIC, value_as_string VARCHAR(60), value_as_concept_id INTEGER, qualifier_concept_id INTEGER,
    unit_concept_id INTEGER, provider_id INTEGER, visit_occurrence_id INTEGER, visit_detail_id INTEGER,
    observation_source_value VARCHAR(50), observation_source_concept_id INTEGER, unit_source_value VARCHAR(50),
    qualifier_source_value VARCHAR(50)
);

CREATE TABLE death (
    person_id INTEGER NOT NULL, death_date DATE NOT NULL, death_datetime TIMESTAMP, death_type_concept_id INTEGER,
    cause_concept_id INTEGER, cause_source_value VARCHAR(50), cause_source_concept_id INTEGER
);

CREATE TABLE note (
    note_id INTEGER NOT NULL, person_id INTEGER NOT NULL, note_date DATE NOT NULL, note_datetime TIMESTAMP,
    note_type_concept_id INTEGER NOT NULL, note_class_concept_id INTEGER NOT NULL, note_title VARCHAR(250),
    note_text TEXT NOT NULL, encoding_concept_id INTEGER NOT NULL, language_concept_id INTEGER NOT NULL,
    provider_id INTEGER, visit_occurrence_id INTEGER, visit_detail_id INTEGER, note_source_value VARCHAR(50)
);

CREATE TABLE note_nlp (
    note_nlp_id INTEGER NOT NULL, note_id INTEGER NOT NULL, section_concept_id INTEGER, snippet VARCHAR(250),
    "offset" VARCHAR(50), lexical_variant VARCHAR(250) NOT NULL, note_nlp_concept_id INTEGER,
    note_nlp_source_concept_id INTEGER, nlp_system VARCHAR(250), nlp_date DATE NOT NULL, nlp_datetime TIMESTAMP,
    term_exists VARCHAR(1), term_temporal VARCHAR(50), term_modifiers VARCHAR(2000)
);

CREATE TABLE specimen (
    specimen_id INTEGER NOT NULL, person_id INTEGER NOT NULL, specimen_concept_id INTEGER NOT NULL,
    specimen_type_concept_id INTEGER NOT NULL, specimen_date DATE NOT NULL, specimen_datetime TIMESTAMP, quantity NUMERIC,
    unit_concept_id INTEGER, anatomic_site_concept_id INTEGER, disease_status_concept_id INTEGER,
    specimen_source_id VARCHAR(50), specimen_source_value VARCHAR(50), unit_source_value VARCHAR(50),
    anatomic_site_source_value VARCHAR(50), disease_status_source_value VARCHAR(50)
);

CREATE TABLE fact_relationship (
    domain_concept_id_1 INTEGER NOT NULL, fact_id_1 INTEGER NOT NULL, domain_concept_id_2 INTEGER NOT NULL,
    fact_id_2 INTEGER NOT NULL, relationship_concept_id INTEGER NOT NULL
);

CREATE TABLE location (
    location_id INTEGER NOT NULL, address_1 VARCHAR(50), address_2 VARCHAR(50), city VARCHAR(50), state VARCHAR(2),
    zip VARCHAR(9), county VARCHAR(20), location_source_value VARCHAR(50)
);

CREATE TABLE care_site (
    care_site_id INTEGER NOT NULL, care_site_name VARCHAR(255), place_of_service_concept_id INTEGER, location_id INTEGER,
    care_site_source_value VARCHAR(50), place_of_service_source_value VARCHAR(50)
);

CREATE TABLE provider (
    provider_id INTEGER NOT NULL, provider_name VARCHAR(255), npi VARCHAR(20), dea VARCHAR(20),
    specialty_concept_id INTEGER, care_site_id INTEGER, year_of_birth INTEGER, gender_concept_id INTEGER,
    provider_source_value VARCHAR(50), specialty_source_value VARCHAR(50), specialty_source_concept_id INTEGER,
    gender_source_value VARCHAR(50), gender_source_concept_id INTEGER
);

CREATE TABLE payer_plan_period (
    payer_plan_period_id INTEGER NOT NULL, person_id INTEGER NOT NULL, payer_plan_period_start_date DATE NOT NULL,
    payer_plan_period_end_date DATE NOT NULL, payer_concept_id INTEGER, payer_source_value VARCHAR(50),
    payer_source_concept_id INTEGER, plan_concept_id INTEGER, plan_source_value VARCHAR(50), plan_source_concept_id INTEGER,
    sponsor_concept_id INTEGER, sponsor_source_value VARCHAR(50), sponsor_source_concept_id INTEGER,
    family_source_value VARCHAR(50), stop_reason_concept_id INTEGER, stop_reason_source_value VARCHAR(50),
    stop_reason_source_concept_id INTEGER
);

CREATE TABLE cost (
    cost_id INTEGER NOT NULL, cost_event_id INTEGER NOT NULL, cost_domain_id VARCHAR(20) NOT NULL,
    cost_type_concept_id INTEGER NOT NULL, currency_concept_id INTEGER, total_charge NUMERIC, total_cost NUMERIC,
    total_paid NUMERIC, paid_by_payer NUMERIC, paid_by_patient NUMERIC, paid_patient_copay NUMERIC,
    paid_patient_coinsurance NUMERIC, paid_patient_deductible NUMERIC, paid_by_primary NUMERIC,
    paid_ingredient_cost NUMERIC, paid_dispensing_fee NUMERIC, payer_plan_period_id INTEGER, amount_allowed NUMERIC,
    revenue_code_concept_id INTEGER, revenue_code_source_value VARCHAR(50), drg_concept_id INTEGER,
    drg_source_value VARCHAR(3)
);

CREATE TABLE drug_era (
    drug_era_id INTEGER NOT NULL, person_id INTEGER NOT NULL, drug_concept_id INTEGER NOT NULL,
    drug_era_start_date DATE NOT NULL, drug_era_end_date DATE NOT NULL, drug_exposure_count INTEGER, gap_days INTEGER
);

CREATE TABLE dose_era (
    dose_era_id INTEGER NOT NULL, person_id INTEGER NOT NULL, drug_concept_id INTEGER NOT NULL,
    unit_concept_id INTEGER NOT NULL, dose_value NUMERIC NOT NULL, dose_era_start_date DATE NOT NULL,
    dose_era_end_date DATE NOT NULL
);

CREATE TABLE condition_era (
    condition_era_id INTEGER NOT NULL, person_id INTEGER NOT NULL, condition_concept_id INTEGER NOT NULL,
    condition_era_start_date DATE NOT NULL, condition_era_end_date DATE NOT NULL, condition_occurrence_count INTEGER
);

CREATE TABLE episode (
    episode_id INTEGER NOT NULL, person_id INTEGER NOT NULL, episode_concept_id INTEGER NOT NULL,
    episode_start_date DATE NOT NULL, episode_start_datetime TIMESTAMP, episode_end_date DATE,
    episode_end_datetime TIMESTAMP, episode_parent_id INTEGER, episode_number INTEGER,
    episode_object_concept_id INTEGER NOT NULL, episode_type_concept_id INTEGER NOT NULL, episode_source_value VARCHAR(50),
    episode_source_concept_id INTEGER
);

CREATE TABLE episode_event (
    episode_id INTEGER NOT NULL, event_id INTEGER NOT NULL, episode_event_field_concept_id INTEGER NOT NULL
);

CREATE TABLE metadata (
    metadata_concept_id INTEGER NOT NULL, metadata_type_concept_id INTEGER NOT NULL, name VARCHAR(250) NOT NULL,
    value_as_string VARCHAR(250), value_as_concept_id INTEGER, metadata_date DATE, metadata_datetime TIMESTAMP
);

CREATE TABLE cdm_source (
    cdm_source_name VARCHAR(255) NOT NULL, cdm_source_abbreviation VARCHAR(25), cdm_holder VARCHAR(255),
    source_description TEXT, source_documentation_reference VARCHAR(255), cdm_etl_reference VARCHAR(255),
    source_release_date DATE, cdm_release_date DATE, cdm_version VARCHAR(10), vocabulary_version VARCHAR(20)
);

CREATE TABLE concept (
    concept_id INTEGER NOT NULL, concept_name VARCHAR(255) NOT NULL, domain_id VARCHAR(20) NOT NULL,
    vocabulary_id VARCHAR(20) NOT NULL, concept_class_id VARCHAR(20) NOT NULL, standard_concept VARCHAR(1),
    concept_code VARCHAR(50) NOT NULL, valid_start_date DATE NOT NULL, valid_end_date DATE NOT NULL,
    invalid_reason VARCHAR(1)
);

CREATE TABLE vocabulary (
    vocabulary_id VARCHAR(20) NOT NULL, vocabulary_name VARCHAR(255) NOT NULL, vocabulary_reference VARCHAR(255),
    vocabulary_version VARCHAR(255), vocabulary_concept_id INTEGER NOT NULL
);

CREATE TABLE domain (
    domain_id VARCHAR(20) NOT NULL, domain_name VARCHAR(255) NOT NULL, domain_concept_id INTEGER NOT NULL
);

CREATE TABLE concept_class (
    concept_class_id VARCHAR(20) NOT NULL, concept_class_name VARCHAR(255) NOT NULL,
    concept_class_concept_id INTEGER NOT NULL
);

CREATE TABLE concept_relationship (
    concept_id_1 INTEGER NOT NULL, concept_id_2 INTEGER NOT NULL, relationship_id VARCHAR(20) NOT NULL,
    valid_start_date DATE NOT NULL, valid_end_date DATE NOT NULL, invalid_reason VARCHAR(1)
);

CREATE TABLE relationship (
    relationship_id VARCHAR(20) NOT NULL, relationship_name VARCHAR(255) NOT NULL, is_hierarchical VARCHAR(1) NOT NULL,
    defines_ancestry VARCHAR(1) NOT NULL, reverse_relationship_id VARCHAR(20) NOT NULL,
    relationship_concept_id INTEGER NOT NULL
);

CREATE TABLE concept_synonym (
    concept_id INTEGER NOT NULL, concept_synonym_name VARCHAR(1000) NOT NULL, language_concept_id INTEGER NOT NULL
);

CREATE TABLE concept_ancestor (
    ancestor_concept_id INTEGER NOT NULL, descendant_concept_id INTEGER NOT NULL, min_levels_of_separation INTEGER NOT NULL,
    max_levels_of_separation INTEGER NOT NULL
);

CREATE TABLE source_to_concept_map (
    source_code VARCHAR(50) NOT NULL, source_concept_id INTEGER NOT NULL, source_vocabulary_id VARCHAR(20) NOT NULL,
    source_code_description VARCHAR(255), target_concept_id INTEGER NOT NULL, target_vocabulary_id VARCHAR(20) NOT NULL,
    valid_start_date DATE NOT NULL, valid_end_date DATE NOT NULL, invalid_reason VARCHAR(1)
);

CREATE TABLE drug_strength (
    drug_concept_id INTEGER NOT NULL, ingredient_concept_id INTEGER NOT NULL, amount_value NUMERIC,
    amount_unit_concept_id INTEGER, numerator_value NUMERIC, numerator_unit_concept_id INTEGER, denominator_value NUMERIC,
    denominator_unit_concept_id INTEGER, box_size INTEGER, valid_start_date DATE NOT NULL, valid_end_date DATE NOT NULL,
    invalid_reason VARCHAR(1)
);

ALTER TABLE visit_occurrence RENAME admitting_source_concept_id TO admitted_from_concept_id;
ALTER TABLE visit_occurrence RENAME admitting_source_value TO admitted_from_source_value;
ALTER TABLE visit_occurrence RENAME discharge_to_concept_id TO discharged_to_concept_id;
ALTER TABLE visit_occurrence RENAME discharge_to_source_value TO discharged_to_source_value;
ALTER TABLE visit_detail RENAME admitting_source_concept_id TO admitted_from_concept_id;
ALTER TABLE visit_detail RENAME admitting_source_value TO admitted_from_source_value;
ALTER TABLE visit_detail RENAME discharge_to_source_value TO discharged_to_source_value;
ALTER TABLE visit_detail RENAME discharge_to_concept_id TO discharged_to_concept_id;
ALTER TABLE visit_detail RENAME visit_detail_parent_id TO parent_visit_detail_id;
ALTER TABLE procedure_occurrence ADD procedure_end_date DATE, ADD procedure_end_datetime TIMESTAMP;
ALTER TABLE device_exposure ADD production_id VARCHAR(255), ADD unit_concept_id INTEGER, ADD unit_source_value VARCHAR(50),
    ADD unit_source_concept_id INTEGER;
ALTER TABLE measurement ADD unit_source_concept_id INTEGER, ADD measurement_event_id INTEGER,
    ADD meas_event_field_concept_id INTEGER;
ALTER TABLE observation ADD value_source_value VARCHAR(50), ADD observation_event_id INTEGER,
    ADD obs_event_field_concept_id INTEGER;
ALTER TABLE note ADD note_event_id INTEGER, ADD note_event_field_concept_id INTEGER;
ALTER TABLE location ADD country_concept_id INTEGER, ADD country_source_value VARCHAR(80), ADD latitude NUMERIC,
    ADD longitude NUMERIC;
ALTER TABLE metadata ADD metadata_id INTEGER, ADD value_as_number NUMERIC;
ALTER TABLE cdm_source ADD cdm_version_concept_id INTEGER;

-- Trefoil's declarations. A * in a quoted name stands for any text.

-- These tables are public, and are given with --vocabulary. Their indexes find rows in the clear.
COMMENT ON TABLE concept IS 'trefoil: vocabulary';
COMMENT ON TABLE concept_ancestor IS 'trefoil: vocabulary';
COMMENT ON TABLE concept_class IS 'trefoil: vocabulary';
COMMENT ON TABLE concept_relationship IS 'trefoil: vocabulary';
COMMENT ON TABLE concept_synonym IS 'trefoil: vocabulary';
COMMENT ON TABLE domain IS 'trefoil: vocabulary';
COMMENT ON TABLE drug_strength IS 'trefoil: vocabulary';
COMMENT ON TABLE relationship IS 'trefoil: vocabulary';
COMMENT ON TABLE source_to_concept_map IS 'trefoil: vocabulary';
COMMENT ON TABLE vocabulary IS 'trefoil: vocabulary';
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

-- Free text and addresses stay at the hospital. Its files may have these columns, and they are not read.
ALTER TABLE note DROP note_text, DROP note_title;
ALTER TABLE note_nlp DROP snippet, DROP lexical_variant, DROP term_modifiers;
ALTER TABLE drug_exposure DROP sig;
ALTER TABLE device_exposure DROP unique_device_id, DROP production_id;
ALTER TABLE location DROP "address_*";
ALTER TABLE cdm_source DROP source_description;

-- Every number needs a public width. A person_id may be a linkage token, and the ids of records outgrow an INTEGER.
ALTER TABLE "*" ALTER "*_id" TYPE BIGINT, ALTER "*concept_id*" TYPE INTEGER;
ALTER TABLE fact_relationship ALTER "fact_id_*" TYPE BIGINT;
ALTER TABLE specimen ALTER specimen_source_id TYPE VARCHAR(50), ALTER quantity TYPE DECIMAL(12, 3);
ALTER TABLE "*" ALTER value_as_number TYPE DECIMAL(18, 6), ALTER "range_*" TYPE DECIMAL(18, 6);
ALTER TABLE drug_exposure ALTER quantity TYPE DECIMAL(12, 3);
ALTER TABLE dose_era ALTER dose_value TYPE DECIMAL(18, 6);
ALTER TABLE location ALTER "l*itude" TYPE DECIMAL(18, 15);
ALTER TABLE cost ALTER cost_domain_id TYPE VARCHAR(20), ALTER "total_*" TYPE DECIMAL(12, 2), ALTER "paid_*" TYPE DECIMAL(12, 2),
    ALTER amount_allowed TYPE DECIMAL(12, 2);
ALTER TABLE drug_strength ALTER "*_value" TYPE DECIMAL(36, 18);

-- Uploads check these keys among one hospital's rows, and hospitals correct rows by them.
ALTER TABLE person ADD PRIMARY KEY (person_id);
ALTER TABLE observation_period ADD PRIMARY KEY (observation_period_id);
ALTER TABLE visit_occurrence ADD PRIMARY KEY (visit_occurrence_id);
ALTER TABLE visit_detail ADD PRIMARY KEY (visit_detail_id);
ALTER TABLE condition_occurrence ADD PRIMARY KEY (condition_occurrence_id);
ALTER TABLE drug_exposure ADD PRIMARY KEY (drug_exposure_id);
ALTER TABLE procedure_occurrence ADD PRIMARY KEY (procedure_occurrence_id);
ALTER TABLE device_exposure ADD PRIMARY KEY (device_exposure_id);
ALTER TABLE measurement ADD PRIMARY KEY (measurement_id);
ALTER TABLE observation ADD PRIMARY KEY (observation_id);
ALTER TABLE death ADD PRIMARY KEY (person_id);
ALTER TABLE note ADD PRIMARY KEY (note_id);
ALTER TABLE note_nlp ADD PRIMARY KEY (note_nlp_id);
ALTER TABLE specimen ADD PRIMARY KEY (specimen_id);
ALTER TABLE location ADD PRIMARY KEY (location_id);
ALTER TABLE care_site ADD PRIMARY KEY (care_site_id);
ALTER TABLE provider ADD PRIMARY KEY (provider_id);
ALTER TABLE payer_plan_period ADD PRIMARY KEY (payer_plan_period_id);
ALTER TABLE cost ADD PRIMARY KEY (cost_id);
ALTER TABLE drug_era ADD PRIMARY KEY (drug_era_id);
ALTER TABLE dose_era ADD PRIMARY KEY (dose_era_id);
ALTER TABLE condition_era ADD PRIMARY KEY (condition_era_id);
ALTER TABLE episode ADD PRIMARY KEY (episode_id);

-- A narrower domain takes fewer secret bits. An end that has not come yet is often written 2099-12-31.
ALTER TABLE "*" ADD CHECK ("*_date" BETWEEN DATE '1900-01-01' AND DATE '2099-12-31'), ADD CHECK ("*concept_id*" >= 0);
ALTER TABLE person ADD CHECK (gender_concept_id IN (0, 8507, 8521, 8532, 8551, 8570)),
    ADD CHECK (year_of_birth BETWEEN 1850 AND 2105), ADD CHECK (month_of_birth BETWEEN 1 AND 12),
    ADD CHECK (day_of_birth BETWEEN 1 AND 31);
ALTER TABLE drug_exposure ADD CHECK (days_supply BETWEEN -32768 AND 32767);

-- These tables are kept as one timeline, by person and date.
CREATE INDEX timeline ON person (person_id);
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

-- A cohort definition reads the people, their periods, and a few columns of one or two tables of events. It runs on the
-- shortest of these sets that has them all, and otherwise cuts its own. Each set adds to the cost of a night.
COMMENT ON INDEX timeline IS 'trefoil:
    store person (gender_concept_id, year_of_birth), observation_period (observation_period_end_date), death (death_date),
        condition_occurrence (condition_concept_id, condition_source_concept_id, condition_end_date);
    store person (gender_concept_id, year_of_birth), observation_period (observation_period_end_date), death (death_date),
        condition_occurrence (condition_concept_id, condition_source_concept_id, condition_end_date),
        observation (observation_concept_id, observation_source_concept_id);
    store person (gender_concept_id, year_of_birth), observation_period (observation_period_end_date), death (death_date),
        condition_occurrence (condition_concept_id, condition_source_concept_id, condition_end_date),
        observation (observation_concept_id, observation_source_concept_id),
        visit_occurrence (visit_concept_id, visit_end_date);
    store person (gender_concept_id, year_of_birth), observation_period (observation_period_end_date), death (death_date),
        condition_occurrence (condition_concept_id, condition_source_concept_id, condition_end_date),
        observation (observation_concept_id, observation_source_concept_id),
        visit_occurrence (visit_concept_id, visit_end_date),
        procedure_occurrence (procedure_concept_id, procedure_source_concept_id);
    store person (gender_concept_id, year_of_birth), observation_period (observation_period_end_date), death (death_date),
        procedure_occurrence (procedure_concept_id, procedure_source_concept_id);
    store person (gender_concept_id, year_of_birth), observation_period (observation_period_end_date), death (death_date),
        drug_exposure (drug_concept_id, drug_source_concept_id, drug_exposure_end_date, days_supply);
    store person (gender_concept_id, year_of_birth), observation_period (observation_period_end_date), death (death_date),
        condition_occurrence (condition_concept_id, condition_source_concept_id, condition_end_date),
        drug_exposure (drug_concept_id, drug_source_concept_id, drug_exposure_end_date, days_supply);
    store person (gender_concept_id, year_of_birth), observation_period (observation_period_end_date), death (death_date),
        condition_occurrence (condition_concept_id, condition_source_concept_id, condition_end_date),
        measurement (measurement_concept_id, value_as_number, value_as_concept_id, unit_concept_id)';

-- What the disclosure policy takes each column for (docs/schema.md). Of the patterns, the last that fits a column holds.
-- Texts that are not declared, such as the source values, are treated as identifiers if they are wide enough.
COMMENT ON COLUMN "*"."*_id" IS 'trefoil: identifier';
COMMENT ON COLUMN "*"."*concept_id*" IS 'trefoil: ordinary';
COMMENT ON COLUMN "*".quantity IS 'trefoil: ordinary';
COMMENT ON COLUMN "*_era"."*_count" IS 'trefoil: ordinary';
COMMENT ON COLUMN drug_era.gap_days IS 'trefoil: ordinary';
COMMENT ON COLUMN drug_exposure.refills IS 'trefoil: ordinary';
COMMENT ON COLUMN cost.cost_domain_id IS 'trefoil: ordinary';
COMMENT ON COLUMN person.person_id IS 'trefoil: patient';
COMMENT ON COLUMN person.person_source_value IS 'trefoil: identifier';
COMMENT ON COLUMN person.birth_datetime IS 'trefoil: sensitive';
COMMENT ON COLUMN person.day_of_birth IS 'trefoil: sensitive';
COMMENT ON COLUMN location."l*itude" IS 'trefoil: sensitive';
