//! What common expressions and aggregates cost at full size. Run with `--nocapture` to see the figures.

use trefoil_gates::{Circuit, Cost};
use trefoil_operators::{Faults, Page, Table, aggregate_listed_groups, finish};
use trefoil_schema::{Schema, Sizes};
use trefoil_sql::Rel;

const ROWS: usize = 72 << 20;

fn lower(c: &mut Circuit, faults: &mut Faults, schema: &Schema, rel: &Rel) -> Table {
    match rel {
        Rel::Scan { table, columns } => {
            Table::stored(c, schema, &Sizes::new(schema, vec![0, ROWS, 0]), *table, columns)
        }
        Rel::Filter { input, predicate } => lower(c, faults, schema, input).filter(c, faults, predicate),
        Rel::Project { input, columns } => lower(c, faults, schema, input).project(c, faults, columns),
        Rel::Aggregate { input, keys, aggregates } => {
            let table = lower(c, faults, schema, input);
            aggregate_listed_groups(c, faults, (&table, usize::MAX), keys, aggregates, None)
                .expect("the groups are few")
        }
        _ => panic!("{rel} needs a planner"),
    }
}

/// The cost, and the number of operations that the planner made.
fn cost(sql: &str) -> (Cost, usize) {
    let schema = Schema::parse(include_str!("../../../../workload/schema.sql"), 18).unwrap();
    let statement = trefoil_sql::parse(&schema, sql).unwrap();
    let (rel, page) = match &statement.rel {
        Rel::Sort { input, keys, offset, limit } => (&**input, Page { keys, offset: *offset, limit: *limit }),
        rel => (rel, Page::default()),
    };
    let (mut c, mut faults) = (Circuit::new(), Faults::default());
    let table = lower(&mut c, &mut faults, &schema, rel);
    let result = finish(&mut c, &faults, &table, &statement.fields, page, None);
    let size = c.size();
    (c.finish(&[(result.shape, result.wires)]).cost(), size)
}

#[test]
fn common_queries_keep_to_their_budgets() {
    let count = |condition: &str| format!("SELECT COUNT(*) FROM encounters WHERE {condition}");
    let by = |key: &str, aggregates: &str| {
        format!("SELECT {key}, {aggregates} FROM encounters GROUP BY 1 ORDER BY 1")
    };
    let list = |entry: &dyn Fn(usize) -> String| (0..1000).map(entry).collect::<Vec<_>>().join(", ");
    let codes = list(&|i| format!("'{}{:02}{}'", (b'A' + (i % 26) as u8) as char, i * i % 97, i % 41));
    let mut over = Vec::new();
    for (sql, max_products, max_rounds) in [
        (count("dx_group = 3"), 14, 44),
        (count("dx_group IN (5, 11, 40)"), 22, 44),
        (count("enc_type = 'ED'"), 5, 41),
        (count("admit_date >= DATE '2022-01-01'"), 16, 50),
        (count("admit_date BETWEEN DATE '2019-03-01' AND DATE '2022-06-30'"), 30, 50),
        (count("dx_code LIKE 'E04%'"), 30, 45),
        (count("dx_code LIKE 'E04%' OR dx_code LIKE 'E1%' OR dx_code LIKE 'I5%'"), 37, 45),
        (count("substring(dx_code, 1, 3) = 'E04'"), 58, 49),
        (count("dx_code LIKE '%04_'"), 148, 50),
        (count(&format!("dx_code IN ({codes})")), 1677, 48),
        (count(&format!("provider_id IN ({})", list(&|i| (i * i * 7919 % 40_000).to_string()))), 881, 48),
        (count("EXTRACT(MONTH FROM admit_date) = 2"), 126, 56),
        (count("EXTRACT(YEAR FROM admit_date + length_of_stay) = 2020"), 159, 79),
        (count("admit_date + INTERVAL '6 months' > admit_date + length_of_stay"), 349, 91),
        (count("charge > 1000 * length_of_stay"), 105, 71),
        (by("hospital_id", "COUNT(*)"), 25, 44),
        (by("EXTRACT(YEAR FROM admit_date)", "COUNT(*)"), 69, 46),
        (
            "SELECT EXTRACT(YEAR FROM admit_date), COUNT(*) FROM encounters \
             WHERE EXTRACT(YEAR FROM admit_date) BETWEEN 2018 AND 2024 GROUP BY 1"
                .into(),
            23,
            49,
        ),
        (by("DATE_TRUNC('month', admit_date)", "COUNT(*)"), 564, 72),
        (
            by(
                "CASE WHEN length_of_stay < 3 THEN 'short' WHEN length_of_stay < 10 THEN 'medium' ELSE 'long' END",
                "COUNT(*)",
            ),
            24,
            45,
        ),
        (by("dx_group", "COUNT(*)"), 273, 50),
        ("SELECT dx_group, COUNT(*) FROM encounters GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 10".into(), 274, 69),
        (by("enc_type", "COUNT(*), SUM(charge)"), 189, 51),
        (by("enc_type", "COUNT(*), SUM(charge), AVG(length_of_stay)"), 253, 185),
        (by("enc_type", "SUM(charge * provider_id)"), 1231, 111),
        (by("enc_type", "SUM(patient_id * encounter_id)"), 4007, 180),
        (by("enc_type", "AVG(charge / length_of_stay)"), 6504, 1699),
        (by("enc_type", "SUM(CASE WHEN dx_group = 3 THEN charge / 12 ELSE 0 END)"), 6423, 263),
        (by("EXTRACT(DOW FROM admit_date)", "COUNT(*)"), 52, 53),
        ("SELECT SUM(CASE WHEN enc_type = 'IP' THEN charge ELSE 0 END) FROM encounters".into(), 76, 46),
        (by("dx_group", "SUM(charge)"), 6563, 61),
        (by("hospital_id", "AVG(charge)"), 463, 198),
        (by("enc_type", "MAX(charge)"), 363, 209),
        (by("enc_type", "STDDEV(length_of_stay)"), 295, 582),
        (by("hospital_id", "PERCENTILE_DISC(0.5) WITHIN GROUP (ORDER BY length_of_stay)"), 544, 320),
        ("SELECT MIN(admit_date), MAX(admit_date) FROM encounters".into(), 110, 118),
    ] {
        let (Cost { gates, products, rounds, .. }, size) = cost(&sql);
        let [gates, products] = [gates, products].map(|all| all as f64 / ROWS as f64);
        println!(
            "{gates:7.1} gates {products:7.1} products {rounds:4} rounds {size:7} operations: {sql:.110}"
        );
        if products > f64::from(max_products) || rounds > max_rounds {
            over.push(sql);
        }
    }
    assert!(over.is_empty(), "{over:#?}");
}
