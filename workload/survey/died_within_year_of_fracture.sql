-- How many people died within a year of a fracture?
-- weight: 11
SELECT COUNT(DISTINCT p.patient_id) FROM patients p WHERE EXISTS (
  SELECT 1 FROM encounters e WHERE e.patient_id = p.patient_id AND e.dx_group = 505 AND p.death_date BETWEEN e.admit_date AND e.admit_date + INTERVAL '1 year');
