SELECT EXTRACT(YEAR FROM d0) y, COUNT(*) FROM (SELECT patient_id, MIN(d) d0 FROM (SELECT e.patient_id, GREATEST(e.admit_date, m.start_date) d FROM
  encounters e JOIN medications m ON m.patient_id=e.patient_id AND ABS(m.start_date - e.admit_date) <= 90 WHERE e.dx_group=98 AND m.drug_id=861 UNION
  SELECT patient_id, admit_date FROM encounters WHERE dx_group=98 AND enc_type='IP') u GROUP BY 1) t GROUP BY 1;
SELECT w, COUNT(*) FROM (SELECT e.patient_id, e.admit_date, MIN(CASE WHEN e.admit_date > m.start_date AND e.admit_date <= m.start_date +
  COALESCE(m.days_supply,30) THEN 1 WHEN e.admit_date BETWEEN m.start_date - 14 AND m.start_date THEN 2 ELSE 3 END) w FROM encounters e JOIN
  medications m USING (patient_id) WHERE e.dx_group=505 AND m.drug_id=946 GROUP BY 1,2) t GROUP BY 1;
SELECT w, COUNT(*) FROM (SELECT e.patient_id, MAX(CASE WHEN m.start_date - e.admit_date BETWEEN 0 AND 7 THEN 3 WHEN m.start_date - e.admit_date
  BETWEEN 8 AND 30 THEN 2 WHEN m.start_date > e.admit_date THEN 1 ELSE 0 END) w FROM encounters e JOIN medications m USING (patient_id) WHERE
  e.dx_group=505 AND m.drug_id=946 GROUP BY 1) t GROUP BY 1;
SELECT COUNT(*), AVG(g) FROM (SELECT e.patient_id, MIN(ABS(m.start_date - e.admit_date)) g FROM encounters e JOIN medications m USING (patient_id)
  WHERE e.dx_group=505 AND m.drug_id=946 GROUP BY 1) t;
SELECT COUNT(*), AVG(g) FROM (SELECT e.patient_id, MAX(LEAST(e.admit_date+e.length_of_stay, m.start_date+m.days_supply) - GREATEST(e.admit_date,
  m.start_date)) g FROM encounters e JOIN medications m USING (patient_id) WHERE e.enc_type='IP' AND m.drug_id=946 GROUP BY 1) t WHERE g > 0;
SELECT EXTRACT(YEAR FROM d) y, COUNT(*) FROM (SELECT a.patient_id, MIN(GREATEST(a.start_date,b.start_date)) d FROM medications a JOIN medications b ON
  a.patient_id=b.patient_id AND a.start_date <= b.start_date+b.days_supply AND b.start_date <= a.start_date+a.days_supply WHERE a.drug_id=861 AND
  b.drug_id=946 GROUP BY 1) t GROUP BY 1;
SELECT CASE WHEN e.admit_date BETWEEN m.start_date AND m.start_date+m.days_supply THEN 'on' WHEN e.admit_date < m.start_date THEN 'before' ELSE
  'after' END w, COUNT(DISTINCT e.patient_id) FROM encounters e JOIN medications m USING (patient_id) WHERE e.dx_group=505 AND m.drug_id=946 GROUP BY
  1;
SELECT COUNT(*), AVG(t) FROM (SELECT e.patient_id, MIN(LEAST(p.death_date, f.admit_date, e.admit_date+365) - e.admit_date) t FROM encounters e JOIN
  patients p USING (patient_id) LEFT JOIN encounters f ON f.patient_id=e.patient_id AND f.admit_date > e.admit_date AND f.enc_type='IP' WHERE
  e.dx_group=98 GROUP BY 1) t;
SELECT COUNT(DISTINCT a.patient_id) FROM medications a JOIN medications b USING (patient_id) JOIN encounters e USING (patient_id) WHERE a.drug_id=861
  AND b.drug_id=946 AND e.dx_group=505 AND e.admit_date BETWEEN GREATEST(a.start_date,b.start_date) AND LEAST(a.start_date+a.days_supply,
  b.start_date+b.days_supply);
SELECT COUNT(*), AVG(g) FROM (SELECT e.patient_id, MIN(CASE WHEN m.start_date >= e.admit_date THEN m.start_date - e.admit_date ELSE 9999 END) g FROM
  encounters e JOIN medications m USING (patient_id) WHERE e.dx_group=505 AND m.drug_id=946 GROUP BY 1) t;
SELECT y, COUNT(*) FROM (SELECT e.patient_id, EXTRACT(YEAR FROM e.admit_date) y FROM encounters e JOIN medications m USING (patient_id) WHERE
  e.dx_group=98 AND m.drug_id=861 AND m.start_date>e.admit_date UNION SELECT e.patient_id, EXTRACT(YEAR FROM e.admit_date) + 1 FROM encounters e JOIN
  encounters f USING (patient_id) WHERE e.dx_group=98 AND f.enc_type='IP' AND f.admit_date>e.admit_date) u GROUP BY 1;
SELECT (EXTRACT(YEAR FROM e.admit_date)-p.birth_year) age, COUNT(DISTINCT e.patient_id) FROM encounters e JOIN patients p USING (patient_id) WHERE
  e.dx_group=98 AND EXTRACT(YEAR FROM e.admit_date)-p.birth_year BETWEEN 0 AND 17 GROUP BY 1;
WITH y AS (SELECT patient_id, EXTRACT(YEAR FROM admit_date) yr FROM encounters WHERE dx_group=98 UNION SELECT patient_id, EXTRACT(YEAR FROM
  start_date) FROM medications WHERE drug_id=861 UNION SELECT patient_id, EXTRACT(YEAR FROM start_date+days_supply) FROM medications WHERE
  drug_id=861) SELECT yr, COUNT(*) FROM y WHERE yr BETWEEN 2018 AND 2025 GROUP BY 1;
SELECT COUNT(DISTINCT e.patient_id), COUNT(DISTINCT m.patient_id), COUNT(DISTINCT r.patient_id), COUNT(DISTINCT CASE WHEN r.admit_date > m.start_date
  THEN e.patient_id END) FROM encounters e LEFT JOIN medications m ON m.patient_id=e.patient_id AND m.drug_id=861 AND m.start_date BETWEEN
  e.admit_date AND e.admit_date+30 LEFT JOIN encounters r ON r.patient_id=e.patient_id AND r.enc_type='ED' AND r.admit_date BETWEEN e.admit_date+1 AND
  e.admit_date+90 WHERE e.dx_group=98;
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a JOIN encounters b ON b.patient_id=a.patient_id AND b.admit_date BETWEEN a.admit_date+1 AND
  a.admit_date+180 WHERE a.dx_group=98 AND b.dx_group=304 AND NOT EXISTS (SELECT 1 FROM medications m WHERE m.patient_id=a.patient_id AND
  m.drug_id=861 AND m.start_date BETWEEN a.admit_date AND b.admit_date);
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a JOIN encounters b ON b.patient_id=a.patient_id AND b.admit_date BETWEEN a.admit_date+1 AND
  a.admit_date+180 JOIN medications m ON m.patient_id=a.patient_id AND m.start_date BETWEEN a.admit_date AND b.admit_date WHERE a.dx_group=98 AND
  b.dx_group=304 AND m.drug_id=861;
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a JOIN encounters b ON b.patient_id=a.patient_id AND b.admit_date>a.admit_date JOIN encounters c
  ON c.patient_id=a.patient_id AND c.admit_date>b.admit_date AND c.admit_date<=a.admit_date+365 WHERE a.dx_group=98 AND b.dx_group=98 AND
  c.dx_group=98;
SELECT COUNT(*), AVG(g) FROM (SELECT DISTINCT ON (e.patient_id, e.admit_date) m.start_date - e.admit_date g FROM encounters e JOIN medications m ON
  m.patient_id=e.patient_id AND ABS(m.start_date-e.admit_date)<=30 WHERE e.dx_group=98 AND m.drug_id=861 ORDER BY e.patient_id, e.admit_date,
  ABS(m.start_date-e.admit_date), m.start_date) t;
SELECT drug_id, COUNT(*) FROM (SELECT m.drug_id, ROW_NUMBER() OVER (PARTITION BY e.patient_id ORDER BY m.start_date - e.admit_date, m.drug_id) rn FROM
  encounters e JOIN medications m ON m.patient_id=e.patient_id AND m.start_date BETWEEN e.admit_date AND e.admit_date+30 WHERE e.dx_group=98 AND
  m.drug_id IN (861,93,946)) t WHERE rn=1 GROUP BY 1;
WITH x AS (SELECT DISTINCT e.patient_id, e.admit_date, p.sex FROM encounters e JOIN patients p USING (patient_id) WHERE e.dx_group=98), r AS (SELECT
  patient_id, sex, admit_date, LAG(admit_date) OVER (PARTITION BY patient_id, sex ORDER BY admit_date) pr FROM x) SELECT sex, COUNT(DISTINCT
  patient_id) FROM r WHERE admit_date-pr BETWEEN 1 AND 30 GROUP BY 1;
WITH x AS (SELECT e.patient_id, e.admit_date, p.sex FROM encounters e JOIN patients p USING (patient_id) WHERE e.dx_group=98), r AS (SELECT
  patient_id, sex, admit_date, DENSE_RANK() OVER (PARTITION BY patient_id ORDER BY admit_date) n FROM x) SELECT sex, COUNT(DISTINCT patient_id) FROM r
  WHERE n=3 GROUP BY 1;
WITH x AS (SELECT e.patient_id, e.admit_date, p.sex, MIN(e.admit_date) OVER (PARTITION BY e.patient_id) t0 FROM encounters e JOIN patients p USING
  (patient_id) WHERE e.dx_group=98) SELECT sex, EXTRACT(YEAR FROM t0), COUNT(DISTINCT patient_id) FROM x WHERE admit_date>t0+30 GROUP BY 1,2;
WITH x AS (SELECT e.patient_id, m.drug_id, e.admit_date, m.start_date, RANK() OVER (PARTITION BY e.patient_id ORDER BY m.start_date) r FROM encounters
  e JOIN medications m ON m.patient_id=e.patient_id AND m.start_date>=e.admit_date WHERE e.dx_group=98 AND m.drug_id IN (861,93,946)) SELECT drug_id,
  COUNT(DISTINCT patient_id) FROM x WHERE r=1 AND start_date-admit_date<=90 GROUP BY 1;
SELECT g, COUNT(*) FROM (SELECT e.patient_id, MIN(FLOOR((m.start_date-e.admit_date)/7.0)) g FROM encounters e JOIN medications m ON
  m.patient_id=e.patient_id AND m.start_date BETWEEN e.admit_date AND e.admit_date+83 WHERE e.dx_group=88 AND m.drug_id=93 GROUP BY 1) t GROUP BY 1;
SELECT COUNT(DISTINCT a.patient_id) FROM medications a JOIN medications b ON a.patient_id=b.patient_id AND a.start_date<=b.start_date+b.days_supply
  AND b.start_date<=a.start_date+a.days_supply JOIN medications c ON c.patient_id=a.patient_id AND c.start_date<=a.start_date+a.days_supply AND
  a.start_date<=c.start_date+c.days_supply AND c.start_date<=b.start_date+b.days_supply AND b.start_date<=c.start_date+c.days_supply WHERE
  a.drug_id=861 AND b.drug_id=93 AND c.drug_id=946;
SELECT COUNT(DISTINCT e.patient_id) FROM encounters e JOIN patients p USING (patient_id) JOIN encounters o USING (patient_id) WHERE e.dx_group=98 AND
  o.dx_group=304 AND o.admit_date BETWEEN e.admit_date+1 AND LEAST(e.admit_date+365, COALESCE(p.death_date, DATE '2025-12-31'));
SELECT COUNT(DISTINCT a.patient_id) FROM medications a JOIN medications b USING (patient_id) JOIN medications c USING (patient_id) WHERE a.drug_id=861
  AND b.drug_id=93 AND c.drug_id=946 AND ABS(a.start_date-b.start_date)<=30 AND ABS(a.start_date-c.start_date)<=30 AND
  ABS(b.start_date-c.start_date)<=30;
SELECT COUNT(DISTINCT a.patient_id) FROM medications a JOIN medications b USING (patient_id) JOIN medications c USING (patient_id) WHERE a.drug_id=861
  AND b.drug_id=93 AND c.drug_id=946 AND GREATEST(a.start_date,b.start_date,c.start_date) <=
  LEAST(a.start_date+a.days_supply,b.start_date+b.days_supply,c.start_date+c.days_supply);
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a JOIN encounters b USING (patient_id) JOIN medications c USING (patient_id) WHERE a.dx_group=98
  AND b.dx_group=309 AND c.drug_id=946 AND GREATEST(a.admit_date,b.admit_date,c.start_date) - LEAST(a.admit_date,b.admit_date,c.start_date) <= 365;
SELECT EXTRACT(YEAR FROM d), COUNT(*) FROM (SELECT a.patient_id, MIN(c.admit_date) d FROM encounters a JOIN encounters b ON b.patient_id=a.patient_id
  AND b.admit_date>a.admit_date JOIN encounters c ON c.patient_id=a.patient_id AND c.admit_date>b.admit_date AND c.admit_date<=a.admit_date+730 WHERE
  a.dx_group=98 AND b.dx_group=98 AND c.dx_group=98 GROUP BY 1) t GROUP BY 1;
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a JOIN encounters b ON b.patient_id=a.patient_id AND b.admit_date>a.admit_date+365 WHERE
  a.dx_group=98 AND b.dx_group=98 AND NOT EXISTS (SELECT 1 FROM encounters c WHERE c.patient_id=a.patient_id AND c.admit_date>a.admit_date AND
  c.admit_date<b.admit_date);
SELECT COUNT(*), SUM(x), SUM(y) FROM (SELECT e.patient_id, e.admit_date, MAX(CASE WHEN m.start_date<r.admit_date THEN 1 ELSE 0 END) x, MAX(CASE WHEN
  r.patient_id IS NOT NULL AND m.patient_id IS NULL THEN 1 ELSE 0 END) y FROM encounters e LEFT JOIN medications m ON m.patient_id=e.patient_id AND
  m.drug_id=861 AND m.start_date BETWEEN e.admit_date AND e.admit_date+30 LEFT JOIN encounters r ON r.patient_id=e.patient_id AND r.enc_type='ED' AND
  r.admit_date BETWEEN e.admit_date+1 AND e.admit_date+30 WHERE e.dx_group=98 GROUP BY 1,2) t;
WITH c AS (SELECT e.patient_id, e.admit_date, m.start_date, m.days_supply FROM encounters e JOIN medications m ON m.patient_id=e.patient_id AND
  m.start_date BETWEEN e.admit_date AND e.admit_date+30 WHERE e.dx_group=98 AND m.drug_id=861) SELECT COUNT(DISTINCT c.patient_id), COUNT(DISTINCT
  o.patient_id) FROM c LEFT JOIN encounters o ON o.patient_id=c.patient_id AND o.dx_group=304 AND o.admit_date BETWEEN c.start_date AND
  c.admit_date+365;
WITH c AS (SELECT a.patient_id, GREATEST(a.admit_date, m.start_date) t0 FROM encounters a JOIN medications m ON m.patient_id=a.patient_id AND
  ABS(m.start_date-a.admit_date)<=90 WHERE a.dx_group=98 AND m.drug_id=861) SELECT COUNT(DISTINCT c.patient_id) FROM c JOIN encounters o ON
  o.patient_id=c.patient_id AND o.dx_group=304 AND o.admit_date BETWEEN c.t0+1 AND c.t0+365;
WITH c AS (SELECT a.patient_id, GREATEST(a.admit_date, m.start_date) t0 FROM encounters a JOIN medications m ON m.patient_id=a.patient_id AND
  ABS(m.start_date-a.admit_date)<=90 WHERE a.dx_group=98 AND m.drug_id=861) SELECT COUNT(DISTINCT c.patient_id) FROM c WHERE NOT EXISTS (SELECT 1 FROM
  encounters o WHERE o.patient_id=c.patient_id AND o.dx_group=304 AND o.admit_date BETWEEN c.t0-365 AND c.t0);
WITH c AS (SELECT a.patient_id, GREATEST(a.admit_date, m.start_date) t0 FROM encounters a JOIN medications m ON m.patient_id=a.patient_id AND
  ABS(m.start_date-a.admit_date)<=90 WHERE a.dx_group=98 AND m.drug_id=861), r AS (SELECT patient_id, t0, ROW_NUMBER() OVER (PARTITION BY patient_id
  ORDER BY t0) rn FROM c) SELECT EXTRACT(YEAR FROM t0), COUNT(*) FROM r WHERE rn=1 GROUP BY 1;
WITH c AS (SELECT DISTINCT a.patient_id, COALESCE(m.start_date, a.admit_date) t0 FROM encounters a LEFT JOIN medications m ON
  m.patient_id=a.patient_id AND m.drug_id=861 AND m.start_date BETWEEN a.admit_date AND a.admit_date+30 WHERE a.dx_group=98) SELECT COUNT(*), SUM(CASE
  WHEN EXISTS (SELECT 1 FROM encounters o WHERE o.patient_id=c.patient_id AND o.enc_type='ED' AND o.admit_date BETWEEN t0+1 AND t0+30) THEN 1 ELSE 0
  END) FROM c;
SELECT o, COUNT(*) FROM (SELECT DISTINCT ON (i.patient_id) x.o FROM encounters i JOIN (SELECT patient_id, admit_date d, 'ed' o FROM encounters WHERE
  enc_type='ED' UNION ALL SELECT patient_id, start_date, 'rx' FROM medications WHERE drug_id=861) x ON x.patient_id=i.patient_id AND x.d>i.admit_date
  WHERE i.dx_group=98 ORDER BY i.patient_id, x.d-i.admit_date, x.o) t GROUP BY 1;
SELECT o, COUNT(*) FROM (SELECT DISTINCT ON (i.patient_id, i.admit_date) x.o FROM encounters i JOIN (SELECT patient_id, admit_date d, 'ed' o FROM
  encounters WHERE enc_type='ED' UNION ALL SELECT patient_id, start_date, 'rx' FROM medications WHERE drug_id=861) x ON x.patient_id=i.patient_id AND
  x.d>i.admit_date WHERE i.dx_group=98 ORDER BY i.patient_id, i.admit_date, x.d, x.o) t GROUP BY 1;
SELECT k, COUNT(DISTINCT patient_id) FROM (SELECT e.patient_id, 'a' k, e.charge-m.days_supply v FROM encounters e JOIN medications m USING
  (patient_id) WHERE e.dx_group=5 AND m.drug_id=6 UNION SELECT patient_id, 'b', charge FROM encounters WHERE dx_group=7) t WHERE v>1000 GROUP BY 1;
SELECT COUNT(DISTINCT a.patient_id) FROM medications a JOIN medications b ON a.patient_id=b.patient_id AND b.start_date>a.start_date AND
  b.start_date-a.start_date < 0.8*a.days_supply WHERE a.drug_id=946 AND b.drug_id=946;
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a JOIN encounters b ON a.patient_id=b.patient_id AND b.admit_date>a.admit_date AND
  b.charge-a.charge>5000 WHERE a.dx_group=98 AND b.dx_group=98;
SELECT COUNT(DISTINCT a.patient_id) FROM encounters a JOIN medications m ON a.patient_id=m.patient_id AND (EXTRACT(YEAR FROM
  m.start_date)-EXTRACT(YEAR FROM a.admit_date))*12+EXTRACT(MONTH FROM m.start_date)-EXTRACT(MONTH FROM a.admit_date) BETWEEN 0 AND 6 WHERE
  a.dx_group=98 AND m.drug_id=861;
