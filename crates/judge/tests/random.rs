//! Generated queries, and the workload's, against PostgreSQL. `judge random` replays and shrinks a failure.

use std::path::Path;

use test_case::test_matrix;
use trefoil_judge::{Class, Data, Oracle, Trials, Verdict, crashes, mangled};

fn check(class: Class, count: u64, scale: usize) {
    check_under(None, class, count, scale);
}

fn check_under(min_cell: Option<u32>, class: Class, count: u64, scale: usize) {
    check_trials(&Trials { class, seed: 0, count, scale, padding: None, min_cell });
}

fn check_trials(trials: &Trials) {
    let summary = trials.run(8, 1).unwrap();
    let schema = Oracle::open().unwrap().schema;
    println!("{:?}: {summary}", trials.class);
    assert!(summary.failures.is_empty(), "{summary}\n{}", summary.failures[0].report(&schema));
    assert!(
        (summary.unjudged.len() + summary.rejected) * 100 <= summary.right,
        "{summary}: {:?}",
        summary.unjudged
    );
    assert!(summary.right >= trials.least_right(), "too few are right: {summary}");
}

fn check_part(class: Class, total: u64, part: u64, parts: u64) {
    let [seed, end] = [part, part + 1].map(|part| total * part / parts);
    check_trials(&Trials { class, seed, count: end - seed, scale: 1, padding: None, min_cell: None });
}

#[test_matrix([0, 1, 2, 3], 4)]
fn random_cohort_queries_are_answered_as_postgresql_answers_them(part: u64, parts: u64) {
    check_part(Class::Cohort, 1920, part, parts);
}

#[test]
fn random_cohort_queries_are_answered_so_on_larger_tables() {
    check(Class::Cohort, 160, 30);
}

#[test_matrix([0, 1], 2)]
fn random_general_queries_are_answered_as_postgresql_answers_them(part: u64, parts: u64) {
    check_part(Class::General, 480, part, parts);
}

#[test]
fn random_queries_of_the_rules_shapes_are_answered_as_postgresql_answers_them() {
    check(Class::Shapes, 60, 1);
}

#[test]
fn the_policy_lets_a_share_of_random_queries_be_answered() {
    check_under(Some(2), Class::Shapes, 40, 1);
    check_under(Some(2), Class::Cohort, 80, 2);
}

/// These shapes are too few among the others to be met often.
mod shape {
    use super::*;

    fn check(name: &'static str) {
        check_under(None, Class::Shape(name, false), 40, 1);
        check_under(Some(2), Class::Shape(name, false), 10, 1);
    }

    #[test]
    fn without_weights() {
        check("without weights");
    }

    #[test]
    fn repeated_rows() {
        check("repeated rows");
    }

    #[test]
    fn choices_between_rows() {
        check("choices between rows");
    }

    #[test]
    fn needless_duplicates() {
        check("needless duplicates");
    }

    #[test]
    fn between_two_rows() {
        check("between two rows");
    }

    #[test]
    fn windows_over_pairs() {
        check("windows over pairs");
    }

    #[test]
    fn tests_of_extremes() {
        check("tests of extremes");
    }

    #[test]
    fn tested_aggregates() {
        check("tested aggregates");
    }

    #[test]
    fn least_keys_of_groups() {
        check("least keys of groups");
    }

    #[test]
    fn first_from_a_day() {
        check("first from a day");
    }

    #[test]
    fn summed_quotients() {
        check("summed quotients");
    }

    #[test]
    fn totals_of_groups() {
        check("totals of groups");
    }

    #[test]
    fn shares_of_groups() {
        check("shares of groups");
    }

    #[test]
    fn stays_among_other_rows() {
        check("stays among other rows");
    }

    #[test]
    fn three_tied_rows() {
        check("three tied rows");
    }

    #[test]
    fn sides_apart() {
        check("sides apart");
    }

    #[test]
    fn chosen_index_dates() {
        check("chosen index dates");
    }

    #[test]
    fn halves_of_a_left_join() {
        check("halves of a left join");
    }

    #[test]
    fn periods_between() {
        check("periods between");
    }

    #[test]
    fn narrow_bands() {
        check("narrow bands");
    }

    #[test]
    fn adjacent_windows() {
        check("adjacent windows");
    }

    #[test]
    fn pairs_of_rows() {
        check("pairs of rows");
    }

    #[test]
    fn ceilings() {
        check("ceilings");
    }

    #[test]
    fn windows_by_kind() {
        check("windows by kind");
    }

    #[test]
    fn few_picked_values() {
        check("few picked values");
    }

    #[test]
    fn groups_of_two_rows() {
        check("groups of two rows");
    }

    #[test]
    fn groups_of_a_key() {
        check("groups of a key");
    }

    #[test]
    fn listed_codes_and_weeks() {
        check("listed codes and weeks");
    }

    #[test]
    fn sparse_codes() {
        check("sparse codes");
    }

    #[test]
    fn told_by_groups() {
        check("told by groups");
    }

    #[test]
    fn ranks_of_keys() {
        check("ranks of keys");
    }

    #[test]
    fn groups_as_constants() {
        check("groups as constants");
    }

    #[test]
    fn cases_together() {
        check("cases together");
    }

    #[test]
    fn texts_of_few_rows() {
        check("texts of few rows");
    }

    #[test]
    fn widths_of_bands() {
        check("widths of bands");
    }

    #[test]
    fn implied_conditions() {
        check("implied conditions");
    }

    #[test]
    fn sorts_within_runs() {
        check("sorts within runs");
    }

    #[test]
    fn tiles() {
        check("tiles");
        check_under(None, Class::Shape("tiles", false), 40, 4);
    }

    /// A random schema may not list the column's values, so only this test draws the shape.
    #[test]
    fn joined_texts_of_a_listed_column() {
        check("joined texts of a listed column");
    }

    #[test]
    fn counts_of_distinct_rows() {
        check("counts of distinct rows");
    }

    #[test]
    fn bounded_branches() {
        check("bounded branches");
        check_under(None, Class::Shape("bounded branches", false), 60, 4);
    }

    #[test]
    fn percentiles_of_sorted_groups() {
        check("percentiles of sorted groups");
        check_under(None, Class::Shape("percentiles of sorted groups", false), 40, 8);
    }

    #[test]
    fn groups_with_a_row() {
        check("groups with a row");
    }

    #[test]
    fn large_groups() {
        check("large groups");
        check_under(None, Class::Shape("large groups", false), 60, 8);
    }
}

#[test]
fn random_queries_on_random_schemas_are_answered_as_postgresql_answers_them() {
    let trials =
        Trials { class: Class::Schemas, seed: 0, count: 200, scale: 1, padding: None, min_cell: None };
    let summary = trials.run(4, 0).unwrap();
    let mut failures: Vec<_> =
        summary.failures.iter().map(|failure| (failure.seed, &failure.verdict)).collect();
    // docs/sql.md says that this is refused, and the generator does not know which of its texts are padded.
    failures.retain(
        |(_, verdict)| !matches!(verdict, Verdict::Refused(why) if why.starts_with("a CHAR(n) beside")),
    );
    assert!(failures.is_empty() && summary.right >= 190, "{summary}: {failures:?}");
}

#[test]
fn the_workload_is_answered_as_postgresql_answers_it() {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workload/queries");
    let mut oracle = Oracle::open().unwrap();
    for seed in 0..6 {
        oracle.load(&Data::hostile(&oracle.schema, seed, 1)).unwrap();
        for file in ["cohort", "general"].iter().flat_map(|class| folder.join(class).read_dir().unwrap()) {
            let path = file.unwrap().path();
            let verdict = oracle.judge(&std::fs::read_to_string(&path).unwrap()).unwrap();
            assert!(
                matches!(verdict, Verdict::Right { .. }),
                "{} on data {seed}: {verdict:?}",
                path.display()
            );
        }
    }
}

#[test]
fn damaged_queries_do_not_crash_the_planner() {
    let schema = Oracle::open().unwrap().schema;
    for sql in (0..400).map(mangled) {
        assert!(!crashes(&schema, &sql), "{sql}");
    }
}

#[test]
fn a_refusal_by_the_policy_does_not_hide_that_postgresql_failed() {
    let mut oracle = Oracle::open().unwrap();
    oracle.load(&Data::hostile(&oracle.schema, 1, 1)).unwrap();
    oracle.plain = oracle.plain.guarded(Some(2));
    let verdict = oracle.judge("SELECT birth_year FROM patients").unwrap();
    assert!(matches!(verdict, Verdict::Declined(_)), "{verdict:?}");
    let verdict = oracle.judge("SELECT birth_year / 0 FROM patients").unwrap();
    assert!(matches!(verdict, Verdict::Unjudged(_)), "{verdict:?}");
}

/// See journal/bugs/X3870.
#[test]
fn a_dear_formula_of_many_possible_groups_is_judged() {
    let trials = Trials {
        class: Class::General,
        seed: 373_030_585,
        count: 1,
        scale: 1,
        padding: None,
        min_cell: None,
    };
    assert_eq!(trials.run(1, 0).unwrap().right, 1);
}
