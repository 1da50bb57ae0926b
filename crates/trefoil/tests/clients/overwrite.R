# Prints how many of three rows a refused overwrite leaves: in a transaction, and then outside one.

library(DBI)
db <- dbConnect(RPostgreSQL::PostgreSQL(), host = Sys.getenv("PGHOST"), port = Sys.getenv("PGPORT"))
overwrite <- function(values) {
  frame <- data.frame(n = values)
  invisible(try(dbWriteTable(db, "doses", frame, overwrite = TRUE, row.names = FALSE, field.types = list(n = "integer"))))
}
count <- function() writeLines(format(dbGetQuery(db, "SELECT COUNT(*) FROM doses")[[1]]))

overwrite(1:3)
invisible(dbBegin(db))
overwrite(c("4", "five"))
invisible(dbRollback(db))
count()
overwrite(c("4", "five"))
count()
