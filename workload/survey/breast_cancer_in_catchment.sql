-- How many women with breast cancer live in the study's catchment area?
-- weight: 12
SELECT COUNT(DISTINCT patient_id) FROM patients JOIN encounters USING (patient_id, hospital_id)
WHERE sex = 'F' AND zip3 IN (220, 221, 222, 223, 224, 230, 231) AND SUBSTR(dx_code, 1, 3) = 'S82';
