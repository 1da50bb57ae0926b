//! The disclosure policy: attacks on one patient fail, and honest queries get their exact answers.

mod approved;
mod borrowed;
mod budget;
mod channels;
mod costs;
mod declarations;
mod dropped_rows;
mod estimates;
mod extraction;
mod generated;
mod guards;
mod large_rows;
mod late_counts;
mod lost_values;
mod matches;
mod mixed_rows;
mod oracle;
mod outer_joins;
mod padded;
mod routine;
mod scales;
mod self_service;
mod suppression;
mod weights;

use std::path::Path;

use rayon::prelude::*;
use test_case::test_matrix;
use trefoil_judge::{Data, Plain, Postgres, Rows, SCHEMA};
use trefoil_plan::{Disclosure, Options};
use trefoil_schema::{Datum, Schema};

/// The one patient whom the attacks are about.
const VICTIM: &str = "birth_year = 1900";
const SUPPRESS: &str = "SET small_cells = 'suppress';";
const DOUBT: &str = "would take large rows";
/// In place of what a query shows: it fails, since a small cell would take large rows with it.
const FAILS: &str = "fails";

/// 40 patients with three encounters and a fill each. The victim also has 30 encounters of a rare kind.
fn data(schema: &Schema) -> Data {
    let mut tables = vec![Vec::new(); 3];
    let mut add = |table: usize, row: String| {
        let cells = row.split(',').zip(&schema.tables[table].columns);
        tables[table]
            .push(cells.map(|(cell, column)| column.ty.parse(cell).unwrap_or(Datum::Null)).collect());
    };
    for patient in 0..40 {
        let (born, sex) =
            (if patient == 0 { 1900 } else { 1950 + patient % 2 }, if patient < 11 { "M" } else { "F" });
        add(0, format!("{patient},1,{born},{sex},white,{},", 230 + usize::from(patient < 10)));
        for visit in 0..if patient == 0 { 33 } else { 3 } {
            let (id, group) = (100 * patient + visit, if visit < 3 { 3 + visit % 2 } else { 99 });
            add(
                1,
                format!(
                    "{patient},1,{id},2020-01-0{},{},IP,{group},E041,7,{}.50",
                    1 + visit % 3,
                    visit % 2,
                    10 + patient
                ),
            );
        }
        add(2, format!("{patient},1,{},2020-01-05,21,30", 100 * patient));
    }
    Data { tables, padding: 3, chunk_len: 64 }
}

/// The same data in the engine and in PostgreSQL, and one researcher.
struct Network {
    plain: Plain,
    postgres: Postgres,
    disclosure: Disclosure,
}

impl Network {
    fn new(disclosure: Disclosure) -> Network {
        Network::declaring(disclosure, "")
    }

    /// With these comments in the schema.
    fn declaring(disclosure: Disclosure, comments: &str) -> Network {
        Network::of(disclosure, &format!("{SCHEMA}{comments}"), data)
    }

    fn of(disclosure: Disclosure, ddl: &str, data: impl Fn(&Schema) -> Data) -> Network {
        let schema = Schema::parse(ddl, 18).unwrap();
        let (data, mut postgres) = (data(&schema), Postgres::start().unwrap());
        postgres.load(&format!("{ddl}{}", data.inserts(&schema))).unwrap();
        Network { plain: Plain::new(&schema, &data).unwrap(), postgres, disclosure }
    }

    fn ask(&self, sql: &str) -> Result<Rows, String> {
        self.asker()(sql)
    }

    /// [`Network::ask`] for several threads, which cannot share PostgreSQL's connection.
    fn asker(&self) -> impl Fn(&str) -> Result<Rows, String> + Sync {
        let (plain, options) =
            (&self.plain, Options { disclosure: Some(self.disclosure), ..Options::default() });
        move |sql| {
            let run = plain.run_with(&sql.replace("VICTIM", VICTIM), &options);
            run.map(|run| run.rows).map_err(|error| error.to_string())
        }
    }

    /// The answers to these queries with small cells suppressed, computed side by side.
    fn ask_each_suppressed<'a>(
        &self,
        queries: impl Iterator<Item = &'a String>,
    ) -> Vec<Result<Rows, String>> {
        let ask = self.asker();
        Vec::from_iter(queries)
            .par_iter()
            .with_max_len(1)
            .map(|sql| ask(&format!("{SUPPRESS} {sql}")))
            .collect()
    }

    /// Asserts that each query gets the answer that PostgreSQL gives.
    #[track_caller]
    fn answers(&mut self, queries: &[&str]) {
        for sql in queries {
            let rows = self.ask(sql).unwrap_or_else(|error| panic!("{sql}: {error}"));
            let wanted = self.postgres.run(&sql.replace("VICTIM", VICTIM)).unwrap().unwrap();
            assert_eq!(wanted.difference(&rows, false), None, "{sql}");
        }
    }

    /// Asserts what each query shows with suppression: rows between semicolons, with `?` for NULL.
    #[track_caller]
    fn shows(&self, queries: &[(&str, &str)]) {
        for (sql, wanted) in queries {
            let line = |row: &Vec<Option<String>>| {
                Vec::from_iter(row.iter().map(|it| it.as_deref().unwrap_or("?"))).join(" ")
            };
            let shown = match self.ask(&format!("{SUPPRESS} {sql}")) {
                Ok(rows) => Vec::from_iter(rows.iter().map(line)).join("; "),
                Err(error) if error.contains(DOUBT) => FAILS.to_owned(),
                Err(error) => error,
            };
            assert_eq!(shown, *wanted, "{sql}");
        }
    }

    /// Asserts that each query is refused or withheld, and that suppression shows none of its values either.
    #[track_caller]
    fn hides(&self, queries: &[&str]) {
        self.declines("the disclosure policy", queries);
        for sql in queries {
            match self.ask(&format!("{SUPPRESS} {sql}")) {
                Ok(rows) => assert!(rows.iter().flatten().all(Option::is_none), "{sql}: {rows:?}"),
                Err(error) => assert!(
                    error.contains("refused by the disclosure policy") || error.contains(DOUBT),
                    "{sql}: {error}"
                ),
            }
        }
    }

    /// Asserts that each query fails with suppression, since a small cell would take large rows with it.
    #[track_caller]
    fn loses_no_row(&self, queries: &[&str]) {
        self.declines("the disclosure policy", queries);
        queries.iter().for_each(|sql| self.declines(DOUBT, &[&format!("{SUPPRESS} {sql}")]));
    }

    #[track_caller]
    fn declines(&self, why: &str, queries: &[&str]) {
        for sql in queries {
            let outcome = self.ask(sql);
            assert!(outcome.as_ref().is_err_and(|error| error.contains(why)), "{sql}: {outcome:?}");
        }
    }
}

/// The data whose tables have these lines of values between commas.
fn data_of(schema: &Schema, tables: &[Vec<String>]) -> Data {
    let rows = |(lines, table): (&Vec<String>, &trefoil_schema::Table)| {
        let cell =
            |(cell, column): (&str, &trefoil_schema::Column)| column.ty.parse(cell).unwrap_or(Datum::Null);
        lines.iter().map(|line| line.split(',').zip(&table.columns).map(cell).collect()).collect()
    };
    Data { tables: tables.iter().zip(&schema.tables).map(rows).collect(), padding: 3, chunk_len: 64 }
}

/// The queries in a folder of `workload/`.
fn workload(folder: &str) -> Vec<String> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workload").join(folder);
    folder.read_dir().unwrap().map(|file| std::fs::read_to_string(file.unwrap().path()).unwrap()).collect()
}

fn both_researchers() -> [Network; 2] {
    [Disclosure::self_service(11), Disclosure::approved(11)].map(Network::new)
}

#[test]
fn rows_do_not_leave() {
    for network in both_researchers() {
        network.declines(
            "refused by the disclosure policy",
            &[
                "SELECT sex FROM patients",
                "SELECT COUNT(*) FROM encounters GROUP BY patient_id",
                "SELECT MAX(charge) OVER (PARTITION BY patient_id) FROM encounters",
                "SELECT COUNT(*) FROM patients UNION ALL SELECT zip3 FROM patients",
                "SELECT n, zip3 FROM (SELECT COUNT(*) AS n FROM patients) AS t, patients",
                "SELECT zip3 FROM patients ORDER BY birth_year LIMIT 1",
                "SELECT MAX(patient_id) FROM patients",
                "SELECT SUM(patient_id) FROM patients",
                "SELECT MAX(patient_id::text) FROM patients",
                "SELECT PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY encounter_id) FROM encounters",
            ],
        );
        network
            .declines("the disclosure policy", &["SELECT MAX(charge) FROM encounters GROUP BY encounter_id"]);
    }
}

#[test]
fn a_small_cell_withholds_the_whole_answer() {
    for network in both_researchers() {
        network.declines("SET small_cells = 'mark'", &[
            // Ten patients, one short.
            "SELECT zip3, COUNT(*) FROM patients GROUP BY 1",
            // Thirty rows, but of one patient.
            "SELECT COUNT(*) FROM encounters WHERE dx_group = 99",
            "SELECT DISTINCT birth_year FROM patients",
            "SELECT COUNT(*), COUNT(*) FILTER (WHERE VICTIM) FROM patients",
            "SELECT COUNT(DISTINCT CASE WHEN VICTIM THEN patient_id END) FROM patients",
            "SELECT SUM(zip3 * (VICTIM)::integer) FROM patients",
            "SELECT SUM(COALESCE(CASE WHEN VICTIM THEN zip3 END, 1)) FROM patients",
            "SELECT BOOL_OR(VICTIM) FROM patients",
            "SELECT LEAST(n, 50), COUNT(*) FROM (SELECT COUNT(*) AS n FROM encounters GROUP BY patient_id) AS t GROUP BY 1",
            "SELECT sex FROM patients GROUP BY 1 HAVING COUNT(*) FILTER (WHERE VICTIM) > 0",
            "SELECT COUNT(*) FROM patients UNION ALL SELECT COUNT(*) FROM patients WHERE VICTIM",
            "SELECT birth_year, COUNT(*) FROM patients GROUP BY 1 ORDER BY 1 LIMIT 1",
        ]);
    }
}

#[test]
fn large_cells_are_exact() {
    for mut network in both_researchers() {
        network.answers(&[
            // Eleven men.
            "SELECT sex, COUNT(*), ROUND(100.0 * COUNT(*) / SUM(COUNT(*)) OVER (), 1) FROM patients GROUP BY 1",
            "SELECT birth_year, COUNT(*) FROM patients GROUP BY 1 HAVING COUNT(DISTINCT patient_id) >= 11",
            "SELECT birth_year, COUNT(*) FROM patients GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2",
            "SELECT sex, COUNT(*) FROM patients GROUP BY ROLLUP (sex)",
            "SELECT AVG(charge), SUM(charge) / COUNT(*) FROM encounters",
            "SELECT SUM(days_supply) FROM encounters e JOIN medications m USING (patient_id, encounter_id)",
            "SELECT COUNT(DISTINCT patient_id) FROM patients FULL JOIN medications USING (patient_id)",
            "SELECT COUNT(*) FROM (SELECT drug_id FROM medications UNION ALL SELECT dx_group FROM encounters) AS t",
            "SELECT COUNT(*) FROM (SELECT ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id)
             AS n FROM encounters) AS t WHERE n = 1",
            "SELECT 1 + 1",
            "SELECT COUNT(*) FROM patients p WHERE NOT EXISTS (SELECT 1 FROM patients q WHERE q.patient_id = p.patient_id AND sex IS NULL)",
            "SELECT COUNT(*), SUM(zip3) FROM patients WHERE sex IS NULL",
            "SELECT * FROM patients LIMIT 0",
            "SELECT * FROM patients WHERE 0 = 1",
            "SELECT 1 FROM patients LIMIT 1",
        ]);
    }
}

#[test]
fn suppression_masks_cells_and_leaves_out_only_the_rows_whose_keys_would_tell() {
    for network in both_researchers() {
        network.shows(&[
            ("SELECT birth_year, COUNT(*) FROM patients GROUP BY 1 ORDER BY 1", "1950 19; 1951 20"),
            ("SELECT dx_group, COUNT(*) FROM encounters GROUP BY 1 ORDER BY 1", "3 80; 4 40"),
            ("SELECT COUNT(*), COUNT(*) FILTER (WHERE VICTIM) FROM patients", "40 ?"),
            ("SELECT COUNT(*) FROM encounters WHERE dx_group = 99", "?"),
            // What is computed from a masked cell is masked, and never computed from a NULL.
            (
                "SELECT n, COALESCE(few, 0), n - few, 2 * n
                 FROM (SELECT COUNT(*) AS n, COUNT(*) FILTER (WHERE zip3 = 231) AS few FROM patients) AS t",
                "40 ? ? 80",
            ),
            // A row that is left out still takes its place on the page.
            ("SELECT birth_year, COUNT(*) FROM patients GROUP BY 1 ORDER BY 1 LIMIT 2", "1950 19"),
            ("SELECT sex, COUNT(*) FILTER (WHERE zip3 = 231) FROM patients WHERE sex = 'M' GROUP BY 1", "M ?"),
            ("SELECT sex, COUNT(*) FILTER (WHERE zip3 = 231) FROM patients WHERE sex = 'M' GROUP BY 1 ORDER BY 1, 2", "M ?"),
        ]);
    }
}

#[test]
fn none_looks_like_a_few_unless_zeros_are_shown() {
    for disclosure in [Disclosure::self_service(11), Disclosure::approved(11)] {
        let hidden = Network::new(Disclosure { shows_zeros: false, ..disclosure });
        for query in [
            "SELECT COUNT(*) FROM encounters WHERE dx_group = GROUP_ID",
            "SELECT 1 / COUNT(DISTINCT patient_id) FROM encounters WHERE dx_group = GROUP_ID",
            "SELECT enc_type, COUNT(*) FROM encounters WHERE dx_group = GROUP_ID GROUP BY 1",
            "SELECT COUNT(*), RANK() OVER (ORDER BY COUNT(*)) FROM encounters WHERE dx_group = GROUP_ID GROUP BY enc_type",
            "SELECT enc_type, COUNT(*), SUM((dx_group = GROUP_ID)::integer) FROM encounters GROUP BY 1",
            "SELECT a.enc_type, a.n, COALESCE(b.n, 0) FROM (SELECT enc_type, COUNT(*) AS n FROM encounters GROUP BY 1) AS a
             LEFT JOIN (SELECT enc_type, COUNT(*) AS n FROM encounters WHERE dx_group = GROUP_ID GROUP BY 1) AS b USING (enc_type)",
        ] {
            for setting in ["", SUPPRESS] {
                let [none, few] = ["98", "99"].map(|id| hidden.ask(&format!("{setting} {}", query.replace("GROUP_ID", id))));
                assert_eq!((none.is_ok(), &none), (setting == SUPPRESS, &few), "{query}");
            }
        }
        Network::new(Disclosure { shows_zeros: true, ..disclosure }).answers(&[
            "SELECT COUNT(*) FROM encounters WHERE dx_group = 98",
            "SELECT enc_type, COUNT(*) FROM encounters WHERE dx_group = 98 GROUP BY 1",
            "SELECT sex, COUNT(*), COUNT(*) FILTER (WHERE sex = 'F'), COUNT(death_date) FROM patients GROUP BY 1",
        ]);
    }
}

#[test]
fn one_patients_value_is_not_spread_over_others() {
    // Twenty groups, each of one other patient and of the victim, under an identifier that is NULL.
    let pairs = "MAX(charge) FILTER (WHERE dx_group = 99) AS x FROM encounters, generate_series(11, 30) AS n
                 WHERE dx_group = 99 OR charge = n + 0.5 GROUP BY n, CASE WHEN charge = 0 THEN encounter_id END";
    for network in both_researchers() {
        network.hides(&[
            "SELECT x, COUNT(*) FROM (SELECT MIN(CASE WHEN VICTIM THEN zip3 END) OVER () AS x FROM patients) AS t GROUP BY 1",
            "SELECT x, COUNT(*) FROM (SELECT FIRST_VALUE(zip3) OVER (ORDER BY birth_year) AS x FROM patients) AS t GROUP BY 1",
            "SELECT x, COUNT(*) FROM (SELECT MIN(birth_year) FILTER (WHERE VICTIM) OVER (PARTITION BY CASE WHEN zip3 = 0 THEN patient_id END)
             AS x FROM patients) AS t GROUP BY 1",
            &format!("SELECT x, COUNT(*) FROM patients JOIN (SELECT MAX(patient_id) AS patient_id, {pairs}) AS t USING (patient_id) GROUP BY 1"),
            &format!("SELECT x, COUNT(*) FROM (SELECT {pairs}) AS t GROUP BY 1"),
            "SELECT x, COUNT(*) FROM (SELECT MIN(v.zip3) AS x FROM patients p, patients v WHERE v.VICTIM
             GROUP BY p.patient_id) AS t GROUP BY 1",
            "SELECT COUNT(*) FROM patients WHERE EXISTS (SELECT 1 FROM encounters WHERE dx_group = 99)",
            "SELECT COUNT(*) FROM patients WHERE sex IN (SELECT sex FROM patients WHERE VICTIM)",
            "SELECT COUNT(*) FROM patients WHERE zip3 IN (SELECT zip3 FROM patients WHERE VICTIM)",
            "SELECT MIN(sex) FROM patients WHERE sex NOT IN (SELECT sex FROM patients WHERE VICTIM)",
            "SELECT MAX(zip3) FROM patients p WHERE NOT EXISTS (SELECT 1 FROM patients v WHERE v.VICTIM AND v.zip3 <= p.zip3)",
            "SELECT MAX((SELECT MAX(zip3) FROM patients v WHERE v.VICTIM AND v.birth_year <= p.birth_year)) FROM patients p",
            "SELECT z, COUNT(*) FROM patients, (SELECT zip3 AS z FROM patients WHERE VICTIM GROUP BY 1) AS t GROUP BY 1",
            "SELECT v.zip3, COUNT(DISTINCT p.patient_id) FROM patients p, patients v WHERE v.VICTIM GROUP BY 1",
            "SELECT MAX(x) FROM (SELECT v.zip3 AS x FROM patients p, patients v WHERE v.VICTIM UNION ALL
             SELECT v.zip3 FROM medications p, patients v WHERE v.VICTIM) AS t",
            "SELECT COUNT(*) FROM patients WHERE zip3 < (SELECT MAX(zip3) FROM patients WHERE VICTIM)",
            "SELECT EXISTS (SELECT 1 FROM patients WHERE VICTIM)",
        ]);
    }
}

#[test]
fn a_constant_pads_no_cell_wherever_it_is_put_in() {
    let own = "CASE WHEN VICTIM THEN zip3 END";
    for network in both_researchers() {
        network.hides(&[
            "SELECT COUNT(DISTINCT CASE WHEN VICTIM THEN zip3 ELSE -1 END) FROM patients",
            &format!("SELECT SUM(GREATEST({own}, 1)) FROM patients"),
            &format!("SELECT MAX(CONCAT({own}, '')) FROM patients"),
            &format!("SELECT MAX(ABS(COALESCE({own}, -1))) FROM patients"),
            "SELECT COUNT(DISTINCT zip3 % 1) FROM patients WHERE VICTIM",
            "SELECT SUM(LEAST(birth_year, 1901)) FROM patients",
            "SELECT MAX(CONCAT(zip3 * (VICTIM)::integer, '')) FROM patients",
            "SELECT SUM(CASE WHEN VICTIM THEN 2 ELSE 1 END) FROM patients",
            "SELECT SUM(CASE WHEN VICTIM THEN 2 WHEN sex = 'U' THEN zip3 ELSE 1 END) FROM patients",
            "SELECT SUM(CASE WHEN VICTIM THEN 1 WHEN sex = 'U' THEN zip3 ELSE 0 END) FROM patients",
            "SELECT SUM(100 - 100 * (NOT VICTIM)::integer) FROM patients",
            &format!("SELECT MAX(x) FROM (SELECT MAX(COALESCE({own}, -1)) AS x FROM patients GROUP BY patient_id) AS t"),
            &format!("SELECT MAX(x) FROM (SELECT DISTINCT patient_id, COALESCE({own}, -1) AS x FROM patients) AS t"),
            "SELECT MAX(x) FROM (SELECT LAG(charge, 10, -1) OVER (PARTITION BY patient_id ORDER BY encounter_id) AS x FROM encounters) AS t",
            "SELECT MAX(x) FROM (SELECT zip3 AS x FROM patients WHERE VICTIM UNION ALL SELECT -1 FROM patients) AS t",
            "SELECT MAX(CASE WHEN n = 1 THEN z ELSE -1 END) FROM (SELECT COUNT(*) AS n, AVG(zip3) AS z FROM patients GROUP BY birth_year) AS t",
            "SELECT MAX(CASE WHEN n = 1 THEN z / n END) FROM (SELECT COUNT(*) AS n, AVG(zip3) AS z FROM patients GROUP BY birth_year) AS t",
        ]);
    }
}

#[test]
fn a_constant_hides_no_large_cell() {
    for mut network in both_researchers() {
        network.answers(&[
            "SELECT AVG(COALESCE(zip3, 500)), SUM(LEAST(birth_year, 1951)), SUM(1 - (sex = 'M')::integer) FROM patients",
            "SELECT SUM(COALESCE(is_man, 0)) FROM patients LEFT JOIN (SELECT DISTINCT patient_id, 1 AS is_man FROM patients
             WHERE sex = 'M') AS m USING (patient_id)",
            "SELECT SUM(w) FROM (SELECT 1 AS w FROM patients UNION ALL SELECT 0 FROM medications) AS t",
        ]);
    }
    // All but the victim are at this cap, so the sum tells the victim's year. See journal/bugs/S5562.
    let tied = ["SELECT SUM(LEAST(birth_year, 1950)) FROM patients"];
    let [self_service, mut study] = both_researchers();
    self_service.hides(&tied);
    study.answers(&tied);
}

#[test]
fn an_outer_join_makes_no_small_cell_look_empty() {
    let join = "FROM patients p LEFT JOIN encounters e ON e.patient_id = p.patient_id AND dx_group = 98 WHERE VICTIM";
    for network in both_researchers() {
        network.hides(&[
            &format!("SELECT zip3, COUNT(*) FROM (SELECT DISTINCT e.patient_id, zip3 {join}) AS t GROUP BY 1"),
            &format!("SELECT MAX(z) FROM (SELECT MAX(zip3) AS z {join} GROUP BY e.patient_id) AS t"),
            &format!("SELECT zip3, COUNT(patient_id) FROM (SELECT e.patient_id, zip3 {join} UNION ALL SELECT e.patient_id, zip3 {join}) AS t GROUP BY 1"),
            "SELECT x, COUNT(*) FROM (SELECT MAX(CASE WHEN VICTIM THEN zip3 END) OVER (PARTITION BY e.patient_id) AS x
             FROM patients p LEFT JOIN encounters e ON e.patient_id = p.patient_id AND dx_group = 98) AS t GROUP BY 1",
        ]);
    }
}

#[test]
fn a_small_cell_does_not_decide_which_rows_a_limit_keeps() {
    let rows = "WITH c AS (SELECT SUM(zip3) FILTER (WHERE VICTIM) AS n FROM patients),
        u AS (SELECT 0 AS g FROM generate_series(1, 299) AS s (g), c WHERE g <= n UNION ALL SELECT g FROM generate_series(1, 300) AS s (g))";
    for mut network in both_researchers() {
        network.loses_no_row(&[&format!(
            "{rows} SELECT 300 - g FROM (SELECT g FROM u ORDER BY g LIMIT 300) AS t ORDER BY g DESC LIMIT 1"
        )]);
        network.answers(&[
            "SELECT * FROM (SELECT birth_year, COUNT(*) FROM patients GROUP BY 1 ORDER BY 2 DESC LIMIT 2) AS t ORDER BY 1",
        ]);
    }
    Network::new(Disclosure::self_service(11))
        .loses_no_row(&[&format!("{rows} SELECT g FROM u ORDER BY g LIMIT 300")]);
}

#[test]
fn a_small_row_does_not_empty_a_page_silently() {
    let join = |filter: &str| {
        format!(
            "SELECT birth_year, a.n FROM (SELECT birth_year, COUNT(*) AS n FROM patients GROUP BY 1) AS a
             LEFT JOIN (SELECT birth_year, race, COUNT(*) FROM patients GROUP BY 1, 2) AS b USING (birth_year) {filter} ORDER BY 1 DESC"
        )
    };
    let network = Network::new(Disclosure::self_service(11));
    network.shows(&[(&join(""), "1951 20; 1950 19")]);
    // One that has no rows must look the same.
    let pages = ["", "WHERE birth_year = 1901"].map(|filter| format!("{SUPPRESS} {} LIMIT 9", join(filter)));
    network.declines("an outer join that can match several groups", &[&pages[0], &pages[1]]);
}

#[test]
fn a_suppressed_row_leaves_no_gap_in_the_result() {
    let ddl = "CREATE TABLE visits (person INT NOT NULL, code INT NOT NULL CHECK (code BETWEEN 0 AND 15), amount INT NOT NULL);
               CREATE INDEX ON visits (person); COMMENT ON COLUMN visits.amount IS 'trefoil: ordinary';";
    let sql = format!("{SUPPRESS} SELECT code, AVG(amount) FROM visits GROUP BY 1 ORDER BY 2 LIMIT 10");
    let schema = Schema::parse(ddl, 1).unwrap();
    let options = Options { disclosure: Some(Disclosure::self_service(11)), ..Options::default() };
    // Forty patients each have the code and amount (1, 10), (2, 20) or (3, 30). One more has a code of its own.
    let opened = [5, 15, 25, 35].map(|amount| {
        let rows = (0..120).map(|at| format!("{at},{0},{0}0", 1 + at % 3)).chain([format!("999,9,{amount}")]);
        Plain::new(&schema, &data_of(&schema, &[rows.collect()])).unwrap().open(&sql, &options).unwrap()
    });
    assert_eq!(opened[0].0.result.decode(&opened[0].1).unwrap().rows.len(), 3);
    assert!(
        opened.iter().all(|(_, planes)| *planes == opened[0].1),
        "the rows' places show the one patient's amount"
    );
}
