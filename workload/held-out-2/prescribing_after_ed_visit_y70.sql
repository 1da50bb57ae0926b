-- Share of group 520 emergency visits followed by any fill within three days, by site.
-- weight: 2
SELECT v.hospital_id, COUNT(DISTINCT v.encounter_id) AS visits,
       COUNT(DISTINCT CASE WHEN m.drug_id IS NOT NULL THEN v.encounter_id END) AS with_fill
FROM encounters v
LEFT JOIN medications m ON m.patient_id = v.patient_id AND m.start_date BETWEEN v.admit_date AND v.admit_date + 3
WHERE v.enc_type = 'ED' AND v.dx_group = 520 AND v.admit_date >= DATE '2021-01-01'
GROUP BY v.hospital_id ORDER BY v.hospital_id;
