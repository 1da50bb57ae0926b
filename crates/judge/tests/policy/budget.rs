//! What ordinary questions take of the default budget, and how many rows they get for it.

use trefoil_plan::Query;
use trefoil_schema::Sizes;
use trefoil_wire::Budget;

use super::*;

const MONTH: &str = "DATE_TRUNC('month', admit_date)::date";

/// With a million encounters.
fn planned(sql: &str) -> Query {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let options = Options {
        disclosure: Some(Disclosure::self_service(11)),
        query_bits: Some(Budget::default().query_bits),
        ..Options::default()
    };
    let sizes = Sizes::new(&schema, vec![100_000, 1_000_000, 150_000]);
    let plan = trefoil_plan::compile(&schema, &sizes, &format!("{SUPPRESS} {sql}"), &options);
    plan.unwrap_or_else(|error| panic!("{error}: {sql}"))
}

#[test]
fn thirty_first_questions_fit_in_a_day() {
    let charges = Vec::from_iter(include_str!("first_day.sql").lines().map(|sql| planned(sql).charged_bits));
    assert_eq!(charges.len(), 30);
    assert!(charges.iter().sum::<u64>() <= Budget::default().day_bits, "{charges:?}");
}

#[test]
fn months_that_the_query_bounds_all_get_room_and_others_a_third() {
    let rows = |condition: &str| {
        let sql =
            format!("SELECT {MONTH}, enc_type, COUNT(*) FROM encounters WHERE {condition} GROUP BY 1, 2");
        planned(&sql).result.padded_rows()
    };
    for ten_years in [
        "admit_date BETWEEN DATE '2017-01-01' AND DATE '2026-12-31'",
        "EXTRACT(YEAR FROM admit_date) BETWEEN 2017 AND 2026",
        "EXTRACT(YEAR FROM admit_date) IN (2017, 2018, 2019, 2020, 2021, 2022, 2023, 2024, 2025, 2026)",
        &format!("{MONTH} BETWEEN DATE '2017-01-01' AND DATE '2026-12-01'"),
    ] {
        assert!(rows(ten_years) >= 120 * 5, "{ten_years}");
    }
    assert_eq!(rows("admit_date >= DATE '2025-01-01'"), 45 * 12 * 5 / 3);
}

/// See journal/first-hour.md: the lower charges give nobody a bit that two queries did not give for as much.
#[test]
fn a_page_of_cells_costs_its_keys_alone_and_then_its_cells_alone() {
    let charge = |columns: &str, last: u32, page: &str| {
        let sql =
            format!("SELECT {columns} FROM encounters WHERE dx_group <= {last} GROUP BY dx_group {page}");
        planned(&sql).charged_bits
    };
    let page = charge("dx_group, COUNT(*)", 530, "ORDER BY 1 LIMIT 200");
    assert_eq!(page + 3, charge("dx_group", 530, "") + charge("dx_group, COUNT(*)", 200, ""));
}

#[test]
fn a_prefix_is_free_and_the_rest_of_a_code_is_not() {
    let charge = |key| {
        planned(&format!("SELECT DISTINCT {key} FROM encounters WHERE dx_code LIKE 'E04%' LIMIT 20"))
            .charged_bits
    };
    assert_eq!(charge("dx_code"), charge("SUBSTRING(dx_code FROM 4)"));
    assert_eq!(charge("dx_code"), 3 + 20 * 3 * (4 * 8 + 1));
}
