//! What `explain` says of sorts, and whole physical plans.

use trefoil_plan::{Options, Purpose, Query, Sort, compile};
use trefoil_schema::{Order, Schema, Sizes};

fn plan(sql: &str) -> Query {
    let schema = Schema::parse(include_str!("../../../workload/schema.sql"), 18).unwrap();
    // Stored orders would spare some of these sorts.
    let mut sizes = Sizes::new(&schema, vec![60_000, 600_000, 90_000]);
    sizes.structures.retain(|structure| !matches!(structure.order, Order::Sorted { .. }));
    compile(&schema, &sizes, sql, &Options { prints_plans: true, ..Options::default() }).unwrap()
}

fn first_large_sort(sql: &str) -> Sort {
    plan(sql).sorts().find(|sort| sort.is_large).unwrap_or_else(|| panic!("no sort in {sql}")).clone()
}

#[test]
fn a_sort_within_a_plan_by_scans_is_marked() {
    let query = plan("SELECT encounter_id, COUNT(*) FROM encounters GROUP BY 1");
    assert!(query.sorts().any(|sort| sort.purpose == Purpose::Group && sort.is_large));
}

#[test]
fn groups_that_could_not_be_sent_get_a_room_of_their_own() {
    let schema = Schema::parse(include_str!("../../../workload/schema.sql"), 18).unwrap();
    let sizes = Sizes::new(&schema, vec![600_000, 6_000_000, 900_000]);
    let rows = |sql| compile(&schema, &sizes, sql, &Options::default()).unwrap().result.padded_rows();
    assert_eq!(rows("SELECT LEFT(dx_code, 5), SUM(charge) FROM encounters GROUP BY 1"), 1 << 16);
    assert_eq!(rows("SELECT dx_code, SUM(charge) FROM encounters GROUP BY 1 LIMIT 100000"), 100_000);
    assert!(rows("SELECT dx_code FROM encounters GROUP BY 1") >= 6_000_000);
}

#[test]
fn a_sort_names_its_cause_and_a_way_out() {
    let sort = first_large_sort("SELECT COUNT(*) FROM encounters e JOIN medications m USING (encounter_id)");
    assert_eq!((sort.purpose, sort.cause.as_str()), (Purpose::Join, "the join is not on the indexed key"));
    assert!(sort.advice.unwrap().contains("indexed key"));
}

#[test]
fn no_advice_names_a_clause_that_the_query_lacks() {
    let advice = |end| first_large_sort(&format!("SELECT charge FROM encounters {end}")).advice.unwrap();
    assert!(advice("ORDER BY 1").contains("ORDER BY"));
    assert!(!advice("").contains("ORDER BY") && !advice("LIMIT 100000").contains("ORDER BY"));
}

#[test]
fn a_condition_with_no_rule_is_quoted() {
    let sql = "SELECT COUNT(*) FROM encounters a JOIN encounters b
               ON a.patient_id = b.patient_id AND a.charge * b.charge > 1000";
    let sorts: Vec<Sort> = plan(sql).sorts().cloned().collect();
    assert!(
        sorts.iter().any(|sort| sort.purpose == Purpose::Join && sort.cause.contains(".charge * ")),
        "{sorts:?}"
    );
}

#[test]
fn a_cohort_query_has_a_physical_plan_and_no_sort() {
    let query = plan(
        "SELECT COUNT(DISTINCT e.patient_id) FROM encounters e JOIN medications m USING (patient_id)
         WHERE e.dx_group = 98 AND m.drug_id = 861 AND m.start_date - e.admit_date BETWEEN 0 AND 90",
    );
    assert_eq!(query.sorts().count(), 0);
    insta::assert_snapshot!(query.physical_plans.join("\n"), @r"
    %0 = filter (medications AND drug_id = 861)
    %1 = scan Exists %0 in days 0..90
    %2 = filter (encounters AND dx_group = 98 AND %1)
    %3 = scan Exists %2
    %4 = filter (first_of_key AND %3)
    %5 = 1
    Sum by 0 keys of rows %4 (%5)
    ");
}

#[test]
fn a_sort_for_groups_says_which_part_of_the_query_needs_it() {
    let median = "PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY charge)";
    for (sql, cause, advice) in [
        ("SELECT dx_code, COUNT(DISTINCT patient_id) FROM encounters GROUP BY 1", "by a text", "with IN"),
        (
            "SELECT provider_id, COUNT(*) FROM encounters GROUP BY 1",
            "too many possible values",
            "lists of values",
        ),
        (
            "SELECT enc_type, COUNT(DISTINCT encounter_id) FROM encounters GROUP BY 1",
            "distinct values",
            "COUNT(*)",
        ),
        (
            "SELECT dx_group, enc_type, SUM(charge) FROM encounters GROUP BY 1, 2",
            "2650 groups",
            "values of interest",
        ),
        (
            &format!(
                "SELECT sex, ROUND({median}) FROM encounters JOIN patients USING (patient_id) GROUP BY 1"
            ),
            "percentile",
            "one row",
        ),
    ] {
        let query = plan(sql);
        let sort =
            query.sorts().filter(|sort| sort.is_large && sort.purpose != Purpose::Order).last().expect(sql);
        assert!(
            sort.cause.contains(cause) && sort.advice.as_ref().unwrap().contains(advice),
            "{sort:?} in {sql}"
        );
    }
}

/// See journal/bugs/B4300.
#[test]
fn an_order_by_a_narrow_column_makes_no_join_on_a_wide_one_dearer() {
    let ddl = include_str!("../../../workload/schema.sql");
    let without = ddl.replace("CREATE INDEX encounters_by_hospital", "--");
    let sql = "SELECT COUNT(DISTINCT m.patient_id) FROM medications m
        JOIN encounters e USING (patient_id, hospital_id, encounter_id) WHERE m.drug_id = 7";
    let [with_order, without_order] = [ddl, &without].map(|ddl| {
        let schema = Schema::parse(ddl, 18).unwrap();
        let sizes = Sizes::new(&schema, vec![6_000_000, 60_000_000, 9_000_000]);
        let gates = compile(&schema, &sizes, sql, &Options::default()).unwrap().graph.cost().gates;
        (sizes.orders_of(0).count(), gates)
    });
    assert!(
        with_order.0 > without_order.0 && with_order.1 <= without_order.1,
        "{with_order:?} {without_order:?}"
    );
}
