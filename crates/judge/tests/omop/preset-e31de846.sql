-- Six clinical tables of the OMOP Common Data Model 5.4, with all their columns. See docs/hospitals.md.
--
-- Ids are BIGINT, so that person_id can hold a linkage token. The CHECKs are this preset's own: they fix how many secret
-- bits a column takes. Every byte of a VARCHAR costs 8 bits in every row, so a network does well to strike out the
-- *_source_value columns, sig and the *_datetime columns if its researchers do not need them.

CREATE TABLE person (
    person_id                      BIGINT NOT NULL,
    gender_concept_id              INTEGER NOT NULL CHECK (gender_concept_id IN (0, 8507, 8521, 8532, 8551, 8570)),
    year_of_birth                  INTEGER NOT NULL CHECK (year_of_birth BETWEEN 1850 AND 2105),
    month_of_birth                 INTEGER CHECK (month_of_birth BETWEEN 1 AND 12),
    day_of_birth                   INTEGER CHECK (day_of_birth BETWEEN 1 AND 31),
    birth_datetime                 TIMESTAMP,
    race_concept_id                INTEGER NOT NULL CHECK (race_concept_id >= 0),
    ethnicity_concept_id           INTEGER NOT NULL CHECK (ethnicity_concept_id >= 0),
    location_id                    BIGINT,
    provider_id                    BIGINT,
    care_site_id                   BIGINT,
    person_source_value            VARCHAR(50),
    gender_source_value            VARCHAR(50),
    gender_source_concept_id       INTEGER CHECK (gender_source_concept_id >= 0),
    race_source_value              VARCHAR(50),
    race_source_concept_id         INTEGER CHECK (race_source_concept_id >= 0),
    ethnicity_source_value         VARCHAR(50),
    ethnicity_source_concept_id    INTEGER CHECK (ethnicity_source_concept_id >= 0)
);

CREATE TABLE observation_period (
    observation_period_id          BIGINT NOT NULL,
    person_id                      BIGINT NOT NULL,
    observation_period_start_date  DATE NOT NULL CHECK (observation_period_start_date BETWEEN DATE '1900-01-01' AND DATE '2079-06-06'),
    observation_period_end_date    DATE NOT NULL CHECK (observation_period_end_date BETWEEN DATE '1900-01-01' AND DATE '2079-06-06'),
    period_type_concept_id         INTEGER NOT NULL CHECK (period_type_concept_id >= 0)
);

CREATE TABLE visit_occurrence (
    visit_occurrence_id            BIGINT NOT NULL,
    person_id                      BIGINT NOT NULL,
    visit_concept_id               INTEGER NOT NULL CHECK (visit_concept_id >= 0),
    visit_start_date               DATE NOT NULL CHECK (visit_start_date BETWEEN DATE '1900-01-01' AND DATE '2079-06-06'),
    visit_start_datetime           TIMESTAMP,
    visit_end_date                 DATE NOT NULL CHECK (visit_end_date BETWEEN DATE '1900-01-01' AND DATE '2079-06-06'),
    visit_end_datetime             TIMESTAMP,
    visit_type_concept_id          INTEGER NOT NULL CHECK (visit_type_concept_id >= 0),
    provider_id                    BIGINT,
    care_site_id                   BIGINT,
    visit_source_value             VARCHAR(50),
    visit_source_concept_id        INTEGER CHECK (visit_source_concept_id >= 0),
    admitted_from_concept_id       INTEGER CHECK (admitted_from_concept_id >= 0),
    admitted_from_source_value     VARCHAR(50),
    discharged_to_concept_id       INTEGER CHECK (discharged_to_concept_id >= 0),
    discharged_to_source_value     VARCHAR(50),
    preceding_visit_occurrence_id  BIGINT
);

CREATE TABLE condition_occurrence (
    condition_occurrence_id        BIGINT NOT NULL,
    person_id                      BIGINT NOT NULL,
    condition_concept_id           INTEGER NOT NULL CHECK (condition_concept_id >= 0),
    condition_start_date           DATE NOT NULL CHECK (condition_start_date BETWEEN DATE '1900-01-01' AND DATE '2079-06-06'),
    condition_start_datetime       TIMESTAMP,
    condition_end_date             DATE CHECK (condition_end_date BETWEEN DATE '1900-01-01' AND DATE '2079-06-06'),
    condition_end_datetime         TIMESTAMP,
    condition_type_concept_id      INTEGER NOT NULL CHECK (condition_type_concept_id >= 0),
    condition_status_concept_id    INTEGER CHECK (condition_status_concept_id >= 0),
    stop_reason                    VARCHAR(20),
    provider_id                    BIGINT,
    visit_occurrence_id            BIGINT,
    visit_detail_id                BIGINT,
    condition_source_value         VARCHAR(50),
    condition_source_concept_id    INTEGER CHECK (condition_source_concept_id >= 0),
    condition_status_source_value  VARCHAR(50)
);

CREATE TABLE drug_exposure (
    drug_exposure_id               BIGINT NOT NULL,
    person_id                      BIGINT NOT NULL,
    drug_concept_id                INTEGER NOT NULL CHECK (drug_concept_id >= 0),
    drug_exposure_start_date       DATE NOT NULL CHECK (drug_exposure_start_date BETWEEN DATE '1900-01-01' AND DATE '2079-06-06'),
    drug_exposure_start_datetime   TIMESTAMP,
    drug_exposure_end_date         DATE NOT NULL CHECK (drug_exposure_end_date BETWEEN DATE '1900-01-01' AND DATE '2079-06-06'),
    drug_exposure_end_datetime     TIMESTAMP,
    verbatim_end_date              DATE CHECK (verbatim_end_date BETWEEN DATE '1900-01-01' AND DATE '2079-06-06'),
    drug_type_concept_id           INTEGER NOT NULL CHECK (drug_type_concept_id >= 0),
    stop_reason                    VARCHAR(20),
    refills                        INTEGER,
    quantity                       DECIMAL(12, 3),
    days_supply                    INTEGER CHECK (days_supply BETWEEN 0 AND 32767),
    sig                            VARCHAR(100),
    route_concept_id               INTEGER CHECK (route_concept_id >= 0),
    lot_number                     VARCHAR(50),
    provider_id                    BIGINT,
    visit_occurrence_id            BIGINT,
    visit_detail_id                BIGINT,
    drug_source_value              VARCHAR(50),
    drug_source_concept_id         INTEGER CHECK (drug_source_concept_id >= 0),
    route_source_value             VARCHAR(50),
    dose_unit_source_value         VARCHAR(50)
);

CREATE TABLE death (
    person_id                      BIGINT NOT NULL,
    death_date                     DATE NOT NULL CHECK (death_date BETWEEN DATE '1900-01-01' AND DATE '2079-06-06'),
    death_datetime                 TIMESTAMP,
    death_type_concept_id          INTEGER CHECK (death_type_concept_id >= 0),
    cause_concept_id               INTEGER CHECK (cause_concept_id >= 0),
    cause_source_value             VARCHAR(50),
    cause_source_concept_id        INTEGER CHECK (cause_source_concept_id >= 0)
);

CREATE INDEX person_by_person ON person (person_id);
CREATE INDEX observation_period_by_person ON observation_period (person_id, observation_period_start_date);
CREATE INDEX visit_occurrence_by_person ON visit_occurrence (person_id, visit_start_date);
CREATE INDEX condition_occurrence_by_person ON condition_occurrence (person_id, condition_start_date);
CREATE INDEX drug_exposure_by_person ON drug_exposure (person_id, drug_exposure_start_date);
CREATE INDEX death_by_person ON death (person_id, death_date);

-- What the disclosure policy takes each column for (docs/policy.md). A restriction holds for the same name in every table.
-- The columns that are not declared, such as the *_source_value texts, are treated as identifiers if they are wide enough.
COMMENT ON COLUMN person.person_id IS 'trefoil: patient';
COMMENT ON COLUMN person.person_source_value IS 'trefoil: identifier';
COMMENT ON COLUMN person.location_id IS 'trefoil: identifier';
COMMENT ON COLUMN person.birth_datetime IS 'trefoil: sensitive';
COMMENT ON COLUMN observation_period.observation_period_id IS 'trefoil: identifier';
COMMENT ON COLUMN visit_occurrence.visit_occurrence_id IS 'trefoil: identifier';
COMMENT ON COLUMN condition_occurrence.condition_occurrence_id IS 'trefoil: identifier';
COMMENT ON COLUMN drug_exposure.drug_exposure_id IS 'trefoil: identifier';
COMMENT ON COLUMN person.day_of_birth IS 'trefoil: sensitive';
COMMENT ON COLUMN person.race_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN person.ethnicity_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN person.gender_source_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN person.race_source_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN person.ethnicity_source_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN observation_period.period_type_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN visit_occurrence.visit_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN visit_occurrence.visit_type_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN visit_occurrence.visit_source_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN visit_occurrence.admitted_from_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN visit_occurrence.discharged_to_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN condition_occurrence.condition_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN condition_occurrence.condition_type_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN condition_occurrence.condition_status_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN condition_occurrence.condition_source_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN drug_exposure.drug_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN drug_exposure.drug_type_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN drug_exposure.refills IS 'trefoil: ordinary';
COMMENT ON COLUMN drug_exposure.route_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN drug_exposure.drug_source_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN death.death_type_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN death.cause_concept_id IS 'trefoil: ordinary';
COMMENT ON COLUMN death.cause_source_concept_id IS 'trefoil: ordinary';
