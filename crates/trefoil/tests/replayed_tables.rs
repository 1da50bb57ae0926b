//! Random statements on saved tables. After each, a table has the rows that PostgreSQL gives when it replays that
//! table's statements, each among the versions that its names meant.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use ::postgres::{Client, SimpleQueryMessage};
use rand::prelude::*;
use trefoil_judge::Postgres;

use crate::postgres::Proxy;
use crate::support::Network;

/// Every table and view has these columns too.
const SCHEMA: &str = "CREATE TABLE s (p INT NOT NULL, c INT NOT NULL); CREATE INDEX ON s (p);";
const TABLES: [&str; 3] = ["a", "b", "d"];
const EXTRACT: Name = Name { name: "e", is_temporary: false };
const STEPS: usize = 30;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Name {
    is_temporary: bool,
    name: &'static str,
}

fn lasting(name: &'static str) -> Name {
    Name { name, is_temporary: false }
}

type Scope = BTreeMap<Name, Relation>;
type Table = Rc<Vec<Statement>>;

#[derive(Clone, PartialEq)]
enum Relation {
    View(Query),
    Table(Table),
}

#[derive(Clone, PartialEq)]
struct Query {
    sql: String,
    reads: Vec<Name>,
}

#[derive(Clone, PartialEq)]
struct Statement {
    /// What comes before the query. A table's first rows are inserted too.
    head: &'static str,
    query: Query,
    is_first: bool,
    /// What it reads, also through views, but for the table's own earlier rows.
    scope: Scope,
    extract: Option<Table>,
}

const INSERT: &str = "INSERT INTO {}";
const DELETE: &str = "DELETE FROM {} WHERE";

/// All that these `names` read, as `meant` has it.
fn closure(names: &[Name], meant: &mut impl FnMut(Name) -> Option<Relation>) -> Scope {
    let mut scope = Scope::new();
    for &name in names {
        if let Some(relation) = meant(name) {
            if let Relation::View(view) = &relation {
                scope.extend(closure(&view.reads, meant));
            }
            scope.insert(name, relation);
        }
    }
    scope
}

/// The rows of a `table`, each as its two numbers with a comma.
fn replayed(judge: &mut Postgres, own: Name, table: &Table) -> Vec<String> {
    let create = |Name { name, is_temporary }, rows: &[String]| {
        let name = format!("{}.{name}", if is_temporary { "pg_temp" } else { "public" });
        let insertions = rows.iter().map(|row| format!("INSERT INTO {name} VALUES ({row});"));
        format!("CREATE TABLE {name} (p INT, c INT); {}", String::from_iter(insertions))
    };
    let mut rows = Vec::new();
    for Statement { head, query, is_first, scope, extract } in table.iter() {
        let filter = extract.as_ref().map_or("true".to_owned(), |extract| {
            let patients = replayed(judge, EXTRACT, extract).into_iter().map(|row| format!(", ({row})"));
            format!("p IN (SELECT column1 FROM (VALUES (-1, 0){}) e)", String::from_iter(patients))
        });
        let target = if *is_first { lasting("made") } else { own };
        let mut steps = vec![(target.is_temporary, false, create(target, &rows))];
        for (&name, relation) in scope {
            steps.push(match relation {
                Relation::Table(source) => {
                    (name.is_temporary, false, create(name, &replayed(judge, name, source)))
                }
                Relation::View(view) => (false, true, format!("CREATE VIEW {} AS {};", name.name, view.sql)),
            });
        }
        // The lasting tables come first, and the views are bound before a temporary table hides any.
        steps.sort();
        let (steps, head) =
            (String::from_iter(steps.into_iter().map(|step| step.2)), head.replace("{}", target.name));
        let script = format!(
            "BEGIN; CREATE VIEW s AS SELECT * FROM network WHERE {filter}; {steps} {head} {}",
            query.sql
        );
        judge.execute(&script).expect(&script);
        let answer = judge.run(&format!("SELECT p || ', ' || c FROM {} ORDER BY p, c", target.name));
        rows = answer.unwrap().unwrap().rows.into_iter().flatten().flatten().collect();
        judge.execute("ROLLBACK").unwrap();
    }
    rows
}

/// The `table` on the `present` sources. One that is gone is read as it was.
fn renewed(own: Name, table: &Table, present: &Scope) -> Table {
    let renewed = |statement: &Statement| {
        let mut meant = |name| match statement.scope.get(&name) {
            Some(Relation::Table(replaced)) if name == own => {
                Some(Relation::Table(renewed(own, replaced, present)))
            }
            then => present.get(&name).filter(|_| name != own).or(then).cloned(),
        };
        let extract = match (&statement.extract, present.get(&EXTRACT)) {
            (Some(_), Some(Relation::Table(now))) => Some(now.clone()),
            (then, _) => then.clone(),
        };
        Statement { scope: closure(&statement.query.reads, &mut meant), extract, ..statement.clone() }
    };
    Rc::new(table.iter().map(renewed).collect())
}

struct Run<'a> {
    random: StdRng,
    proxy: Client,
    judge: &'a mut Postgres,
    present: Scope,
    /// The versions to which `REVERT TABLE` may lead.
    earlier: BTreeMap<Name, Vec<Table>>,
    script: String,
    /// How many refreshes and reverts have changed a table's rows.
    effects: &'a mut [usize; 2],
}

impl Run<'_> {
    /// The error's message and hint, if there is one.
    fn attempt(&mut self, sql: &str) -> Result<Vec<SimpleQueryMessage>, String> {
        self.script += &format!("{sql};\n");
        self.proxy.simple_query(sql).map_err(|error| error.as_db_error().unwrap().to_string())
    }

    fn execute(&mut self, sql: &str) -> Vec<SimpleQueryMessage> {
        self.attempt(sql).unwrap_or_else(|error| panic!("{}{error}", self.script))
    }

    fn table(&self, name: Name) -> Option<Table> {
        if let Relation::Table(table) = self.present.get(&name)? { Some(table.clone()) } else { None }
    }

    /// What a name means in the session.
    fn meant(&self, name: &'static str) -> Name {
        Name { name, is_temporary: self.present.contains_key(&Name { name, is_temporary: true }) }
    }

    fn tables(&self) -> Vec<Name> {
        TABLES
            .into_iter()
            .map(|name| self.meant(name))
            .filter(|name| self.present.contains_key(name))
            .collect()
    }

    fn check(&mut self, name: Name) {
        let Some(table) = self.table(name).filter(|_| name != EXTRACT) else { return };
        let schema = if name.is_temporary { "" } else { "public." };
        let answer = self.execute(&format!("SELECT p, c FROM {schema}{} ORDER BY p, c", name.name));
        let rows = Vec::from_iter(answer.iter().filter_map(|message| match message {
            SimpleQueryMessage::Row(row) => Some(format!("{}, {}", row.get(0)?, row.get(1)?)),
            _ => None,
        }));
        assert_eq!(rows, replayed(self.judge, name, &table), "{}", self.script);
    }

    fn query(&mut self, sources: &[Name]) -> Query {
        let mut source = || {
            *sources
                .choose(&mut self.random)
                .filter(|_| self.random.random_bool(0.8))
                .unwrap_or(&lasting("s"))
        };
        let (one, other) = (source(), source());
        let (x, y, k) = (one.name, other.name, self.random.random_range(0..3));
        let (sql, reads) = match self.random.random_range(0..6) {
            0 => (format!("SELECT p, c FROM {x} WHERE p % 3 <> {k}"), vec![one]),
            1 => (format!("SELECT p, {k} AS c FROM {x}"), vec![one]),
            2 | 3 => (format!("SELECT p, c FROM {x} AS {y}"), vec![one]),
            4 => (format!("SELECT p, c FROM s WHERE c IN (SELECT c FROM {y})"), vec![other]),
            _ => (format!("WITH {y} AS (SELECT {k} AS p, {k} AS c) SELECT p, c FROM {y}"), Vec::new()),
        };
        Query { sql, reads }
    }

    fn sources(&self) -> Vec<Name> {
        let views = ["v", "w"].map(lasting).into_iter().filter(|view| self.present.contains_key(view));
        views.chain(self.tables()).collect()
    }

    /// Runs a statement on the table `own`, perhaps under the extract. Without a `head` it makes the table.
    fn fill(&mut self, own: Name, head: Option<&'static str>, query: Query) {
        let extract = self.table(EXTRACT).filter(|_| own != EXTRACT && self.random.random_bool(0.5));
        let temporary = if own.is_temporary { "TEMP" } else { "" };
        let sql = match head {
            None if own == EXTRACT => {
                format!("CREATE OR REPLACE EXTRACT e WITH (max_rows = 99) AS SELECT p FROM ({}) q", query.sql)
            }
            None => format!("CREATE OR REPLACE {temporary} TABLE {} AS {}", own.name, query.sql),
            Some(head) => format!("{} {}", head.replace("{}", own.name), query.sql),
        };
        self.execute(&if extract.is_some() {
            format!("SET extract = 'e'; {sql}; RESET extract")
        } else {
            sql
        });
        let mut meant = |name| self.present.get(&name).filter(|_| name != own || head.is_none()).cloned();
        let scope = closure(&query.reads, &mut meant);
        let statement =
            Statement { head: head.unwrap_or(INSERT), query, is_first: head.is_none(), scope, extract };
        let before = self.table(own);
        let mut statements = before.as_deref().filter(|_| head.is_some()).cloned().unwrap_or_default();
        statements.push(statement);
        let earlier = self.earlier.entry(own).or_default();
        match before {
            Some(before) => earlier.push(before),
            None => earlier.clear(),
        }
        self.present.insert(own, Relation::Table(Rc::new(statements)));
        self.check(own);
    }

    fn replace_views(&mut self) {
        let tables = Vec::from_iter(self.tables().into_iter().filter(|name| !name.is_temporary));
        let views = [("v", self.query(&tables)), ("w", self.query(&[lasting("v")]))];
        self.execute("DROP VIEW IF EXISTS w; DROP VIEW IF EXISTS v");
        for (name, view) in views {
            self.execute(&format!("CREATE VIEW {name} AS {}", view.sql));
            self.present.insert(lasting(name), Relation::View(view));
        }
    }

    fn refresh(&mut self, mut names: Vec<Name>) {
        names.shuffle(&mut self.random);
        let listed = Vec::from_iter(names.iter().map(|name| name.name)).join(", ");
        match self.attempt(&format!("REFRESH TABLE {listed}")) {
            Err(error) => {
                assert!(
                    error.contains("KEEP SOURCES") && !error.contains("cannot be made"),
                    "{}{error}",
                    self.script
                );
                self.execute(&format!("REFRESH TABLE {listed} KEEP SOURCES"));
            }
            Ok(_) => {
                // Each round brings one more link of a chain up to date. A circle is refreshed only if nothing changes.
                let before = self.present.clone();
                for _ in &names {
                    for &name in &names {
                        let Relation::Table(table) = &before[&name] else { unreachable!() };
                        self.present.insert(name, Relation::Table(renewed(name, table, &self.present)));
                    }
                }
                for &name in &names {
                    let (Relation::Table(then), Some(now)) = (&before[&name], self.table(name)) else {
                        unreachable!()
                    };
                    let earlier = self.earlier.entry(name).or_default();
                    if replayed(self.judge, name, then) != replayed(self.judge, name, &now) {
                        self.effects[0] += 1;
                        earlier.push(then.clone());
                    } else if *then != now {
                        // The rows do not tell whether that counts as a change of sources.
                        earlier.clear();
                    }
                }
            }
        }
        names.into_iter().for_each(|name| self.check(name));
    }

    fn revert(&mut self, name: Name) {
        let Some(earlier) = self.earlier.get_mut(&name).and_then(Vec::pop) else { return };
        match self.attempt(&format!("REVERT TABLE {}", name.name)) {
            // A table of constants has no way back, nor has one that was visibly emptied.
            Err(error) => {
                assert!(
                    error.contains("has no INSERT") && self.present.contains_key(&name),
                    "{}{error}",
                    self.script
                );
                self.earlier.remove(&name);
            }
            Ok(_) => {
                let rows = self.table(name).map(|table| replayed(self.judge, name, &table));
                self.effects[1] += usize::from(rows != Some(replayed(self.judge, name, &earlier)));
                self.present.insert(name, Relation::Table(earlier));
            }
        }
        self.check(name);
    }

    fn drop_table(&mut self, name: Name) {
        let is_read =
            |relation: &Relation| matches!(relation, Relation::View(view) if view.reads.contains(&name));
        if !self.present.values().any(is_read)
            && let Some(Relation::Table(table)) = self.present.remove(&name)
        {
            self.execute(&format!(
                "DROP {} {}",
                if name == EXTRACT { "EXTRACT" } else { "TABLE" },
                name.name
            ));
            self.earlier.entry(name).or_default().push(table);
            self.earlier.retain(|dropped, _| *dropped != name || !name.is_temporary);
        }
    }

    /// A source of the table gets a row that a `DELETE` has just ruled out, and the table is refreshed.
    fn outdate_a_deletion(&mut self, name: Name, k: u32) {
        let Some(table) = self.table(name) else { return };
        let mut sources = self.tables();
        sources.retain(|source| *source != name && table.iter().any(|it| it.scope.contains_key(source)));
        let Some(&source) = sources.choose(&mut self.random) else { return };
        let constants = |sql: String| Query { sql, reads: Vec::new() };
        self.fill(name, Some(DELETE), constants(format!("c = {k}")));
        self.fill(source, Some(INSERT), constants(format!("VALUES ({}, {k}), ({k}, {})", k + 1, k + 1)));
        self.refresh(vec![name]);
    }

    fn step(&mut self) {
        let name = TABLES[self.random.random_range(0..TABLES.len())];
        let (name, k) = (self.meant(name), self.random.random_range(0..3));
        let query = self.query(&self.sources());
        let constants = |sql: String| Query { sql, reads: Vec::new() };
        match self.random.random_range(0..28) {
            0..3 => self.revert(name),
            3 => self.fill(Name { is_temporary: true, ..name }, None, query),
            4 => self.fill(EXTRACT, None, query),
            5 | 6 => self.replace_views(),
            choice if choice < 9 || !self.present.contains_key(&name) => self.fill(name, None, query),
            9..12 => self.fill(name, Some(INSERT), query),
            12 | 13 => self.fill(name, Some(INSERT), constants(format!("VALUES ({k}, {k})"))),
            14..17 => self.fill(name, Some(DELETE), constants(format!("c = {k}"))),
            17 => {
                let sql = format!("c = {k} AND p IN (SELECT p FROM ({}) q)", query.sql);
                self.fill(name, Some(DELETE), Query { sql, ..query });
            }
            24.. => self.outdate_a_deletion(name, k),
            18 => self.drop_table(if k == 0 { EXTRACT } else { name }),
            _ => {
                let mut names = BTreeSet::from_iter(self.refreshable());
                names.retain(|other| *other == name || self.random.random_bool(0.5));
                self.refresh(names.into_iter().collect());
            }
        }
    }

    fn refreshable(&self) -> Vec<Name> {
        self.tables().into_iter().chain(self.table(EXTRACT).map(|_| EXTRACT)).collect()
    }
}

/// Each seed has a session of its own, and ends with a night's upload and a refresh of all its tables.
fn replays(seeds: std::ops::Range<u64>) {
    let network = Network::with_schema(SCHEMA, &["--hospitals", "1"]);
    let (proxy, mut judge, mut effects) = (Proxy::start(&network), Postgres::start().unwrap(), [0; 2]);
    judge.load("CREATE TABLE network (p INT, c INT)").unwrap();
    let night = |judge: &mut Postgres, batch: &str, rows: &str| {
        network.upload_files(1, batch, &[("s", &format!("p,c\n{rows}"))]).succeeds();
        judge.copy("network", &network.path().join("s.csv")).unwrap();
    };
    night(&mut judge, "first", "0,0\n1,0\n1,1\n2,2\n3,1\n4,2\n");
    for seed in seeds {
        let (present, earlier, script) = Default::default();
        let (random, judge, effects) = (StdRng::seed_from_u64(seed), &mut judge, &mut effects);
        let mut run = Run { random, proxy: proxy.connect(), judge, present, earlier, script, effects };
        run.script = format!("-- Seed {seed}.\n");
        (0..STEPS).for_each(|_| run.step());
        run.present.clone().into_keys().for_each(|name| run.check(name));
        night(run.judge, &format!("night-{seed}"), &format!("{},{}\n", seed % 7, seed % 3));
        run.present
            .clone()
            .into_keys()
            .filter(|name| name.is_temporary)
            .for_each(|name| run.drop_table(name));
        if !run.refreshable().is_empty() {
            run.refresh(run.refreshable());
        }
        run.execute("DROP VIEW IF EXISTS w; DROP VIEW IF EXISTS v; DROP TABLE IF EXISTS a, b, d; DROP EXTRACT IF EXISTS e");
    }
    assert!(effects.iter().all(|&count| count > 0), "{effects:?}");
}

#[test]
fn tables_have_the_rows_of_their_replayed_statements() {
    replays(0..4);
}

#[test]
#[ignore = "takes many minutes"]
fn tables_have_the_rows_of_their_replayed_statements_for_many_seeds() {
    let first = std::env::var("SEED").map_or(100, |seed| seed.parse().unwrap());
    replays(first..first + 40);
}
