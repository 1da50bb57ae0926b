//! The rules of docs/policy.md and crates/policy/README.md a second time, on the rows that PostgreSQL gives.
//! Generated queries must have just these masks.

use std::collections::{BTreeMap, BTreeSet};

use trefoil_judge::Choices;

use super::generated::{one_of, seeds};
use super::*;

const LEAST: usize = 4;

/// Rows `(who, other, g, k, x, flag)`. Each tells about the patients `who` and `other`.
struct Source {
    rows: &'static str,
    /// The tables that it reads, of which `P`, `E` and `M` are the filtered rows.
    tables: &'static [&'static str],
    /// Whether each patient has one row.
    is_unique: bool,
    /// The rows that each further condition drops.
    dropped: &'static [&'static str],
    /// The rows whose `x` each join or further condition loses. `{x}` says that a row has one.
    lost: &'static [&'static str],
}

const WITHOUT_PATIENT: &str =
    "{encounters} WHERE {x} AND patient_id NOT IN (SELECT patient_id FROM {patients})";

const SOURCES: &[Source] = &[
    Source {
        rows: "SELECT patient_id, patient_id, hospital_id, birth_year % 4, zip3, sex = 'F' FROM {patients}",
        tables: &["patients"],
        is_unique: false,
        dropped: &[],
        lost: &[],
    },
    Source {
        rows: "SELECT patient_id, patient_id, hospital_id, dx_group % 4, length_of_stay, enc_type = 'IP' FROM {encounters}",
        tables: &["encounters"],
        is_unique: false,
        dropped: &[],
        lost: &[],
    },
    Source {
        rows: "SELECT patient_id, patient_id, birth_year % 2, dx_group % 4, length_of_stay, sex = 'M'
               FROM {patients} JOIN {encounters} USING (patient_id)",
        tables: &["patients", "encounters"],
        is_unique: false,
        dropped: &[],
        lost: &[WITHOUT_PATIENT],
    },
    Source {
        rows: "SELECT patient_id, patient_id, MIN(hospital_id), MAX(dx_group) % 4, MAX(length_of_stay), COUNT(*) > 2
               FROM {encounters} GROUP BY 1",
        tables: &["encounters"],
        is_unique: true,
        dropped: &[],
        lost: &[],
    },
    Source {
        rows: "SELECT patient_id, patient_id, COUNT(*) FILTER (WHERE charge > {n}) % 2, MAX(dx_group) % 4, MAX(length_of_stay), COUNT(*) > 2
               FROM {encounters} GROUP BY 1",
        tables: &["encounters"],
        is_unique: true,
        dropped: &["{encounters} WHERE charge <= {n}"],
        lost: &[],
    },
    Source {
        rows: "SELECT patient_id, patient_id, COUNT(CASE WHEN charge > {n} THEN length_of_stay END) OVER (PARTITION BY patient_id) % 2,
               dx_group % 4, length_of_stay, enc_type = 'IP' FROM {encounters}",
        tables: &["encounters"],
        is_unique: false,
        dropped: &["{encounters} WHERE charge <= {n}", "{encounters} WHERE charge <= {n} OR length_of_stay IS NULL"],
        lost: &[],
    },
    Source {
        rows: "SELECT patient_id, patient_id, birth_year % 2, dx_group % 4, length_of_stay, sex = 'M'
               FROM {patients} JOIN {encounters} USING (patient_id) WHERE charge < birth_year - 1910 + 10 * {n}",
        tables: &["patients", "encounters"],
        is_unique: false,
        dropped: &["{patients} JOIN {encounters} USING (patient_id) WHERE charge >= birth_year - 1910 + 10 * {n}"],
        lost: &[
            WITHOUT_PATIENT,
            "{patients} JOIN {encounters} USING (patient_id) WHERE {x} AND charge >= birth_year - 1910 + 10 * {n}",
        ],
    },
    Source {
        rows: "SELECT patient_id, patient_id, hospital_id, dx_group % 4, length_of_stay, enc_type = 'IP' FROM
               (SELECT *, ROW_NUMBER() OVER (PARTITION BY patient_id, enc_type ORDER BY encounter_id) AS n FROM {encounters}) AS t
               WHERE n <= {n}",
        tables: &["encounters"],
        is_unique: false,
        dropped: &["{encounters} GROUP BY patient_id, enc_type HAVING COUNT(*) > {n}"],
        lost: &["(SELECT *, ROW_NUMBER() OVER (PARTITION BY patient_id, enc_type ORDER BY encounter_id) AS n FROM {encounters}) AS t
             WHERE {x} AND n > {n}"],
    },
    Source {
        rows: "SELECT patient_id, patient_id, encounters.hospital_id, dx_group % 4, length_of_stay, enc_type = 'IP'
               FROM {patients} JOIN {medications} USING (patient_id) JOIN {encounters} USING (patient_id)
               WHERE drug_id + 2 < dx_group + {n}",
        tables: &["patients", "medications", "encounters"],
        is_unique: false,
        dropped: &[
            "{patients} JOIN {medications} USING (patient_id) JOIN {encounters} USING (patient_id)
             GROUP BY patient_id HAVING MAX(drug_id) + 2 >= MAX(dx_group) + {n}",
            "{patients} JOIN {medications} USING (patient_id) JOIN {encounters} USING (patient_id)
             GROUP BY patient_id HAVING MIN(drug_id) + 2 >= MIN(dx_group) + {n}",
            "{patients} JOIN {medications} USING (patient_id) JOIN {encounters} USING (patient_id)
             WHERE drug_id + 2 >= dx_group + {n}",
        ],
        lost: &[
            "{encounters} WHERE {x} AND patient_id NOT IN (SELECT patient_id FROM {patients} JOIN {medications} USING (patient_id))",
            "{patients} JOIN {medications} USING (patient_id) JOIN {encounters} USING (patient_id)
             WHERE {x} GROUP BY patient_id HAVING MIN(drug_id) + 2 >= MIN(dx_group) + {n}",
            "{patients} JOIN {medications} USING (patient_id) JOIN {encounters} USING (patient_id)
             WHERE {x} AND drug_id + 2 >= dx_group + {n}",
        ],
    },
    Source {
        rows: "SELECT patient_id, patient_id, hospital_id, dx_group % 4, length_of_stay, enc_type = 'IP' FROM
               (SELECT encounters.*, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY encounters.encounter_id) AS n
                FROM {encounters} JOIN {medications} USING (patient_id)) AS t WHERE n = 1",
        tables: &["encounters", "medications"],
        is_unique: true,
        dropped: &["{encounters} JOIN {medications} USING (patient_id) GROUP BY patient_id HAVING COUNT(*) > 1"],
        lost: &[
            "{encounters} WHERE {x} AND patient_id NOT IN (SELECT patient_id FROM {medications})",
            "(SELECT encounters.*, ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY encounters.encounter_id) AS n
             FROM {encounters} JOIN {medications} USING (patient_id)) AS t WHERE {x} AND n > 1",
        ],
    },
    Source {
        rows: "SELECT patient_id, patient_id, birth_year % 2, dx_group % 4, length_of_stay, enc_type = 'IP'
               FROM {patients} JOIN {encounters} USING (patient_id, hospital_id)
               JOIN {medications} USING (patient_id, hospital_id, encounter_id)",
        tables: &["patients", "encounters", "medications"],
        is_unique: false,
        dropped: &[
            "{patients} JOIN {encounters} USING (patient_id, hospital_id) JOIN {medications} USING (patient_id)
             GROUP BY patient_id, encounters.encounter_id
             HAVING BOOL_AND((encounters.hospital_id, encounters.encounter_id) <> (medications.hospital_id, medications.encounter_id))",
            "{patients} JOIN {encounters} USING (patient_id, hospital_id) JOIN {medications} USING (patient_id)
             GROUP BY patient_id, medications.encounter_id
             HAVING BOOL_AND((encounters.hospital_id, encounters.encounter_id) <> (medications.hospital_id, medications.encounter_id))",
            "{patients} JOIN {encounters} USING (patient_id, hospital_id) JOIN {medications} USING (patient_id)
             WHERE (encounters.hospital_id, encounters.encounter_id) <> (medications.hospital_id, medications.encounter_id)",
        ],
        lost: &[
            WITHOUT_PATIENT,
            "{patients} JOIN {encounters} USING (patient_id) WHERE {x} AND patients.hospital_id <> encounters.hospital_id",
            "{patients} JOIN {encounters} USING (patient_id, hospital_id)
             WHERE {x} AND patient_id NOT IN (SELECT patient_id FROM {medications})",
            "{patients} JOIN {encounters} USING (patient_id, hospital_id) JOIN {medications} USING (patient_id)
             WHERE {x} GROUP BY patient_id, encounters.encounter_id
             HAVING BOOL_AND((encounters.hospital_id, encounters.encounter_id) <> (medications.hospital_id, medications.encounter_id))",
            "{patients} JOIN {encounters} USING (patient_id, hospital_id) JOIN {medications} USING (patient_id)
             WHERE {x} AND (encounters.hospital_id, encounters.encounter_id) <> (medications.hospital_id, medications.encounter_id)",
        ],
    },
    // Only a study allows this one.
    Source {
        rows: "SELECT encounters.patient_id, medications.patient_id, encounters.hospital_id, drug_id % 4, days_supply, enc_type = 'IP'
               FROM {encounters} JOIN {medications} USING (encounter_id)",
        tables: &["encounters", "medications"],
        is_unique: false,
        dropped: &[],
        lost: &[],
    },
];

fn filters(table: &str) -> &'static [&'static str] {
    match table {
        "patients" => &["true", "true", "birth_year < 1990", "birth_year > 1950", "sex <> 'U'"],
        "encounters" => &["true", "true", "charge > 20", "charge > 1", "dx_group <> 7", "hospital_id = 1"],
        _ => &["true", "drug_id > 2"],
    }
}

/// Each cell, whether it takes only the rows with the `flag`, and whether only those with an `x`.
const CELLS: [(&str, bool, bool); 9] = [
    ("COUNT(*)", false, false),
    ("COUNT(DISTINCT who)", false, false),
    ("COUNT(*) FILTER (WHERE flag)", true, false),
    ("COUNT(DISTINCT who) FILTER (WHERE flag)", true, false),
    ("SUM(CASE WHEN flag THEN 1 ELSE 0 END)", true, false),
    ("SUM(x)", false, true),
    ("SUM(x) FILTER (WHERE flag)", true, true),
    ("SUM(x * flag::integer)", true, true),
    ("PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY x)", false, true),
];

/// What is made of the groups `c` and `d`, which have the columns `(g, k, a, b)`. `sets` is `c` with subtotals.
#[derive(Clone, Copy, PartialEq)]
enum Step {
    Formula,
    Having,
    OrderByCell,
    OrderByKeyAndCell,
    Page,
    Total,
    Lag,
    Rank,
    RollUp,
    LookUp,
    Union,
    Constants,
    TotalWithConstants,
    InnerJoin,
    FullJoin,
    GroupingSets,
}

/// Each gives `g`, `k` and one value.
const STEPS: [(Step, &str); 16] = [
    (Step::Formula, "SELECT g, k, COALESCE(a, 0) + COALESCE(b, 0) FROM c ORDER BY 1, 2"),
    (Step::Having, "SELECT g, k, COALESCE(a, 0) FROM c WHERE b % 3 <> 1 ORDER BY 1, 2"),
    (Step::OrderByCell, "SELECT g, k, COALESCE(a, 0) FROM c ORDER BY b DESC, 1, 2 LIMIT 3"),
    (Step::OrderByKeyAndCell, "SELECT g, k, COALESCE(b, 0) FROM c ORDER BY k, b, g"),
    (Step::Page, "SELECT g, k, COALESCE(a, 0) FROM c ORDER BY 2, 1 LIMIT 5"),
    (Step::Total, "SELECT g, k, COALESCE(SUM(a) OVER (PARTITION BY g), 0) FROM c ORDER BY 1, 2"),
    (Step::Lag, "SELECT g, k, COALESCE(LAG(a) OVER (PARTITION BY g ORDER BY k), 0) FROM c ORDER BY 1, 2"),
    (Step::Rank, "SELECT g, k, RANK() OVER (PARTITION BY g ORDER BY a) FROM c ORDER BY 1, 2"),
    (Step::RollUp, "SELECT g, 0, COALESCE(MAX(a), 0) FROM c GROUP BY 1 ORDER BY 1"),
    (Step::LookUp, "SELECT g, k, COALESCE(d.a, 0) FROM c LEFT JOIN d USING (g, k) ORDER BY 1, 2"),
    (
        Step::Union,
        "SELECT g, k, COALESCE(a, 0) FROM c UNION ALL SELECT g, k + 10, COALESCE(a, 0) FROM d ORDER BY 1, 2",
    ),
    (Step::Constants, "SELECT g, k, COALESCE(a, 0) FROM c UNION ALL SELECT 1, 9, 7 ORDER BY 1, 2"),
    (
        Step::TotalWithConstants,
        "SELECT g, k, COALESCE(SUM(a) OVER (PARTITION BY g), 0) FROM (SELECT g, k, a FROM c UNION ALL SELECT 1, 9, 7) AS u ORDER BY 1, 2",
    ),
    (Step::InnerJoin, "SELECT g, k, COALESCE(c.a + d.a, 0) FROM c JOIN d USING (g, k) ORDER BY 1, 2"),
    (Step::FullJoin, "SELECT g, k, COALESCE(d.a, 0) FROM c FULL JOIN d USING (g, k) ORDER BY 1, 2"),
    (Step::GroupingSets, "SELECT g, COALESCE(k, -1), COALESCE(a, 0) FROM sets ORDER BY 1, 2"),
];

/// The `k` of a row of constants, and of a subtotal.
const CONSTANT: i64 = 9;
const SUBTOTAL: i64 = -1;

/// The patients of some rows, on each side.
#[derive(Clone, Default)]
struct Patients([BTreeSet<i64>; 2]);

impl Patients {
    fn of<'r>(rows: impl IntoIterator<Item = &'r Row>) -> Patients {
        let (who, other) = rows.into_iter().map(|row| (row.who, row.other)).unzip();
        Patients([who, other])
    }

    fn together<'p>(each: impl IntoIterator<Item = &'p Patients> + Clone) -> Patients {
        Patients([0, 1].map(|side| each.clone().into_iter().flat_map(|it| it.0[side].clone()).collect()))
    }

    fn count(&self) -> usize {
        self.0[0].len().min(self.0[1].len())
    }
}

#[derive(Clone, Copy)]
struct Row {
    who: i64,
    other: i64,
    has_x: bool,
    flag: bool,
}

struct Cell {
    patients: Patients,
    is_small: bool,
    /// Whether it is small by one of the further conditions of self-service.
    has_few_beside: bool,
}

struct Group {
    patients: Patients,
    cells: [Cell; 2],
}

impl Group {
    fn is_large(&self) -> bool {
        self.patients.count() >= LEAST
    }

    fn hides(&self, cell: usize) -> bool {
        !self.is_large() || self.cells[cell].is_small
    }
}

type Groups = BTreeMap<(i64, i64), Group>;

fn is_few(count: usize) -> bool {
    (1..LEAST).contains(&count)
}

fn number(value: &Option<String>) -> i64 {
    value.as_ref().unwrap().parse().unwrap()
}

/// Some groups, and what they rest on.
struct Cut {
    /// Their query, up to `GROUP BY`.
    text: String,
    groups: Groups,
    subtotals: Groups,
    is_unique: bool,
}

/// Rule 1.
fn cut(choices: &mut Choices, postgres: &mut Postgres, is_self_service: bool) -> Cut {
    let mut ask = |sql: &str| postgres.run(sql).unwrap().unwrap().rows;
    let source = &SOURCES[choices.below(SOURCES.len() - usize::from(is_self_service))];
    let bound = one_of(choices, &["1", "2", "3", "4"]);
    let (table_of_x, has_x) = match source.tables.contains(&"encounters") {
        true => ("encounters", "length_of_stay IS NOT NULL"),
        false => ("patients", "zip3 IS NOT NULL"),
    };
    let texts = [&source.rows].into_iter().chain(source.dropped).chain(source.lost);
    let mut texts = Vec::from_iter(texts.map(|it| it.replace("{n}", bound).replace("{x}", has_x)));
    let (mut filter_drops_few, mut few_lose_x) = (false, false);
    for table in source.tables {
        let filter = one_of(choices, filters(table));
        let filtered = format!("(SELECT * FROM {table} WHERE {filter}) AS {table}");
        texts.iter_mut().for_each(|text| *text = text.replace(&format!("{{{table}}}"), &filtered));
        filter_drops_few |= is_few(
            ask(&format!("SELECT DISTINCT patient_id FROM {table} WHERE ({filter}) IS NOT TRUE")).len(),
        );
        let losing =
            format!("SELECT DISTINCT patient_id FROM {table} WHERE {has_x} AND ({filter}) IS NOT TRUE");
        few_lose_x |= *table == table_of_x && is_few(ask(&losing).len());
    }
    let text = texts.remove(0);
    let lost = texts.split_off(source.dropped.len());
    few_lose_x |=
        lost.iter().any(|rows| is_few(ask(&format!("SELECT DISTINCT patient_id FROM {rows}")).len()));
    filter_drops_few |=
        texts.iter().any(|rows| is_few(ask(&format!("SELECT DISTINCT patient_id FROM {rows}")).len()));
    let in_all_tables =
        Vec::from_iter(source.tables.iter().map(|it| format!("SELECT DISTINCT patient_id FROM {it}")));
    let everybody = ask(&in_all_tables.join(" INTERSECT ")).len();
    let [mut rows, mut summed]: [BTreeMap<(i64, i64), Vec<Row>>; 2] = Default::default();
    for it in ask(&text) {
        let row = Row {
            who: number(&it[0]),
            other: number(&it[1]),
            has_x: it[4].is_some(),
            flag: it[5].as_deref() == Some("t"),
        };
        rows.entry((number(&it[2]), number(&it[3]))).or_default().push(row);
        summed.entry((number(&it[2]), SUBTOTAL)).or_default().push(row);
    }
    let in_any_group = Patients::of(rows.values().flatten()).count();
    // Self-service takes no percentile of pairs of events.
    let cells = CELLS.len() - usize::from(is_self_service && source.tables.contains(&"medications"));
    let asked = [(); 2].map(|()| CELLS[choices.below(cells)]);
    let group = |rows: &Vec<Row>, in_each_group: usize| {
        let own = Patients::of(rows).count();
        let few_are_outside = filter_drops_few
            || [in_each_group - own, everybody.saturating_sub(own), everybody.saturating_sub(in_any_group)]
                .into_iter()
                .any(is_few);
        let cells = asked.map(|(cell, needs_flag, needs_x)| {
            let patients =
                Patients::of(rows.iter().filter(|row| (row.flag || !needs_flag) && (row.has_x || !needs_x)));
            let [passing, failing] =
                [true, false].map(|flag| Patients::of(rows.iter().filter(|row| row.flag == flag)).count());
            let dropped = if cell.contains("DISTINCT") { own - passing } else { failing };
            let few_are_dropped = if cell.contains("x * flag") {
                let zeros = Patients::of(rows.iter().filter(|row| !(row.flag && row.has_x)));
                is_few(zeros.count()) || is_few(own - patients.count())
            } else {
                dropped < LEAST || is_few(own - passing)
            };
            let lose_x = Patients::of(rows.iter().filter(|row| row.has_x && !row.flag)).count();
            let has_few_beside = is_self_service
                && (few_are_outside
                    || needs_flag && few_are_dropped
                    || needs_x && (few_lose_x || needs_flag && is_few(lose_x))
                    || cell.contains("PERCENTILE") && patients.count() < 2 * LEAST);
            let is_small =
                has_few_beside || is_few(patients.count()) || is_self_service && patients.count() == 0;
            Cell { patients, is_small, has_few_beside }
        });
        Group { patients: Patients::of(rows), cells }
    };
    let text = format!(
        "SELECT g, k, {} AS a, {} AS b FROM ({text}) AS r (who, other, g, k, x, flag) GROUP BY",
        asked[0].0, asked[1].0
    );
    let [groups, subtotals] = [rows, summed].map(|rows| {
        let in_each_group = rows.values().map(|rows| Patients::of(rows).count()).sum();
        rows.iter().map(|(key, rows)| (*key, group(rows, in_each_group))).collect()
    });
    Cut { text, groups, subtotals, is_unique: source.is_unique }
}

/// Rules 2 to 4. Gives a query, and what is shown of its answer unless it fails.
fn expected(choices: &mut Choices, postgres: &mut Postgres, is_self_service: bool) -> (String, Option<Rows>) {
    let [Cut { text: first, groups: c, subtotals, is_unique }, Cut { text: second, groups: d, .. }] =
        [(); 2].map(|()| cut(choices, postgres, is_self_service));
    let (step, ending) = STEPS[choices.below(STEPS.len())];
    let sql =
        format!("WITH c AS ({first} g, k), d AS ({second} g, k), sets AS ({first} g, ROLLUP (k)) {ending}");
    let (mut shown, mut fails) =
        (Vec::new(), step == Step::Having && c.values().any(|it| it.is_large() && it.hides(1)));
    fails |= step == Step::OrderByCell && c.values().any(|it| it.is_large() && it.cells[1].has_few_beside);
    for (ours, theirs) in [(&c, &d), (&d, &c)].into_iter().filter(|_| step == Step::InnerJoin) {
        let lacks_a_match = |key| theirs.get(key).map_or(is_self_service, |it| !it.is_large());
        fails |= ours.iter().any(|(key, it)| it.is_large() && lacks_a_match(key));
    }
    for mut row in postgres.run(&sql).unwrap().unwrap().rows {
        let (g, k) = (number(&row[0]), number(&row[1]));
        let partition = Vec::from_iter(c.range((g, 0)..(g + 1, 0)).map(|(_, it)| it));
        let contributing = partition.iter().map(|it| &it.cells[0].patients);
        let largest_is_few =
            (0..2).any(|side| contributing.clone().map(|it| it.0[side].len()).max().is_some_and(is_few));
        let mixed_total_is_small =
            if is_self_service { c.values().any(|it| it.hides(0)) } else { largest_is_few };
        let group = match k {
            CONSTANT => {
                row[2].take_if(|_| step == Step::TotalWithConstants && mixed_total_is_small);
                shown.push(row);
                continue;
            }
            SUBTOTAL => &subtotals[&(g, k)],
            10.. => &d[&(g, k - 10)],
            _ if step == Step::FullJoin => [&c, &d]
                .into_iter()
                .filter_map(|it| it.get(&(g, k)))
                .max_by_key(|it| it.patients.count())
                .unwrap(),
            _ => c.get(&(g, k)).unwrap_or_else(|| partition[0]),
        };
        let own = if step == Step::RollUp {
            Patients::together(partition.iter().map(|it| &it.patients))
        } else {
            group.patients.clone()
        };
        if own.count() < LEAST {
            continue;
        }
        let has_peers = c.iter().any(|(key, it)| key.1 == k && key.0 != g && it.is_large());
        fails |=
            group.hides(1) && (step == Step::OrderByCell || step == Step::OrderByKeyAndCell && has_peers);
        let is_masked = match step {
            Step::Total | Step::Lag | Step::Rank | Step::RollUp if is_self_service => {
                partition.iter().any(|it| it.hides(0))
            }
            Step::Total if !is_unique => largest_is_few,
            Step::TotalWithConstants => mixed_total_is_small,
            Step::GroupingSets => {
                group.hides(0) || is_self_service && k == SUBTOTAL && partition.iter().any(|it| it.hides(0))
            }
            Step::Total | Step::RollUp => is_few(Patients::together(contributing).count()),
            Step::Lag => c.range((g, 0)..(g, k)).next_back().map_or(group, |(_, it)| it).hides(0),
            Step::LookUp | Step::FullJoin => d.get(&(g, k)).map_or(is_self_service, |it| it.hides(0)),
            Step::InnerJoin => group.hides(0) || d[&(g, k)].hides(0),
            Step::Formula => group.hides(0) || group.hides(1),
            Step::OrderByKeyAndCell => group.hides(1),
            Step::Having | Step::OrderByCell | Step::Page | Step::Rank | Step::Union | Step::Constants => {
                group.hides(0)
            }
        };
        row[2].take_if(|_| is_masked);
        shown.push(row);
    }
    (sql, (!fails).then_some(shown))
}

/// Seventy patients in groups of all sizes. One fill in five names another patient's visit.
fn uneven(schema: &Schema, seed: u64) -> Data {
    let (choices, mut tables) = (&mut Choices::random(!seed), [const { Vec::new() }; 3]);
    let skewed = |choices: &mut Choices, values: usize| choices.below(values).min(choices.below(values));
    let amount = |choices: &mut Choices| {
        if choices.chance(25) { String::new() } else { (1 + choices.below(90)).to_string() }
    };
    for who in 0..70 {
        let (hospital, born, sex) =
            (1 + skewed(choices, 3), 1950 + skewed(choices, 45), ["F", "M", "U"][skewed(choices, 3)]);
        tables[0].push(format!("{who},{hospital},{born},{sex},white,{},", amount(choices)));
        for visit in 0..choices.below(6) {
            let (hospital, kind, group) =
                (1 + skewed(choices, 3), ["AV", "IP"][skewed(choices, 2)], 4 + skewed(choices, 4));
            let (id, stay, charge) = (10 * who + visit, amount(choices), 1 + choices.below(90));
            tables[1].push(format!("{who},{hospital},{id},2020-01-01,{stay},{kind},{group},E041,7,{charge}"));
            let taker = if choices.chance(20) { 0 } else { who };
            let fill = format!("{taker},1,{id},2020-01-01,{},{}", 1 + skewed(choices, 6), amount(choices));
            tables[2].extend(choices.chance(50).then_some(fill));
        }
    }
    Data { padding: 0, chunk_len: 512, ..data_of(schema, &tables) }
}

fn has_the_judge_s_masks(disclosure: Disclosure) {
    let (mut wrong, mut outcomes) = (Vec::new(), [0; 3]);
    let first = std::env::var("POLICY_SEED").map_or(0, |seed| seed.parse().unwrap());
    for batch in Vec::from_iter(seeds(110).map(|seed| first + seed)).chunks(250) {
        let mut network = Network::of(disclosure, SCHEMA, |schema| uneven(schema, batch[0]));
        let expect =
            |&seed| expected(&mut Choices::random(seed), &mut network.postgres, !disclosure.shows_zeros);
        let cases = Vec::from_iter(batch.iter().map(expect));
        let answers = network.ask_each_suppressed(cases.iter().map(|(sql, _)| sql));
        for ((seed, (sql, wanted)), got) in batch.iter().zip(cases).zip(answers) {
            if got.as_ref().ok() != wanted.as_ref() || got.as_ref().is_err_and(|why| !why.contains(DOUBT)) {
                wrong.push(format!("seed {seed}: {sql}\n  got {got:?}\n  for {wanted:?}"));
            }
            wanted.iter().flatten().for_each(|row| outcomes[usize::from(row[2].is_none())] += 1);
            outcomes[2] += usize::from(wanted.is_none());
        }
    }
    println!("shown cells, masked cells and failed queries: {outcomes:?}");
    assert!(wrong.is_empty(), "{} are wrong:\n{}", wrong.len(), wrong.join("\n"));
    assert!(!outcomes.contains(&0), "{outcomes:?}");
}

#[test]
fn a_study_has_the_judge_s_masks() {
    has_the_judge_s_masks(Disclosure::approved(LEAST as u32));
}

#[test]
fn self_service_has_the_judge_s_masks() {
    has_the_judge_s_masks(Disclosure::self_service(LEAST as u32));
}
