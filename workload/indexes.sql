-- Append these to schema.sql or partitioned.sql for stored orders. They take about a third off the mean cost of a query.
--
-- They are left out because a merge of 75 million rows then took over 70 GB of disk for three parties, and not 41.
-- Add them where the network is smaller or the disks are larger. journal/orders-by-default.md has the runs.
CREATE INDEX encounters_by_id       ON encounters  (encounter_id);
CREATE INDEX medications_by_visit   ON medications (encounter_id);
CREATE INDEX encounters_by_code     ON encounters  (dx_code);
CREATE INDEX encounters_by_provider ON encounters  (provider_id);
