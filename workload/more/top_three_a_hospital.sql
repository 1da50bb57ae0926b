SELECT * FROM (SELECT hospital_id, dx_group, COUNT(*) n, RANK() OVER (PARTITION BY hospital_id ORDER BY COUNT(*) DESC, dx_group) r FROM encounters GROUP BY 1, 2) t WHERE r <= 3 ORDER BY 1, r
