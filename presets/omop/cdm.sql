-- The tables and columns of the OMOP Common Data Model 5.4, as its specification lists them. OHDSI's own DDL for PostgreSQL
-- may be given in place of this file. Either is followed by declarations.sql. See docs/omop.md.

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
    visit_start_date DATE NOT NULL, visit_start_datetime TIMESTAMP, visit_end_date DATE NOT NULL, visit_end_datetime TIMESTAMP,
    visit_type_concept_id INTEGER NOT NULL, provider_id INTEGER, care_site_id INTEGER, visit_source_value VARCHAR(50),
    visit_source_concept_id INTEGER, admitted_from_concept_id INTEGER, admitted_from_source_value VARCHAR(50),
    discharged_to_concept_id INTEGER, discharged_to_source_value VARCHAR(50), preceding_visit_occurrence_id INTEGER
);

CREATE TABLE visit_detail (
    visit_detail_id INTEGER NOT NULL, person_id INTEGER NOT NULL, visit_detail_concept_id INTEGER NOT NULL,
    visit_detail_start_date DATE NOT NULL, visit_detail_start_datetime TIMESTAMP, visit_detail_end_date DATE NOT NULL,
    visit_detail_end_datetime TIMESTAMP, visit_detail_type_concept_id INTEGER NOT NULL, provider_id INTEGER, care_site_id INTEGER,
    visit_detail_source_value VARCHAR(50), visit_detail_source_concept_id INTEGER, admitted_from_concept_id INTEGER,
    admitted_from_source_value VARCHAR(50), discharged_to_source_value VARCHAR(50), discharged_to_concept_id INTEGER,
    preceding_visit_detail_id INTEGER, parent_visit_detail_id INTEGER, visit_occurrence_id INTEGER NOT NULL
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
    drug_exposure_end_datetime TIMESTAMP, verbatim_end_date DATE, drug_type_concept_id INTEGER NOT NULL, stop_reason VARCHAR(20),
    refills INTEGER, quantity NUMERIC, days_supply INTEGER, sig TEXT, route_concept_id INTEGER, lot_number VARCHAR(50),
    provider_id INTEGER, visit_occurrence_id INTEGER, visit_detail_id INTEGER, drug_source_value VARCHAR(50),
    drug_source_concept_id INTEGER, route_source_value VARCHAR(50), dose_unit_source_value VARCHAR(50)
);

CREATE TABLE procedure_occurrence (
    procedure_occurrence_id INTEGER NOT NULL, person_id INTEGER NOT NULL, procedure_concept_id INTEGER NOT NULL,
    procedure_date DATE NOT NULL, procedure_datetime TIMESTAMP, procedure_end_date DATE, procedure_end_datetime TIMESTAMP,
    procedure_type_concept_id INTEGER NOT NULL, modifier_concept_id INTEGER, quantity INTEGER, provider_id INTEGER,
    visit_occurrence_id INTEGER, visit_detail_id INTEGER, procedure_source_value VARCHAR(50), procedure_source_concept_id INTEGER,
    modifier_source_value VARCHAR(50)
);

CREATE TABLE device_exposure (
    device_exposure_id INTEGER NOT NULL, person_id INTEGER NOT NULL, device_concept_id INTEGER NOT NULL,
    device_exposure_start_date DATE NOT NULL, device_exposure_start_datetime TIMESTAMP, device_exposure_end_date DATE,
    device_exposure_end_datetime TIMESTAMP, device_type_concept_id INTEGER NOT NULL, unique_device_id VARCHAR(255),
    production_id VARCHAR(255), quantity INTEGER, provider_id INTEGER, visit_occurrence_id INTEGER, visit_detail_id INTEGER,
    device_source_value VARCHAR(50), device_source_concept_id INTEGER, unit_concept_id INTEGER, unit_source_value VARCHAR(50),
    unit_source_concept_id INTEGER
);

CREATE TABLE measurement (
    measurement_id INTEGER NOT NULL, person_id INTEGER NOT NULL, measurement_concept_id INTEGER NOT NULL,
    measurement_date DATE NOT NULL, measurement_datetime TIMESTAMP, measurement_time VARCHAR(10),
    measurement_type_concept_id INTEGER NOT NULL, operator_concept_id INTEGER, value_as_number NUMERIC,
    value_as_concept_id INTEGER, unit_concept_id INTEGER, range_low NUMERIC, range_high NUMERIC, provider_id INTEGER,
    visit_occurrence_id INTEGER, visit_detail_id INTEGER, measurement_source_value VARCHAR(50),
    measurement_source_concept_id INTEGER, unit_source_value VARCHAR(50), unit_source_concept_id INTEGER,
    value_source_value VARCHAR(50), measurement_event_id INTEGER, meas_event_field_concept_id INTEGER
);

CREATE TABLE observation (
    observation_id INTEGER NOT NULL, person_id INTEGER NOT NULL, observation_concept_id INTEGER NOT NULL,
    observation_date DATE NOT NULL, observation_datetime TIMESTAMP, observation_type_concept_id INTEGER NOT NULL,
    value_as_number NUMERIC, value_as_string VARCHAR(60), value_as_concept_id INTEGER, qualifier_concept_id INTEGER,
    unit_concept_id INTEGER, provider_id INTEGER, visit_occurrence_id INTEGER, visit_detail_id INTEGER,
    observation_source_value VARCHAR(50), observation_source_concept_id INTEGER, unit_source_value VARCHAR(50),
    qualifier_source_value VARCHAR(50), value_source_value VARCHAR(50), observation_event_id INTEGER,
    obs_event_field_concept_id INTEGER
);

CREATE TABLE death (
    person_id INTEGER NOT NULL, death_date DATE NOT NULL, death_datetime TIMESTAMP, death_type_concept_id INTEGER,
    cause_concept_id INTEGER, cause_source_value VARCHAR(50), cause_source_concept_id INTEGER
);

CREATE TABLE note (
    note_id INTEGER NOT NULL, person_id INTEGER NOT NULL, note_date DATE NOT NULL, note_datetime TIMESTAMP,
    note_type_concept_id INTEGER NOT NULL, note_class_concept_id INTEGER NOT NULL, note_title VARCHAR(250),
    note_text TEXT NOT NULL, encoding_concept_id INTEGER NOT NULL, language_concept_id INTEGER NOT NULL, provider_id INTEGER,
    visit_occurrence_id INTEGER, visit_detail_id INTEGER, note_source_value VARCHAR(50), note_event_id INTEGER,
    note_event_field_concept_id INTEGER
);

CREATE TABLE note_nlp (
    note_nlp_id INTEGER NOT NULL, note_id INTEGER NOT NULL, section_concept_id INTEGER, snippet VARCHAR(250),
    "offset" VARCHAR(50), lexical_variant VARCHAR(250) NOT NULL, note_nlp_concept_id INTEGER, note_nlp_source_concept_id INTEGER,
    nlp_system VARCHAR(250), nlp_date DATE NOT NULL, nlp_datetime TIMESTAMP, term_exists VARCHAR(1), term_temporal VARCHAR(50),
    term_modifiers VARCHAR(2000)
);

CREATE TABLE specimen (
    specimen_id INTEGER NOT NULL, person_id INTEGER NOT NULL, specimen_concept_id INTEGER NOT NULL,
    specimen_type_concept_id INTEGER NOT NULL, specimen_date DATE NOT NULL, specimen_datetime TIMESTAMP, quantity NUMERIC,
    unit_concept_id INTEGER, anatomic_site_concept_id INTEGER, disease_status_concept_id INTEGER, specimen_source_id VARCHAR(50),
    specimen_source_value VARCHAR(50), unit_source_value VARCHAR(50), anatomic_site_source_value VARCHAR(50),
    disease_status_source_value VARCHAR(50)
);

CREATE TABLE fact_relationship (
    domain_concept_id_1 INTEGER NOT NULL, fact_id_1 INTEGER NOT NULL, domain_concept_id_2 INTEGER NOT NULL,
    fact_id_2 INTEGER NOT NULL, relationship_concept_id INTEGER NOT NULL
);

CREATE TABLE location (
    location_id INTEGER NOT NULL, address_1 VARCHAR(50), address_2 VARCHAR(50), city VARCHAR(50), state VARCHAR(2),
    zip VARCHAR(9), county VARCHAR(20), location_source_value VARCHAR(50), country_concept_id INTEGER,
    country_source_value VARCHAR(80), latitude NUMERIC, longitude NUMERIC
);

CREATE TABLE care_site (
    care_site_id INTEGER NOT NULL, care_site_name VARCHAR(255), place_of_service_concept_id INTEGER, location_id INTEGER,
    care_site_source_value VARCHAR(50), place_of_service_source_value VARCHAR(50)
);

CREATE TABLE provider (
    provider_id INTEGER NOT NULL, provider_name VARCHAR(255), npi VARCHAR(20), dea VARCHAR(20), specialty_concept_id INTEGER,
    care_site_id INTEGER, year_of_birth INTEGER, gender_concept_id INTEGER, provider_source_value VARCHAR(50),
    specialty_source_value VARCHAR(50), specialty_source_concept_id INTEGER, gender_source_value VARCHAR(50),
    gender_source_concept_id INTEGER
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
    paid_patient_coinsurance NUMERIC, paid_patient_deductible NUMERIC, paid_by_primary NUMERIC, paid_ingredient_cost NUMERIC,
    paid_dispensing_fee NUMERIC, payer_plan_period_id INTEGER, amount_allowed NUMERIC, revenue_code_concept_id INTEGER,
    revenue_code_source_value VARCHAR(50), drg_concept_id INTEGER, drg_source_value VARCHAR(3)
);

CREATE TABLE drug_era (
    drug_era_id INTEGER NOT NULL, person_id INTEGER NOT NULL, drug_concept_id INTEGER NOT NULL, drug_era_start_date DATE NOT NULL,
    drug_era_end_date DATE NOT NULL, drug_exposure_count INTEGER, gap_days INTEGER
);

CREATE TABLE dose_era (
    dose_era_id INTEGER NOT NULL, person_id INTEGER NOT NULL, drug_concept_id INTEGER NOT NULL, unit_concept_id INTEGER NOT NULL,
    dose_value NUMERIC NOT NULL, dose_era_start_date DATE NOT NULL, dose_era_end_date DATE NOT NULL
);

CREATE TABLE condition_era (
    condition_era_id INTEGER NOT NULL, person_id INTEGER NOT NULL, condition_concept_id INTEGER NOT NULL,
    condition_era_start_date DATE NOT NULL, condition_era_end_date DATE NOT NULL, condition_occurrence_count INTEGER
);

CREATE TABLE episode (
    episode_id INTEGER NOT NULL, person_id INTEGER NOT NULL, episode_concept_id INTEGER NOT NULL,
    episode_start_date DATE NOT NULL, episode_start_datetime TIMESTAMP, episode_end_date DATE, episode_end_datetime TIMESTAMP,
    episode_parent_id INTEGER, episode_number INTEGER, episode_object_concept_id INTEGER NOT NULL,
    episode_type_concept_id INTEGER NOT NULL, episode_source_value VARCHAR(50), episode_source_concept_id INTEGER
);

CREATE TABLE episode_event (
    episode_id INTEGER NOT NULL, event_id INTEGER NOT NULL, episode_event_field_concept_id INTEGER NOT NULL
);

CREATE TABLE metadata (
    metadata_id INTEGER NOT NULL, metadata_concept_id INTEGER NOT NULL, metadata_type_concept_id INTEGER NOT NULL,
    name VARCHAR(250) NOT NULL, value_as_string VARCHAR(250), value_as_concept_id INTEGER, value_as_number NUMERIC,
    metadata_date DATE, metadata_datetime TIMESTAMP
);

CREATE TABLE cdm_source (
    cdm_source_name VARCHAR(255) NOT NULL, cdm_source_abbreviation VARCHAR(25) NOT NULL, cdm_holder VARCHAR(255) NOT NULL,
    source_description TEXT, source_documentation_reference VARCHAR(255), cdm_etl_reference VARCHAR(255),
    source_release_date DATE NOT NULL, cdm_release_date DATE NOT NULL, cdm_version VARCHAR(10),
    cdm_version_concept_id INTEGER NOT NULL, vocabulary_version VARCHAR(20) NOT NULL
);

CREATE TABLE concept (
    concept_id INTEGER NOT NULL, concept_name VARCHAR(255) NOT NULL, domain_id VARCHAR(20) NOT NULL,
    vocabulary_id VARCHAR(20) NOT NULL, concept_class_id VARCHAR(20) NOT NULL, standard_concept VARCHAR(1),
    concept_code VARCHAR(50) NOT NULL, valid_start_date DATE NOT NULL, valid_end_date DATE NOT NULL, invalid_reason VARCHAR(1)
);

CREATE TABLE vocabulary (
    vocabulary_id VARCHAR(20) NOT NULL, vocabulary_name VARCHAR(255) NOT NULL, vocabulary_reference VARCHAR(255),
    vocabulary_version VARCHAR(255), vocabulary_concept_id INTEGER NOT NULL
);

CREATE TABLE domain (
    domain_id VARCHAR(20) NOT NULL, domain_name VARCHAR(255) NOT NULL, domain_concept_id INTEGER NOT NULL
);

CREATE TABLE concept_class (
    concept_class_id VARCHAR(20) NOT NULL, concept_class_name VARCHAR(255) NOT NULL, concept_class_concept_id INTEGER NOT NULL
);

CREATE TABLE concept_relationship (
    concept_id_1 INTEGER NOT NULL, concept_id_2 INTEGER NOT NULL, relationship_id VARCHAR(20) NOT NULL,
    valid_start_date DATE NOT NULL, valid_end_date DATE NOT NULL, invalid_reason VARCHAR(1)
);

CREATE TABLE relationship (
    relationship_id VARCHAR(20) NOT NULL, relationship_name VARCHAR(255) NOT NULL, is_hierarchical VARCHAR(1) NOT NULL,
    defines_ancestry VARCHAR(1) NOT NULL, reverse_relationship_id VARCHAR(20) NOT NULL, relationship_concept_id INTEGER NOT NULL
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

CREATE TABLE cohort (
    cohort_definition_id INTEGER NOT NULL, subject_id INTEGER NOT NULL, cohort_start_date DATE NOT NULL,
    cohort_end_date DATE NOT NULL
);

CREATE TABLE cohort_definition (
    cohort_definition_id INTEGER NOT NULL, cohort_definition_name VARCHAR(255) NOT NULL, cohort_definition_description TEXT,
    definition_type_concept_id INTEGER NOT NULL, cohort_definition_syntax TEXT, subject_concept_id INTEGER NOT NULL,
    cohort_initiation_date DATE
);
