# A study on an extract, through DBI and dbplyr.
suppressMessages({
  library(DBI)
  library(dplyr)
})
db <- dbConnect(RPostgreSQL::PostgreSQL(), host = Sys.getenv("PGHOST"), port = Sys.getenv("PGPORT"))
rows <- function(table) as.numeric(tbl(db, table) |> count() |> pull(n))

invisible(dbExecute(db, "CREATE EXTRACT spenders WITH (max_rows = 10) AS SELECT person FROM visits WHERE cost > 50"))
stopifnot(rows("visits") == 4)
invisible(dbExecute(db, "SET extract = 'spenders'"))
stopifnot(rows("visits") == 2, dbGetQuery(db, "SELECT SUM(cost) AS paid FROM visits")$paid == 109.5)
invisible(dbExecute(db, "CREATE TABLE stays WITH (max_rows = 10) AS SELECT * FROM visits"))
invisible(dbExecute(db, "RESET extract"))
stopifnot(rows("visits") == 4, rows("stays") == 2)
