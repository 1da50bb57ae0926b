-- The Tidewater Clinical Research Network's schema. It is public: every hospital, party and
-- researcher has it. It is standard SQL, and loads unchanged into DuckDB and PostgreSQL.
--
-- A CHECK states a column's public domain, which fixes how many secret bits the column takes.
-- A table's first index states the order in which its shares are kept. Tables whose first indexes
-- begin with a column of the same name are kept together. Each further index stores another order.
--
-- patient_id is a network-wide linkage token: one person has the same token at every hospital.
-- Each hospital that has seen a person sends its own row in patients, so patient_id is not
-- unique there, and two hospitals can disagree about a person.

CREATE TABLE patients (
    patient_id   BIGINT     NOT NULL,
    hospital_id  SMALLINT   NOT NULL CHECK (hospital_id BETWEEN 1 AND 127),
    birth_year   SMALLINT   NOT NULL CHECK (birth_year BETWEEN 1900 AND 2155),
    sex          VARCHAR(1) NOT NULL CHECK (sex IN ('F', 'M', 'U')),
    race         VARCHAR(8)          CHECK (race IN ('asian', 'black', 'native', 'pacific', 'white', 'multiple', 'other')),
    zip3         SMALLINT            CHECK (zip3 BETWEEN 0 AND 999),
    death_date   DATE                CHECK (death_date BETWEEN DATE '1990-01-01' AND DATE '2069-12-31')
);

CREATE TABLE encounters (
    patient_id     BIGINT        NOT NULL,
    hospital_id    SMALLINT      NOT NULL CHECK (hospital_id BETWEEN 1 AND 127),
    encounter_id   BIGINT        NOT NULL CHECK (encounter_id BETWEEN 0 AND 1099511627775),
    admit_date     DATE          NOT NULL CHECK (admit_date BETWEEN DATE '1990-01-01' AND DATE '2069-12-31'),
    length_of_stay SMALLINT               CHECK (length_of_stay BETWEEN 0 AND 1023),
    enc_type       VARCHAR(2)    NOT NULL CHECK (enc_type IN ('AV', 'ED', 'IP', 'OS', 'TH')),
    dx_group       SMALLINT      NOT NULL CHECK (dx_group BETWEEN 1 AND 530),
    dx_code        VARCHAR(7)    NOT NULL,
    provider_id    INTEGER                CHECK (provider_id BETWEEN 0 AND 1048575),
    charge         DECIMAL(9, 2)          CHECK (charge >= 0)
);

CREATE TABLE medications (
    patient_id   BIGINT   NOT NULL,
    hospital_id  SMALLINT NOT NULL CHECK (hospital_id BETWEEN 1 AND 127),
    encounter_id BIGINT            CHECK (encounter_id BETWEEN 0 AND 1099511627775),
    start_date   DATE     NOT NULL CHECK (start_date BETWEEN DATE '1990-01-01' AND DATE '2069-12-31'),
    drug_id      SMALLINT NOT NULL CHECK (drug_id BETWEEN 1 AND 4095),
    days_supply  SMALLINT          CHECK (days_supply BETWEEN 1 AND 365)
);

CREATE INDEX patients_by_patient    ON patients    (patient_id);
CREATE INDEX encounters_by_patient  ON encounters  (patient_id, admit_date);
CREATE INDEX medications_by_patient ON medications (patient_id, start_date);

-- Stored orders: joins and groups by these columns scan, and do not sort. Each adds a sort to every merge.
CREATE INDEX encounters_by_id       ON encounters  (encounter_id);
CREATE INDEX medications_by_visit   ON medications (encounter_id);
CREATE INDEX encounters_by_code     ON encounters  (dx_code);
CREATE INDEX encounters_by_provider ON encounters  (provider_id);
CREATE INDEX encounters_by_hospital ON encounters  (hospital_id);
CREATE INDEX encounters_by_group    ON encounters  (dx_group);
CREATE INDEX encounters_by_site_id  ON encounters  (hospital_id, encounter_id);

-- A hospital names the rows that it corrects by these columns. Several rows may have one key.
COMMENT ON TABLE patients    IS 'trefoil: key (patient_id)';
COMMENT ON TABLE encounters  IS 'trefoil: key (encounter_id)';
COMMENT ON TABLE medications IS 'trefoil: key (patient_id, start_date, drug_id)';

-- Caps: no setting has more than its share of a batch's padded rows. A hospital that has more pads its batch until that holds.
-- So a query about some settings pays only for their share. These fit both generators without further padding.
COMMENT ON TABLE encounters IS 'trefoil: cap enc_type (ED 24%, IP 17%, OS 11%, TH 14%)';

-- Each merge also keeps these rows as a shorter timeline, on which a query about stays alone runs as it is.
COMMENT ON INDEX encounters_by_patient IS 'trefoil: store patients, encounters WHERE enc_type = ''IP''';

-- The rest is all that this file has beyond schema.sql.
--
-- Partitions make more public: each batch's rough counts by setting and year. docs/security.md says how rough.
-- In return a query pays only for the settings and years that it reads.
COMMENT ON COLUMN encounters.enc_type    IS 'trefoil: partition';
COMMENT ON COLUMN encounters.admit_date  IS 'trefoil: partition';
COMMENT ON COLUMN medications.start_date IS 'trefoil: partition';
