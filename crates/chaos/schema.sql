-- The fault suite's tables. Three share a timeline and the fourth is stored apart, so a batch that is
-- half there shows. Every row has a random amount, whose sum tells one set of batches from another.

CREATE TABLE patients (
    patient_id  BIGINT   NOT NULL,
    hospital_id SMALLINT NOT NULL CHECK (hospital_id BETWEEN 1 AND 127),
    day         DATE     NOT NULL CHECK (day BETWEEN DATE '2020-01-01' AND DATE '2020-12-31'),
    code        SMALLINT NOT NULL CHECK (code BETWEEN 0 AND 7),
    amount      INTEGER  NOT NULL CHECK (amount BETWEEN 0 AND 65535)
);

CREATE TABLE visits (
    patient_id  BIGINT   NOT NULL,
    hospital_id SMALLINT NOT NULL CHECK (hospital_id BETWEEN 1 AND 127),
    day         DATE     NOT NULL CHECK (day BETWEEN DATE '2020-01-01' AND DATE '2020-12-31'),
    code        SMALLINT NOT NULL CHECK (code BETWEEN 0 AND 7),
    amount      INTEGER  NOT NULL CHECK (amount BETWEEN 0 AND 65535)
);

CREATE TABLE drugs (
    patient_id  BIGINT   NOT NULL,
    hospital_id SMALLINT NOT NULL CHECK (hospital_id BETWEEN 1 AND 127),
    day         DATE     NOT NULL CHECK (day BETWEEN DATE '2020-01-01' AND DATE '2020-12-31'),
    code        SMALLINT NOT NULL CHECK (code BETWEEN 0 AND 7),
    amount      INTEGER  NOT NULL CHECK (amount BETWEEN 0 AND 65535)
);

CREATE TABLE claims (
    patient_id  BIGINT   NOT NULL,
    hospital_id SMALLINT NOT NULL CHECK (hospital_id BETWEEN 1 AND 127),
    day         DATE     NOT NULL CHECK (day BETWEEN DATE '2020-01-01' AND DATE '2020-12-31'),
    code        SMALLINT NOT NULL CHECK (code BETWEEN 0 AND 7),
    amount      INTEGER  NOT NULL CHECK (amount BETWEEN 0 AND 65535)
);

CREATE INDEX patients_by_patient ON patients (patient_id);
CREATE INDEX visits_by_patient   ON visits   (patient_id, day);
CREATE INDEX drugs_by_patient    ON drugs    (patient_id, day);

COMMENT ON TABLE patients IS 'trefoil: key (patient_id)';
COMMENT ON TABLE visits   IS 'trefoil: key (day, code)';
COMMENT ON TABLE drugs    IS 'trefoil: key (patient_id, day)';
COMMENT ON TABLE claims   IS 'trefoil: key (day)';
