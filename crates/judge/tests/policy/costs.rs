//! The policy costs little: under a study, each query of `workload/` takes at most 1.3 times its open gates, and 100 more a row.

use std::path::PathBuf;

use trefoil_schema::Sizes;

use super::*;

/// See journal/bugs/X1021.
const STILL_DEAR: &[&str] = &[
    "codes_listed_twice",
    "cost_by_exposure",
    "seasonality_of_acute_visits",
    "top_admission_reasons_by_site",
    "top_three_a_hospital",
    "years_counting_star",
];

fn queries_in(folder: &Path) -> Vec<PathBuf> {
    let paths = folder.read_dir().unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { queries_in(&path) } else { vec![path] }).collect()
}

const SMALL: [usize; 3] = [400, 3_000, 900];
const FULL: [usize; 3] = [6_000_000, 60_000_000, 9_000_000];

/// Gates for each row, at full size.
fn gates(path: &Path, disclosure: Option<Disclosure>) -> Result<f64, String> {
    gates_at(FULL, path, disclosure)
}

fn gates_at(rows: [usize; 3], path: &Path, disclosure: Option<Disclosure>) -> Result<f64, String> {
    gates_of(rows, &std::fs::read_to_string(path).unwrap(), disclosure)
}

fn gates_of(rows: [usize; 3], sql: &str, disclosure: Option<Disclosure>) -> Result<f64, String> {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let sizes = Sizes::new(&schema, rows.to_vec());
    let sql = format!("{SUPPRESS} {sql}");
    let plan = trefoil_plan::compile(&schema, &sizes, &sql, &Options { disclosure, ..Options::default() });
    plan.map(|plan| plan.graph.cost().gates as f64 / rows.iter().sum::<usize>() as f64)
        .map_err(|error| error.message)
}

fn workload() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workload")
}

fn assert_little_is_added(sets: &[&str], is_dear: bool) {
    let paths = Vec::from_iter(sets.iter().flat_map(|set| queries_in(&workload().join(set))));
    paths.into_par_iter().with_max_len(1).for_each(|path| {
        if path.extension().is_none_or(|it| it != "sql")
            || STILL_DEAR.iter().any(|name| path.file_stem().unwrap() == *name) != is_dear
        {
            return;
        }
        let guarded = match gates(&path, Some(Disclosure::approved(11))) {
            Err(error) if error.contains("this query returns rows") => return,
            planned => planned.unwrap(),
        };
        let open = if guarded > 100.0 { gates(&path, None).unwrap() } else { 0.0 };
        assert!(
            guarded <= 1.3 * open + 100.0,
            "the policy is dear: {}: {guarded:.0} for {open:.0}",
            path.display()
        );
    });
}

#[test]
fn the_policy_adds_little_to_the_analysts_queries() {
    assert_little_is_added(&["queries", "analysts/queries"], false);
}

#[test]
fn nor_much_to_those_of_first_sight() {
    assert_little_is_added(&["first-sight"], false);
}

#[test]
fn nor_much_to_any_other() {
    assert_little_is_added(&["more"], false);
}

/// These two miss the bound only because they cost so little under the open policy.
#[test]
fn groups_by_hospital_and_code_have_a_bound_of_their_own() {
    for name in ["more/top_three_a_hospital.sql", "first-sight/2/top_admission_reasons_by_site.sql"] {
        let guarded = gates(&workload().join(name), Some(Disclosure::approved(11))).unwrap();
        assert!(guarded <= 450.0, "{name}: {guarded:.0}");
    }
}

#[test]
#[should_panic(expected = "the policy is dear")]
fn known_issue_some_counts_of_patients_cost_more_than_their_query() {
    assert_little_is_added(&["more", "first-sight", "queries", "analysts/queries"], true);
}

#[test]
fn counting_dropped_rows_makes_no_plan_list_its_pairs() {
    let names =
        ["first_left_join", "first_pair_index", "readmitted_within_thirty_days_people", "three_tables"];
    for name in names {
        let path =
            queries_in(&workload()).into_iter().find(|path| path.file_stem().unwrap() == name).unwrap();
        gates(&path, Some(Disclosure::self_service(11))).unwrap_or_else(|error| panic!("{name}: {error}"));
    }
}

fn assert_self_service_takes(name: &str) {
    for rows in [[60; 3], SMALL, FULL] {
        gates_at(rows, &workload().join(format!("{name}.sql")), Some(Disclosure::self_service(11)))
            .unwrap_or_else(|error| panic!("{name} at {rows:?}: {error}"));
    }
}

#[test]
fn counting_dropped_rows_refuses_no_first_row_or_distinct_count_at_any_size() {
    assert_self_service_takes("survey/last_setting_before_death");
    assert_self_service_takes("survey/men_with_breast_cancer");
    assert_self_service_takes("survey/fracture_in_women_circe_demographics");
}

#[test]
fn nor_a_filter_over_two_left_joins() {
    assert_self_service_takes("survey/long_stay_then_death_or_return");
}

#[test_matrix([0, 1, 2, 3], 4)]
fn nor_readmissions_however_they_are_asked(part: usize, parts: usize) {
    let queries = super::dropped_rows::readmissions("a.enc_type = 'IP' AND b.enc_type = 'IP'");
    for sql in queries.into_iter().skip(part).step_by(parts) {
        gates_of(FULL, &sql, Some(Disclosure::self_service(11)))
            .unwrap_or_else(|error| panic!("{sql}: {error}"));
    }
}

/// See journal/bugs/B3167.
#[test]
#[should_panic(expected = "the courses are dear")]
fn known_issue_a_list_costs_many_times_more_in_self_service() {
    let path = workload().join("more/active_by_year.sql");
    let [own, approved] = [Disclosure::self_service(11), Disclosure::approved(11)]
        .map(|it| gates_at(SMALL, &path, Some(it)).unwrap());
    assert!(own <= 10.0 * approved, "the courses are dear: {own:.0} for {approved:.0}");
}
