# dbplyr's `compute`. The connection comes from the PG* variables.

library(DBI)
suppressMessages(library(dplyr))
connection <- dbConnect(RPostgreSQL::PostgreSQL(), host = Sys.getenv("PGHOST"), port = Sys.getenv("PGPORT"))
visits <- suppressWarnings(tbl(connection, "visits"))
firsts <- visits %>% group_by(person) %>% summarise(day = min(day, na.rm = TRUE)) %>% compute(indexes = list("person"))
wards <- firsts %>% inner_join(visits, by = c("person", "day")) %>% filter(!is.na(ward)) %>% compute("wards_at_first", temporary = FALSE)
stopifnot(setequal(pull(wards, ward), c("a", "b,c")), dbExistsTable(connection, "wards_at_first"))
stopifnot(dbRemoveTable(connection, "wards_at_first"), !dbExistsTable(connection, "wards_at_first"))

# The driver drops the table before it sends the rows, so only a transaction keeps the earlier ones.
stopifnot(dbWriteTable(connection, "doses", data.frame(n = 1:3)), dbBegin(connection))
stopifnot(inherits(try(dbWriteTable(connection, "doses", data.frame(n = 1:30000), overwrite = TRUE), silent = TRUE), "try-error"))
stopifnot(dbRollback(connection), nrow(dbGetQuery(connection, "SELECT n FROM doses")) == 3)
