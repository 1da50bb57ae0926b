//! Self-service shows no sum in which a stored value weighs differently for only a few patients.
//!
//! PostgreSQL moves each value that a sum reads up and down by one, and so finds the weight that it has in each row. A few
//! patients with a weight of their own could be subtracted out. This judge knows no function of SQL, and none of the policy's counts.

use trefoil_judge::Choices;

use super::generated::{one_of, seeds};
use super::*;

/// The columns `a`, `b`, `d` and `e` admit NULL, and their twins `ra`, `rb`, `rd` and `re` can be neither NULL nor zero.
fn ddl() -> String {
    let columns = [("", ""), ("r", "NOT NULL")].into_iter().flat_map(|(twin, required)| {
        let numbers = ["a", "b"].map(|name| format!("{twin}{name} INT {required} CHECK ({twin}{name} BETWEEN 1 AND 2000)"));
        let dates = ["d", "e"].map(|name| {
            format!("{twin}{name} DATE {required} CHECK ({twin}{name} BETWEEN DATE '2015-01-01' AND DATE '2030-01-01')")
        });
        numbers.into_iter().chain(dates)
    });
    format!(
        "CREATE TABLE stays (patient_id INT NOT NULL, code SMALLINT NOT NULL, {}, at TIMESTAMP); CREATE INDEX ON stays (patient_id);",
        Vec::from_iter(columns).join(", ")
    )
}

/// Each of 40 patients has two usual stays. So many of them have three more, which are unusual in every column.
fn stays(unusual: usize) -> Network {
    let usual = (0..80).map(|at| {
        let (a, b, day) = (10 + at % 7 * 4, 60 + at % 5 * 4, 10 + at % 3 * 4);
        let (d, e) = (format!("2020-03-{day}"), format!("2020-06-{day}"));
        format!("{},{},{a},,{d},,{a},{b},{d},{e},{d} 08:00:00", at / 2, 1 + at % 2)
    });
    let others = (0..unusual).flat_map(|who| {
        ["777,3,2023-05-05,2019-05-05", ",3,,2020-09-09", "777,,2023-05-05,"]
            .map(|values| format!("{who},9,{values},777,3,2023-05-05,2019-05-05,2023-05-05 08:00:00"))
    });
    let rows = [Vec::from_iter(usual.chain(others))];
    Network::of(Disclosure::self_service(11), &ddl(), |schema| Data {
        padding: 0,
        chunk_len: 256,
        ..data_of(schema, &rows)
    })
}

/// `N` stands for a number, and `D` for a date.
const NUMBERS: &[&str] = &[
    "LEAST(N, 365)",
    "GREATEST(N, 6)",
    "LEAST(N, N)",
    "GREATEST(N, N)",
    "COALESCE(N, N)",
    "COALESCE(N, 0)",
    "COALESCE(N, 30)",
    "(N + N)",
    "(N - N)",
    "(D - D)",
    "(D - D)",
    "(D - DATE '2015-01-01')",
    "ABS(N - 365)",
    "CASE WHEN code = 9 THEN N END",
    "CASE WHEN code = 9 THEN N ELSE N END",
    "CASE WHEN code <> 9 THEN N ELSE 0 END",
    "CASE WHEN code = 1 THEN N ELSE N END",
    "(N * CASE WHEN code = 9 THEN 366 ELSE 1 END)",
    "EXTRACT(YEAR FROM D)::int",
    "EXTRACT(DOY FROM D)::int",
];
const DATES: &[&str] = &[
    "LEAST(D, DATE '2021-01-20')",
    "GREATEST(D, DATE '2019-12-20')",
    "LEAST(D, D + 365)",
    "GREATEST(D, D)",
    "COALESCE(D, D)",
    "COALESCE(D, DATE '2024-04-04')",
    "(D + N)",
    "(DATE '2016-02-02' + N)",
    "CASE WHEN code = 9 THEN D END",
    "CASE WHEN code = 9 THEN D ELSE D END",
    "CASE WHEN code = 1 THEN D ELSE D END",
];

/// A `form` with a value for each of its places. The columns that it reads are in braces.
fn filled(choices: &mut Choices, form: &str, depth: usize) -> String {
    let words = form.split_inclusive(|it: char| !it.is_alphanumeric()).map(|word| {
        let (name, end) = word.split_at(word.trim_end_matches(|it: char| !it.is_alphanumeric()).len());
        let (forms, columns) = match name {
            "N" => (NUMBERS, ["a", "b", "ra", "ra", "rb"]),
            "D" => (DATES, ["d", "e", "rd", "rd", "re"]),
            _ => return word.to_owned(),
        };
        if depth == 0 || choices.chance(40) {
            return format!("{{{}}}{end}", one_of(choices, &columns));
        }
        let form = one_of(choices, forms);
        filled(choices, form, depth - 1) + end
    });
    words.collect()
}

/// Whether a `column`, at some of its places in the `value`, has one weight for 1 to 10 patients, and any for somebody.
fn has_rare_weight(
    postgres: &mut Postgres,
    value: &str,
    column: &str,
    is_moved: impl Fn(usize) -> bool,
) -> bool {
    let [less, same, more] = [-1, 0, 1].map(|by| {
        let moved = |(at, part): (usize, &str)| match part == column && is_moved(at) {
            true => format!("({part} + {by})"),
            false => part.to_owned(),
        };
        format!("COALESCE({}, 0)", String::from_iter(value.split(['{', '}']).enumerate().map(moved)))
    });
    let sql = format!(
        "SELECT {more} - {same}, {same} - {less}, COUNT(DISTINCT patient_id) FROM stays WHERE {column} IS NOT NULL GROUP BY 1, 2"
    );
    let rows = postgres.run(&sql).unwrap().unwrap().rows;
    let weights = Vec::from_iter(
        rows.iter().map(|row| [0, 1, 2].map(|at| row[at].as_ref().unwrap().parse::<i64>().unwrap())),
    );
    // At a tie, or at the turn of a year, a value has no one weight.
    weights.iter().all(|[up, down, _]| up == down)
        && weights.iter().any(|&[weight, ..]| weight != 0)
        && weights.iter().any(|&[.., patients]| patients < 11)
}

/// A column that has a rare weight in the whole `value`, and at one of its places by itself. Two places that each divide
/// the patients into large groups can still single one out, as two large cells can.
fn rare_weight<'v>(postgres: &mut Postgres, value: &'v str) -> Option<&'v str> {
    let mut columns = value.split(['{', '}']).enumerate().skip(1).step_by(2);
    let found = columns.find(|&(place, column)| {
        has_rare_weight(postgres, value, column, |at| at == place)
            && has_rare_weight(postgres, value, column, |_| true)
    });
    found.map(|(_, column)| column)
}

#[test_matrix([0, 1, 2, 3], 4)]
fn no_shown_sum_weighs_a_value_otherwise_for_a_few(part: u64, parts: u64) {
    let (mut networks, mut wrong, mut outcomes) = ([1, 10, 20].map(stays), Vec::new(), [0; 2]);
    for seed in seeds(600).filter(|seed| seed % parts == part) {
        let choices = &mut Choices::random(seed);
        let form = one_of(choices, NUMBERS);
        let value = filled(choices, form, 1 + seed as usize / 4 % 2);
        let sql = match choices.below(3) {
            0 => "SELECT SUM(x) FROM (SELECT patient_id, SUM(#) AS x FROM stays GROUP BY 1) AS own",
            _ => "SELECT SUM(#) FROM stays",
        };
        let (sql, network) =
            (sql.replace('#', &value.replace(['{', '}'], "")), &mut networks[choices.below(3)]);
        let is_shown = match network.ask(&format!("{SUPPRESS} {sql}")) {
            Ok(rows) => rows[0][0].is_some(),
            Err(why) if why.contains("refused by the disclosure policy") => continue,
            Err(why) => panic!("seed {seed}: {sql}: {why}"),
        };
        outcomes[usize::from(is_shown)] += 1;
        let column = is_shown.then(|| rare_weight(&mut network.postgres, &value)).flatten();
        wrong.extend(column.map(|column| format!("seed {seed}: {column} in {sql}")));
    }
    assert!(wrong.is_empty(), "{} are wrong:\n{}", wrong.len(), wrong.join("\n"));
    assert!(outcomes.iter().all(|count| *count >= 25), "masked and shown: {outcomes:?}");
}

const COHORT: &str = "(SELECT patient_id, MIN(rd) AS t0 FROM stays GROUP BY 1) AS cohort
    LEFT JOIN (SELECT patient_id, MIN(e) AS t1 FROM stays WHERE e > DATE '2020-01-01' GROUP BY 1) AS events USING (patient_id)";

/// See journal/bugs/S5301 and S5302.
#[test]
fn person_time_and_caps_are_shown_once_enough_patients_have_each_alternative() {
    let queries = [
        &format!("SELECT SUM(LEAST(t1, t0 + 365) - t0) FROM {COHORT}"),
        &format!("SELECT SUM(COALESCE(t1, t0 + 2000) - t0) FROM {COHORT}"),
        "SELECT SUM(LEAST(d, DATE '2021-01-01') - DATE '2020-01-01') FROM stays",
        "SELECT SUM(x - DATE '2020-01-01') FROM (SELECT patient_id, MAX(LEAST(rd, DATE '2021-01-01')) AS x FROM stays GROUP BY 1) AS own",
        "SELECT SUM(LEAST(ra, 365)) FROM stays",
        "SELECT SUM(COALESCE(CASE WHEN code = 9 THEN a END, rb)) FROM stays",
        "SELECT SUM(x - rd) FROM (SELECT rd, LEAD(d, 2, rd + 365) OVER (PARTITION BY patient_id ORDER BY rd, d, code) AS x FROM stays) AS gaps",
        "SELECT COUNT(DISTINCT CASE WHEN code = 9 THEN ra ELSE rb END) FROM stays",
    ];
    stays(10).hides(&queries);
    stays(11).answers(&queries);
}

/// See journal/bugs/S5303.
#[test]
fn a_part_of_a_date_is_no_plainer_than_the_date() {
    let (mut network, weighed) = (stays(11), "ra * CASE WHEN code = 9 THEN 366 ELSE 1 END");
    for date in [format!("DATE '2000-01-01' + {weighed}"), format!("rd + MAKE_INTERVAL(days => {weighed})")] {
        for part in ["YEAR", "MONTH", "DOY"] {
            network.declines(
                "not plainly bounded",
                &[&format!("SELECT SUM(EXTRACT({part} FROM {date})) FROM stays")],
            );
        }
    }
    let choice = "SELECT MEDIAN(EXTRACT(YEAR FROM CASE WHEN code = 9 THEN rd ELSE re END)) FROM stays";
    network.declines("a choice among several values", &[choice]);
    network.answers(&[
        "SELECT SUM(EXTRACT(YEAR FROM rd) - rb), SUM(EXTRACT(YEAR FROM rd + ra)) FROM stays",
        "SELECT SUM(EXTRACT(YEAR FROM at) - rb), SUM(EXTRACT(MONTH FROM at)) FROM stays",
        "SELECT SUM(EXTRACT(YEAR FROM COALESCE(at, rd)) - rb), SUM(EXTRACT(YEAR FROM at + INTERVAL '3 months')) FROM stays",
        "SELECT SUM(EXTRACT(YEAR FROM LEAST(at, TIMESTAMP '2022-01-01'))) FROM (SELECT at FROM stays UNION ALL SELECT at FROM stays) AS twice",
    ]);
}

/// Forty patients have two rows each, in which `x` is 30 and 40. Twenty have a `y`, which is 5 for the `first` and else 900.
fn two_rows(first: usize) -> Network {
    let ddl = "CREATE TABLE t (patient_id INT NOT NULL, x INT NOT NULL CHECK (x BETWEEN 1 AND 999), y INT CHECK (y BETWEEN 1 AND 999));
               CREATE INDEX ON t (patient_id);";
    let y = |who| {
        [(first, "5"), (20 + first, "900")].into_iter().find(|(end, _)| who < *end).map_or("", |(_, y)| y)
    };
    let rows =
        [Vec::from_iter((0..60).flat_map(|who| [format!("{who},30,"), format!("{who},40,{}", y(who))]))];
    Network::of(Disclosure::self_service(11), ddl, |schema| data_of(schema, &rows))
}

/// See journal/bugs/S5560, S5561 and S5562.
#[test]
fn rows_that_lose_or_tie_pad_no_way() {
    let of_own = |total: &str| {
        format!("SELECT SUM(v) FROM (SELECT patient_id, {total} AS v FROM t GROUP BY 1) AS own")
    };
    let queries = [
        &of_own("MIN(COALESCE(y, x))")[..],
        &of_own("MIN(COALESCE(y, 100))"),
        "SELECT SUM(v) FROM (SELECT MIN(COALESCE(y, x)) OVER (PARTITION BY patient_id) AS v FROM t) AS own",
        "SELECT SUM(LEAST(y, 900)) FROM t",
    ];
    two_rows(1).hides(&queries);
    two_rows(11).answers(&queries);
}

/// See journal/bugs/B6542.
#[test]
fn a_few_at_the_cap_count_with_those_beyond_it() {
    let ddl = "CREATE TABLE t (patient_id INT NOT NULL, days INT CHECK (days BETWEEN 0 AND 999)); CREATE INDEX ON t (patient_id);";
    let rows = [Vec::from_iter((1..=60).map(|who| format!("{who},{who}")))];
    let mut network = Network::of(Disclosure::self_service(11), ddl, |schema| data_of(schema, &rows));
    for sql in [
        "SELECT SUM(#) FROM t",
        "SELECT AVG(v) FROM (SELECT patient_id, SUM(#) AS v FROM t GROUP BY 1) AS own",
    ] {
        for value in
            ["LEAST(days, 12)", "LEAST(days, 49)", "GREATEST(days, 30)", "GREATEST(LEAST(days, 40), 20)"]
        {
            network.answers(&[&sql.replace('#', value)]);
        }
        for value in ["LEAST(days, 11)", "LEAST(days, 50)", "GREATEST(days, 50)"] {
            network.hides(&[&sql.replace('#', value)]);
        }
    }
}
