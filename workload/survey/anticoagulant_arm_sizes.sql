-- How large would the warfarin and the direct anticoagulant arms be?
-- weight: 12
SELECT (SELECT COUNT(DISTINCT patient_id) FROM medications WHERE drug_id = 1799 AND start_date >= '2018-01-01') AS warfarin,
       (SELECT COUNT(DISTINCT patient_id) FROM medications WHERE drug_id = 3036 AND start_date >= '2018-01-01') AS doac,
       (SELECT COUNT(DISTINCT patient_id) FROM encounters WHERE dx_group = 515) AS all_af;
