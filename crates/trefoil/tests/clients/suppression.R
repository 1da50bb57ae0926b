# Follows the advice of a withheld answer, in R. The network is that of `small_cells` in `postgres.rs`.

library(DBI)
connection <- dbConnect(RPostgreSQL::PostgreSQL(), host = Sys.getenv("PGHOST"), port = Sys.getenv("PGPORT"))
by_ward <- "SELECT ward, COUNT(*) FILTER (WHERE cost > 50) AS dear FROM visits %s GROUP BY 1 ORDER BY 1"

refusal <- tryCatch(dbSendQuery(connection, sprintf(by_ward, "")), error = conditionMessage)
advice <- regmatches(refusal, regexec("put `([^`]*)` before the query", refusal))[[1]][2]
frame <- dbGetQuery(connection, paste(advice, sprintf(by_ward, "")))
stopifnot(identical(frame$dear, c(20, NA)), identical(frame$masked_cells, c(NA, "dear")))
frame <- dbGetQuery(connection, paste(advice, sprintf(by_ward, "WHERE ward = 'icu'")))
stopifnot(nrow(frame) == 1, is.na(frame$ward), startsWith(frame$rows_left_out, "all"))
