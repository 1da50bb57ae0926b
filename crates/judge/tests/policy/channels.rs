//! A value that only a small cell has shows in no mask, gap, order or error: changing it changes no bit of the result.

use trefoil_judge::Choices;

use super::generated::{one_of, seeds, seeds_of_part};
use super::suppression::is_part_of;
use super::*;

/// Cells `(z)` of the victim's area, which a table's filter picks.
const PICKED: [&str; 4] = [
    "SELECT zip3 AS z FROM patients WHERE VICTIM GROUP BY 1",
    "SELECT SUM(zip3) AS z FROM patients WHERE VICTIM GROUP BY sex",
    "SELECT zip3 AS z FROM patients WHERE VICTIM AND zip3 = 231 GROUP BY 1",
    "SELECT zip3 AS z FROM patients JOIN encounters USING (patient_id) WHERE VICTIM GROUP BY zip3, dx_group",
];
/// The same, without one.
const UNPICKED: [&str; 4] = [
    "SELECT SUM(zip3) FILTER (WHERE VICTIM) AS z FROM patients",
    "SELECT CASE WHEN VICTIM THEN zip3 END AS z FROM patients GROUP BY 1",
    "SELECT SUM(zip3) FILTER (WHERE VICTIM) AS z FROM patients GROUP BY sex",
    "SELECT CASE WHEN VICTIM THEN zip3 END AS z FROM patients JOIN encounters USING (patient_id) GROUP BY 1, dx_group",
];
/// Rows `(g)` to hold them against.
const LISTS: [&str; 2] = [
    "SELECT g FROM generate_series(229, 233) AS s (g)",
    "SELECT birth_year - 1720 AS g FROM patients WHERE sex = 'F' GROUP BY 1",
];
/// Rows `(g, z)` of both. The first four keep every row of the list.
const MEETINGS: [&str; 13] = [
    "SELECT g, 0 AS z FROM list UNION ALL SELECT z, z FROM own",
    "SELECT g, z FROM list LEFT JOIN own ON z = g",
    "SELECT g, z FROM list LEFT JOIN own ON z <= g",
    "SELECT COALESCE(g, z) AS g, z FROM list FULL JOIN own ON z = g",
    "SELECT g, z FROM own LEFT JOIN list ON z <= g",
    "SELECT COALESCE(g, z - 9) AS g, z FROM list FULL JOIN (SELECT z + 9 AS z FROM own) AS o ON z = g",
    "SELECT g, z FROM list, own",
    "SELECT g, z FROM list JOIN own ON z = g OR z IS NULL",
    "SELECT g, (SELECT z FROM own WHERE z = g) AS z FROM list",
    "SELECT (SELECT g FROM list WHERE g <= z - 1) AS g, z FROM own",
    "SELECT g, (g IN (SELECT z FROM own))::integer + 230 AS z FROM list",
    "SELECT g, 0 AS z FROM list WHERE NOT EXISTS (SELECT 1 FROM own WHERE z = g)",
    "SELECT z AS g, z FROM own",
];
const FAILING: [&str; 5] = [
    "1 / (z - 231)",
    "1 / (g - 231)",
    "SQRT(230 - z)",
    "CASE WHEN z = g THEN 1 % (g - 231) END",
    "EXTRACT(MONTH FROM MAKE_DATE(2020, z::integer - 218, 1))",
];
/// What is made of them. All keep every row.
const READERS: [&str; 6] = [
    "SELECT g, z FROM met",
    "SELECT g, COUNT(*) OVER (PARTITION BY g) FROM met",
    "SELECT g, RANK() OVER (PARTITION BY g > 231 ORDER BY g) FROM met",
    "SELECT g, RANK() OVER (ORDER BY z) FROM met",
    "SELECT g, LAG(g) OVER (PARTITION BY z = 231 ORDER BY g) FROM met",
    "SELECT g, SUM(z) OVER (ORDER BY g) FROM met UNION ALL SELECT 0, 0",
];
/// More, which only a study allows.
const AGGREGATES: [&str; 4] = [
    "SELECT g, COUNT(*) FROM met GROUP BY 1",
    "SELECT g, SUM(z) FROM (SELECT * FROM met UNION ALL SELECT 0, 0) AS t GROUP BY 1",
    "SELECT g, COUNT(h) FROM met LEFT JOIN (VALUES (230), (231)) AS b (h) ON h <= g GROUP BY 1",
    "SELECT g, MAX(r) FROM (SELECT g, DENSE_RANK() OVER (ORDER BY g) AS r FROM met) AS t GROUP BY 1",
];
/// More, which can fail.
const FORMULAS: [&str; 9] = [
    "SELECT g, FAILING FROM met",
    "SELECT g FROM met ORDER BY FAILING, g LIMIT 99",
    "SELECT g FROM met WHERE COALESCE(FAILING, 0) < 999",
    "SELECT g, SUM(FAILING) OVER () FROM met",
    "SELECT g, FAILING FROM met UNION ALL SELECT 0, 0",
    "SELECT a.g, b.h FROM met AS a LEFT JOIN (VALUES (1), (2)) AS b (h) ON h = FAILING",
    "SELECT g FROM met, (SELECT COUNT(*) AS n FROM patients) AS t WHERE n > FAILING",
    "SELECT g, SUM(1 / (g - 231)) FILTER (WHERE z = 231) OVER () FROM met",
    "SELECT a.g, b.h FROM met AS a LEFT JOIN (VALUES (1), (2)) AS b (h) ON z = 230 + h AND h > 1 / (g - 231)",
];
/// Whether a small row is on a page is one bit, which may show. But not if a filter has picked it.
const PAGE: &str = "SELECT * FROM (SELECT g FROM met ORDER BY g LIMIT 3) AS t ORDER BY g DESC";

fn query(choices: &mut Choices, parts: [&[&str]; 4]) -> String {
    let [own, list, met, reader] = parts.map(|options| one_of(choices, options));
    format!("WITH own AS ({own}), list AS ({list}), met AS ({met}) {reader}")
        .replace("FAILING", one_of(choices, &FAILING))
        .replace("VICTIM", VICTIM)
}

fn shows_no_small_cell(disclosure: Disclosure, query: fn(&mut Choices) -> String) {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    // Every list has both areas. Whether there is any small row at all can show, in the masks of a window.
    let networks = [230, 231].map(|zip| {
        let mut data = data(&schema);
        data.tables[0][0][5] = Datum::Integer(zip);
        Plain::new(&schema, &data).unwrap()
    });
    let is_answered = |seed: &u64| {
        let sql = format!("{SUPPRESS} {}", query(&mut Choices::random(*seed)));
        let outcomes = networks.each_ref().map(|plain| {
            let options = Options { disclosure: Some(disclosure), ..plain.options.clone() };
            plain.open(&sql, &options).map(|(_, planes)| planes).map_err(|error| error.to_string())
        });
        assert!(outcomes[0] == outcomes[1], "seed {seed}: {sql}");
        outcomes[0].is_ok()
    };
    let answered = seeds(60).into_par_iter().filter(is_answered).count() as u64;
    assert!(2 * answered > seeds(60).end, "only {answered} were planned");
}

#[test]
fn in_self_service_no_mask_or_gap_shows_a_small_cell() {
    shows_no_small_cell(Disclosure::self_service(11), |choices| match choices.chance(15) {
        true => query(choices, [&PICKED, &LISTS, &MEETINGS, &[PAGE]]),
        false => query(choices, [&[PICKED, UNPICKED].concat(), &LISTS, &MEETINGS, &READERS]),
    });
}

#[test]
fn in_self_service_no_error_shows_a_small_cell() {
    shows_no_small_cell(Disclosure::self_service(11), |choices| {
        query(choices, [&[PICKED, UNPICKED].concat(), &LISTS, &MEETINGS, &FORMULAS])
    });
}

/// Where zeros are shown, a count of the victim in each area tells as much as any of these.
#[test]
fn under_a_study_that_hides_zeros_no_mask_gap_or_rank_shows_a_small_cell() {
    shows_no_small_cell(Disclosure { shows_zeros: false, ..Disclosure::approved(11) }, |choices| {
        let own = [&PICKED[..2], &UNPICKED].concat();
        // An aggregate of large cells and a small one is large.
        match choices.chance(40) {
            true => query(choices, [&own, &LISTS[..1], &MEETINGS[..4], &AGGREGATES]),
            false => query(choices, [&own, &LISTS, &MEETINGS[..4], &READERS]),
        }
    });
}

#[test_matrix([0, 1, 2, 3], 4)]
fn a_small_cell_takes_no_row_from_a_list_and_changes_no_number(part: usize, parts: usize) {
    let mut network = Network::new(Disclosure::approved(11));
    let (seeds, mut answered, mut wrong) = (seeds_of_part(90, part, parts), 0, Vec::new());
    for &seed in &seeds {
        let (disclosure, more) = match seed % 3 {
            0 => (Disclosure::self_service(11), &[FORMULAS[0], FORMULAS[3], FORMULAS[4]][..]),
            1 => (Disclosure::approved(11), &AGGREGATES[..]),
            _ => (Disclosure { shows_zeros: false, ..Disclosure::approved(11) }, &AGGREGATES[..]),
        };
        network.disclosure = disclosure;
        let own = [PICKED, UNPICKED].concat();
        let sql =
            query(&mut Choices::random(seed), [&own, &LISTS, &MEETINGS[..4], &[&READERS, more].concat()]);
        let Ok(whole) = network.postgres.run(&sql).unwrap() else { continue };
        let rows = match network.ask(&format!("{SUPPRESS} {sql}")) {
            Err(error) if error.contains("by the disclosure policy") => continue,
            outcome => outcome.unwrap_or_else(|error| panic!("seed {seed}: {sql}: {error}")),
        };
        answered += 1;
        let has = |area: &str| rows.iter().any(|row| row[0].as_deref() == Some(area));
        let has_all = has("230") && has("231");
        if !has_all || !is_part_of(rows.clone(), whole.rows) {
            wrong.push(format!("seed {seed}: {sql}: {rows:?}"));
        }
    }
    assert!(wrong.is_empty(), "{}", wrong.join("\n"));
    assert!(3 * answered > seeds.len(), "only {answered} were answered");
}

#[test]
fn a_scalar_subquery_of_groups_is_answered_if_all_its_keys_are_fixed() {
    let of = |key: &str, value: &str| {
        format!(
            "SELECT (SELECT n FROM (SELECT {key} AS k, COUNT(*) AS n FROM patients GROUP BY 1) AS c WHERE k {value})"
        )
    };
    let network = Network::new(Disclosure::self_service(11));
    network.shows(&[
        (&of("sex", "= 'F'"), "29"),
        (&of("birth_year", "= 1900"), "?"),
        (&of("birth_year % 2", "= 1"), "20"),
        (&of("sex = 'F'", ""), "29"),
        (&of("sex = 'F'", "= false"), "11"),
        (&of("death_date IS NULL", ""), "40"),
        (&of("NULLIF(sex, 'M')", "IS NULL"), "11"),
        (&of("CASE WHEN sex = 'F' THEN 'women' ELSE 'men' END", "= 'women'"), "29"),
        (&of("CASE WHEN sex = 'F' THEN 'women' ELSE 'men' END", "= 'men'"), "11"),
    ]);
    network.declines("a scalar subquery", &[&format!("{SUPPRESS} {}", of("sex", "< 'M'"))]);
}

/// Groups of which only the men's have a small one.
const BY_KIND: &str =
    "(SELECT sex, dx_group, COUNT(*) AS n FROM patients JOIN encounters USING (patient_id) GROUP BY 1, 2)";

fn commonest(from: &str) -> String {
    format!(
        "SELECT sex, dx_group FROM (SELECT sex, dx_group, RANK() OVER (PARTITION BY sex ORDER BY n DESC) AS r FROM {from}) AS t
         WHERE r = 1"
    )
}

#[test]
fn a_join_that_adds_denominators_spreads_no_small_row_to_other_partitions() {
    let by_sex = "(SELECT sex, COUNT(*) AS m FROM patients GROUP BY 1) AS b";
    let network = Network::new(Disclosure::self_service(11));
    for from in [
        format!("{BY_KIND} AS a"),
        format!("{BY_KIND} AS a JOIN {by_sex} USING (sex)"),
        format!("{by_sex} JOIN {BY_KIND} AS a USING (sex)"),
        format!("{BY_KIND} AS a JOIN (SELECT COUNT(*) AS m FROM patients) AS b ON n < 9 * m"),
    ] {
        let ranks = format!(
            "SELECT sex, dx_group, RANK() OVER (PARTITION BY sex ORDER BY n DESC) FROM {from} ORDER BY 1, 2"
        );
        network.shows(&[(&ranks, "F 3 1; F 4 2; M 3 ?; M 4 ?")]);
        // The men's commonest is large too.
        network.declines(DOUBT, &[&format!("{SUPPRESS} {}", commonest(&from))]);
    }
}

#[test]
fn a_window_that_is_masked_in_all_partitions_empties_no_answer_silently() {
    let united =
        |more: &str| commonest(&format!("({more} UNION ALL SELECT 'U', 1, COUNT(*) FROM medications) AS a"));
    let large = "SELECT sex, 0 AS dx_group, COUNT(*) AS n FROM patients GROUP BY 1";
    for disclosure in
        [Disclosure::self_service(11), Disclosure { shows_zeros: false, ..Disclosure::approved(11) }]
    {
        let network = Network::new(disclosure);
        network.declines(DOUBT, &[&format!("{SUPPRESS} {}", united(BY_KIND))]);
        network.shows(&[(&format!("{} ORDER BY 1", united(large)), "F 0; M 0; U 1")]);
    }
}
