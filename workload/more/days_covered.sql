WITH i AS (SELECT patient_id, MIN(start_date) d FROM medications WHERE drug_id = 14 GROUP BY 1),
c AS (SELECT i.patient_id, LEAST(SUM(LEAST(m.days_supply, i.d + 365 - m.start_date)) / 365.0, 1) pdc FROM i JOIN medications m ON m.patient_id = i.patient_id AND m.drug_id = 14 AND m.start_date >= i.d AND m.start_date < i.d + 365 GROUP BY 1)
SELECT COUNT(*) n, COUNT(*) FILTER (WHERE pdc >= 0.8) adherent, ROUND(AVG(pdc), 3) mean FROM c
