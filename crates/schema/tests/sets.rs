//! The declarations of partitions and of stored sets.

use trefoil_schema::{Definition, Schema, Sizes};

const TIDEWATER: &str = include_str!("../../../workload/schema.sql");

fn stored(ddl: &str, rows: &[usize]) -> Vec<String> {
    let schema = Schema::parse(ddl, 18).unwrap();
    schema.check_declarations().unwrap();
    Sizes::new(&schema, rows.to_vec()).sets_of(0).map(|(_, rows)| rows.set.describe(&schema)).collect()
}

#[test]
fn the_partitioned_workload_only_adds_to_the_other() {
    assert!(include_str!("../../../workload/partitioned.sql").starts_with(TIDEWATER));
}

#[test]
fn without_a_declaration_the_smaller_tables_are_stored_once_that_pays() {
    assert_eq!(stored(TIDEWATER, &[6_000_000, 60_000_000, 18_000_000]), ["patients, medications"]);
    assert_eq!(stored(TIDEWATER, &[6000, 60_000, 18_000]), [""; 0]);
    // Both small tables have projections.
    assert_eq!(stored(TIDEWATER, &[6_000_000, 60_000_000, 9_000_000]), [""; 0]);
    assert_eq!(stored(TIDEWATER, &[6_000_000, 60_000_000, 60_000_000]), [""; 0]);
    let declared = format!(
        "{TIDEWATER} COMMENT ON INDEX any_name IS 'Trefoil: STORE Patients (sex); store encounters;';"
    );
    assert_eq!(stored(&declared, &[6_000_000, 60_000_000, 9_000_000]), ["patients"]);
}

#[test]
fn a_bad_declaration_is_refused_with_its_cause() {
    let partition = |column| format!("COMMENT ON COLUMN {column} IS 'trefoil: partition';");
    let store = |text: &str| format!("COMMENT ON INDEX patients_by_patient IS 'trefoil: store {text}';");
    for (comments, cause) in [
        (partition("encounters.dx_group"), "at most 16 values"),
        (partition("encounters.dx_code"), "at most 16 values"),
        (partition("encounters.kind"), "there is no column kind"),
        (partition("patients.sex") + &partition("patients.race"), "one listed column and one date"),
        (
            partition("patients.sex") + "COMMENT ON COLUMN patients.sex IS 'trefoil: sensitive';",
            "neither sensitive",
        ),
        ("CREATE TABLE t (d DATE);".to_owned() + &partition("t.d"), "at most 256 years"),
        (store("visits"), "hospitals fill no table visits"),
        (store("patients (age)"), "there is no column age"),
        (store("patients, patients"), "different tables"),
        (store("patients; medications"), "Expected: `store`"),
        (store("encounters WHERE enc_type = ''IP''"), "only compare the partitions of encounters"),
        (store(&["patients"; 9].join("; store ")), "more than 8 stored sets"),
    ] {
        let outcome =
            Schema::parse(&format!("{TIDEWATER}{comments}"), 18).and_then(|it| it.check_declarations());
        assert!(
            outcome.as_ref().is_err_and(|error| error.to_string().contains(cause)),
            "{comments}: {outcome:?}"
        );
    }
}

#[test]
fn whoever_signs_a_new_partition_is_told_what_becomes_public() {
    let definition = |ddl: &str| Definition { ddl: ddl.into(), hospitals: 18, capacities: Vec::new() };
    let partitioned =
        definition(&format!("{TIDEWATER} COMMENT ON COLUMN encounters.enc_type IS 'trefoil: partition';"));
    let changes = definition(TIDEWATER).changes_to(&partitioned).unwrap();
    assert!(
        matches!(&changes[..], [only] if only.to_string().starts_with("encounters.enc_type becomes a partition: the parties"))
    );
}
