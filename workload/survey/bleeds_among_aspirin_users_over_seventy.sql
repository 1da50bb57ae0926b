-- How many people born before 1956 who take an antiplatelet were admitted with a bleed?
-- weight: 11
SELECT COUNT(DISTINCT b.patient_id) FROM encounters b
JOIN (SELECT DISTINCT patient_id FROM medications WHERE drug_id = 3505 OR drug_id = 1884) a ON a.patient_id = b.patient_id
JOIN patients p ON p.patient_id = a.patient_id AND p.birth_year < 1956
WHERE b.dx_group = 402 AND b.enc_type NOT IN ('AV', 'TH');
