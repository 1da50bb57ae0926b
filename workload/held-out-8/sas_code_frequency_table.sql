-- Which specific codes make up diagnosis group 7 (SAS PROC FREQ pushdown)?
-- weight: 1
SELECT COUNT(*) AS ZSQL1, TXT_1."dx_code" AS ZSQL2 FROM encounters TXT_1
WHERE TXT_1."dx_group" = 7 GROUP BY TXT_1."dx_code" ORDER BY ZSQL1 DESC, ZSQL2;
