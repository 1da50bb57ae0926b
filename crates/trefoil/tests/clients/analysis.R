# A researcher's session through R's DBI. The connection comes from the PG* variables.

library(DBI)
connection <- dbConnect(RPostgreSQL::PostgreSQL(), host = Sys.getenv("PGHOST"), port = Sys.getenv("PGPORT"),
                        user = Sys.getenv("PGUSER"), password = Sys.getenv("PGPASSWORD"), dbname = "trefoil")

stopifnot(identical(dbListTables(connection), "visits"), dbExistsTable(connection, "visits"))
stopifnot(setequal(dbListFields(connection, "visits"), c("person", "hospital_id", "day", "ward", "cost")))

frame <- dbGetQuery(connection, "SELECT hospital_id, MAX(day) AS last, SUM(cost) AS total, MAX(cost) > 50 AS dear
                                 FROM visits GROUP BY 1 ORDER BY 1")
stopifnot(frame$hospital_id == c(1, 2), frame$total == c(10.5, 99.25), identical(frame$dear, c(FALSE, TRUE)),
          frame$last == as.Date(c("2021-03-02", "2024-02-29")), nrow(frame) == 2)

found <- dbGetQuery(connection, "SELECT COUNT(*) AS n FROM visits WHERE ward = $1", list("b,c"))
stopifnot(identical(found$n, 1))

refusal <- tryCatch(dbSendQuery(connection, "SELECT wards FROM visits"), error = conditionMessage)
stopifnot(grepl("wards", refusal))
suppressMessages(library(dplyr))
visits <- suppressWarnings(tbl(connection, "visits"))
counts <- visits %>% filter(cost > 1) %>% semi_join(filter(visits, ward == "icu"), by = "person") %>%
  count(hospital_id) %>% arrange(hospital_id) %>% collect()
stopifnot(counts$hospital_id == c(1, 2), counts$n == c(1, 1), nrow(counts) == 2)

invisible(dbExecute(connection, "CREATE TEMP VIEW paid AS SELECT * FROM visits WHERE cost > 1"))
stopifnot(suppressWarnings(tbl(connection, "paid")) %>% count() %>% pull() == 2)
invisible(dbDisconnect(connection))
