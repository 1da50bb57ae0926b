SELECT SUM(n * stay), SUM(total * total), SUM(stay / n), MAX(total / n)
FROM (SELECT COUNT(*) AS n, SUM(length_of_stay - 2000) AS stay, SUM(charge) AS total FROM encounters GROUP BY patient_id) t;
SELECT SUM(n * squares), COUNT(*) FILTER (WHERE squares * 1.0 / (n * n) = 1) FROM (
  SELECT SUM(n) AS n, SUM(n * n) AS squares FROM (SELECT patient_id, COUNT(*) AS n FROM encounters GROUP BY 1, hospital_id) s GROUP BY patient_id
) t;
