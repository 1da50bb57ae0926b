SELECT p, count(*) FROM unnest(ARRAY['A', 'E']) AS t(p) JOIN encounters e ON left(dx_code, 1) = p GROUP BY 1 ORDER BY 1
