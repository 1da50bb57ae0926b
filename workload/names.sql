-- Names for the codes of Tidewater's synthetic hospitals. It follows schema.sql, and `trefoil demo` uses both.
-- The drugs and diagnoses are real, but their numbers are arbitrary, and the records say nothing about medicine.
--
-- A public table names the codes of each column that is called as its first column is. Its second column is the name,
-- and any further texts are groups of codes, the narrowest first. A table of any size can be in the vocabulary instead.

CREATE TABLE drugs (drug_id SMALLINT NOT NULL, name VARCHAR(40) NOT NULL, class VARCHAR(40), therapeutic_area VARCHAR(40));
INSERT INTO drugs VALUES
    (1, 'atorvastatin', 'Statins', 'Cardiovascular drugs'),
    (2, 'amoxicillin', 'Penicillins', 'Anti-infectives'),
    (3, 'levothyroxine', 'Thyroid hormones', 'Hormones'),
    (4, 'omeprazole', 'Proton pump inhibitors', 'Gastrointestinal drugs'),
    (5, 'amlodipine', 'Calcium channel blockers', 'Cardiovascular drugs'),
    (6, 'sertraline', 'Selective serotonin reuptake inhibitors', 'Nervous system drugs'),
    (7, 'lisinopril', 'ACE inhibitors', 'Cardiovascular drugs'),
    (8, 'albuterol', 'Beta-2 agonists', 'Respiratory drugs'),
    (9, 'metoprolol', 'Beta blockers', 'Cardiovascular drugs'),
    (10, 'losartan', 'Angiotensin receptor blockers', 'Cardiovascular drugs'),
    (11, 'gabapentin', 'Antiepileptics', 'Nervous system drugs'),
    (12, 'hydrochlorothiazide', 'Thiazide diuretics', 'Cardiovascular drugs'),
    (13, 'prednisone', 'Corticosteroids', 'Hormones'),
    (14, 'simvastatin', 'Statins', 'Cardiovascular drugs'),
    (15, 'azithromycin', 'Macrolides', 'Anti-infectives'),
    (16, 'pantoprazole', 'Proton pump inhibitors', 'Gastrointestinal drugs'),
    (17, 'escitalopram', 'Selective serotonin reuptake inhibitors', 'Nervous system drugs'),
    (18, 'warfarin', 'Anticoagulants', 'Antithrombotics'),
    (19, 'apixaban', 'Anticoagulants', 'Antithrombotics'),
    (20, 'clopidogrel', 'Antiplatelets', 'Antithrombotics'),
    (21, 'metformin', 'Biguanides', 'Drugs for diabetes'),
    (22, 'glipizide', 'Sulfonylureas', 'Drugs for diabetes'),
    (23, 'glimepiride', 'Sulfonylureas', 'Drugs for diabetes'),
    (24, 'glyburide', 'Sulfonylureas', 'Drugs for diabetes'),
    (25, 'sitagliptin', 'DPP-4 inhibitors', 'Drugs for diabetes'),
    (26, 'linagliptin', 'DPP-4 inhibitors', 'Drugs for diabetes'),
    (27, 'empagliflozin', 'SGLT2 inhibitors', 'Drugs for diabetes'),
    (28, 'furosemide', 'Loop diuretics', 'Cardiovascular drugs'),
    (29, 'dapagliflozin', 'SGLT2 inhibitors', 'Drugs for diabetes'),
    (30, 'semaglutide', 'GLP-1 receptor agonists', 'Drugs for diabetes'),
    (31, 'liraglutide', 'GLP-1 receptor agonists', 'Drugs for diabetes'),
    (32, 'insulin glargine', 'Insulins', 'Drugs for diabetes'),
    (33, 'insulin lispro', 'Insulins', 'Drugs for diabetes'),
    (34, 'rosuvastatin', 'Statins', 'Cardiovascular drugs'),
    (35, 'ramipril', 'ACE inhibitors', 'Cardiovascular drugs'),
    (36, 'valsartan', 'Angiotensin receptor blockers', 'Cardiovascular drugs'),
    (37, 'carvedilol', 'Beta blockers', 'Cardiovascular drugs'),
    (38, 'rivaroxaban', 'Anticoagulants', 'Antithrombotics'),
    (39, 'aspirin', 'Antiplatelets', 'Antithrombotics'),
    (40, 'fluticasone', 'Inhaled corticosteroids', 'Respiratory drugs'),
    (41, 'tiotropium', 'Inhaled anticholinergics', 'Respiratory drugs'),
    (42, 'ibuprofen', 'Nonsteroidal anti-inflammatory drugs', 'Analgesics'),
    (43, 'naproxen', 'Nonsteroidal anti-inflammatory drugs', 'Analgesics'),
    (44, 'oxycodone', 'Opioids', 'Analgesics'),
    (45, 'tramadol', 'Opioids', 'Analgesics'),
    (46, 'ciprofloxacin', 'Fluoroquinolones', 'Anti-infectives');

CREATE TABLE diagnoses (dx_group SMALLINT NOT NULL, name VARCHAR(40) NOT NULL, chapter VARCHAR(40));
INSERT INTO diagnoses VALUES
    (1, 'Essential hypertension', 'Circulatory diseases'),
    (2, 'Disorders of lipid metabolism', 'Endocrine and metabolic diseases'),
    (3, 'Type 2 diabetes mellitus', 'Endocrine and metabolic diseases'),
    (4, 'Heart failure', 'Circulatory diseases'),
    (5, 'Upper respiratory infection', 'Respiratory diseases'),
    (6, 'Depressive disorders', 'Mental disorders'),
    (7, 'Low back pain', 'Musculoskeletal diseases'),
    (8, 'Obesity', 'Endocrine and metabolic diseases'),
    (9, 'Chronic kidney disease', 'Genitourinary diseases'),
    (10, 'Asthma', 'Respiratory diseases'),
    (11, 'Coronary atherosclerosis', 'Circulatory diseases'),
    (12, 'Anxiety disorders', 'Mental disorders'),
    (13, 'Osteoarthritis', 'Musculoskeletal diseases'),
    (14, 'Urinary tract infection', 'Genitourinary diseases'),
    (15, 'Atrial fibrillation', 'Circulatory diseases'),
    (16, 'Chronic obstructive pulmonary disease', 'Respiratory diseases'),
    (17, 'Hypothyroidism', 'Endocrine and metabolic diseases'),
    (18, 'Gastro-oesophageal reflux', 'Digestive diseases'),
    (19, 'Pneumonia', 'Respiratory diseases'),
    (20, 'Acute myocardial infarction', 'Circulatory diseases'),
    (21, 'Ischaemic stroke', 'Circulatory diseases'),
    (22, 'Acute kidney injury', 'Genitourinary diseases'),
    (23, 'Gastrointestinal haemorrhage', 'Digestive diseases'),
    (24, 'Hypoglycaemia', 'Endocrine and metabolic diseases'),
    (25, 'Type 1 diabetes mellitus', 'Endocrine and metabolic diseases'),
    (26, 'Sepsis', 'Infectious diseases'),
    (27, 'Hip fracture', 'Injuries'),
    (28, 'Dementia', 'Mental disorders');

CREATE TABLE encounter_types (enc_type VARCHAR(2) NOT NULL, name VARCHAR(40) NOT NULL);
INSERT INTO encounter_types VALUES
    ('AV', 'Ambulatory visit'), ('ED', 'Emergency department'), ('IP', 'Inpatient stay'), ('OS', 'Other stay'), ('TH', 'Telehealth');

CREATE TABLE sexes (sex VARCHAR(1) NOT NULL, name VARCHAR(40) NOT NULL);
INSERT INTO sexes VALUES ('F', 'Female'), ('M', 'Male'), ('U', 'Unknown');

CREATE TABLE hospitals (hospital_id SMALLINT NOT NULL, name VARCHAR(40) NOT NULL, region VARCHAR(40));
INSERT INTO hospitals VALUES
    (1, 'Tidewater University Hospital', 'Harbour region'),
    (2, 'Harbourside General', 'Harbour region'),
    (3, 'St Brendan''s Medical Center', 'Harbour region'),
    (4, 'Old Dock Memorial', 'Harbour region'),
    (5, 'Lighthouse Point Hospital', 'Harbour region'),
    (6, 'Ferry Road Infirmary', 'Harbour region'),
    (7, 'Saltmarsh Regional', 'Coastal region'),
    (8, 'Heron Bay Hospital', 'Coastal region'),
    (9, 'Cape Osprey Medical Center', 'Coastal region'),
    (10, 'Sandpiper Community Hospital', 'Coastal region'),
    (11, 'Oyster Creek General', 'Coastal region'),
    (12, 'Barrier Island Hospital', 'Coastal region'),
    (13, 'Upriver Medical Center', 'Inland region'),
    (14, 'Cypress Falls Hospital', 'Inland region'),
    (15, 'Millpond Community Hospital', 'Inland region'),
    (16, 'Three Forks Regional', 'Inland region'),
    (17, 'Pinewoods General', 'Inland region'),
    (18, 'Headwaters Memorial', 'Inland region');
