//! Duplicates that cannot matter are never made: a query whose reader ignores them lists no pairs at full size.

use std::ops::Range;

use trefoil_judge::{Choices, Class, SCHEMA, query};
use trefoil_plan::{Disclosure, Options, compile};
use trefoil_schema::{Schema, Sizes};

/// Those of the `queries` that list pairs on an open network, or under the policy.
fn listing_pairs(queries: impl IntoIterator<Item = String>) -> Vec<String> {
    let schema = Schema::parse(SCHEMA, 18).unwrap();
    let sizes = Sizes::new(&schema, vec![6_000_000, 60_000_000, 9_000_000]);
    let lists_pairs = |(place, sql): &(usize, String)| {
        let disclosure =
            (place % 2 == 1).then(|| Disclosure { suppresses: true, ..Disclosure::approved(11) });
        match compile(&schema, &sizes, sql, &Options { disclosure, ..Options::default() }) {
            Err(error) if error.to_string().contains("the disclosure policy") => false,
            planned => planned.unwrap_or_else(|error| panic!("{error}\n{sql}")).lists_pairs,
        }
    };
    queries.into_iter().enumerate().filter(lists_pairs).map(|(_, sql)| sql).collect()
}

fn check_generated(seeds: Range<u64>) {
    let generated = |seed| query(&mut Choices::random(seed), Class::Shape("needless duplicates", false));
    let listing = listing_pairs(seeds.map(generated));
    assert!(listing.is_empty(), "{}", listing.join(";\n"));
}

#[test]
fn no_generated_query_that_ignores_duplicates_lists_pairs() {
    std::thread::scope(|scope| {
        (0..4).for_each(|part| _ = scope.spawn(move || check_generated(part * 25..part * 25 + 25)))
    });
}

#[test]
fn choices_windows_and_third_rows_list_no_pairs() {
    let queries = include_str!("scans/duplicates.sql").split_terminator(";\n");
    let listing = listing_pairs(queries.flat_map(|sql| [sql.to_owned(), sql.to_owned()]));
    assert!(listing.is_empty(), "{}", listing.join(";\n"));
}

/// The property would say nothing if no plan were ever found to list pairs.
#[test]
fn a_median_of_the_days_between_pairs_lists_them() {
    let sql = "SELECT PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY m.start_date - e.admit_date) \
               FROM encounters e JOIN medications m USING (patient_id)";
    assert_eq!(listing_pairs([sql.to_owned()]), [sql]);
}
