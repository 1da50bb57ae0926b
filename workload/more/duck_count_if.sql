SELECT count_if(enc_type = 'IP') a, sum(if(charge > 100, 1, 0)) b, ifnull(max(length_of_stay), 0) c FROM encounters
-- In PostgreSQL: SELECT sum((enc_type = 'IP')::int), sum(CASE WHEN charge > 100 THEN 1 ELSE 0 END), coalesce(max(length_of_stay), 0) FROM encounters
