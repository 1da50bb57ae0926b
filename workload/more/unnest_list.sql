WITH codes AS MATERIALIZED (SELECT unnest(ARRAY[1, 2, 3]) AS c) SELECT count(*) FROM encounters WHERE dx_group IN (SELECT c FROM codes)
