//! The declarations of partitions and of stored sets.

use trefoil_schema::{Definition, Schema, Sizes};

const WORKLOAD: &str = include_str!("../../../workload/schema.sql");

/// Without its caps and its stored set.
fn tidewater() -> &'static str {
    WORKLOAD.split("-- Caps:").next().unwrap()
}

fn stored(ddl: &str, rows: &[usize]) -> Vec<String> {
    let schema = Schema::parse(ddl, 18).unwrap();
    schema.check_declarations().unwrap();
    Sizes::new(&schema, rows.to_vec()).sets_of(0).map(|(_, rows)| rows.set.describe(&schema)).collect()
}

#[test]
fn the_partitioned_workload_only_adds_to_the_other() {
    assert!(include_str!("../../../workload/partitioned.sql").starts_with(WORKLOAD));
}

#[test]
fn without_a_declaration_the_smaller_tables_are_stored_once_that_pays() {
    let tidewater = tidewater();
    assert_eq!(stored(tidewater, &[6_000_000, 60_000_000, 18_000_000]), ["patients, medications"]);
    assert_eq!(stored(tidewater, &[6000, 60_000, 18_000]), [""; 0]);
    // Both small tables have projections.
    assert_eq!(stored(tidewater, &[6_000_000, 60_000_000, 9_000_000]), [""; 0]);
    assert_eq!(stored(tidewater, &[6_000_000, 60_000_000, 60_000_000]), [""; 0]);
    let declared = format!(
        "{tidewater} COMMENT ON INDEX any_name IS 'Trefoil: STORE Patients (sex); store encounters;';"
    );
    assert_eq!(stored(&declared, &[6_000_000, 60_000_000, 9_000_000]), ["patients"]);
}

#[test]
fn a_bad_declaration_is_refused_with_its_cause() {
    let tidewater = tidewater();
    let partition = |column| format!("COMMENT ON COLUMN {column} IS 'trefoil: partition';");
    let store = |text: &str| format!("COMMENT ON INDEX patients_by_patient IS 'trefoil: store {text}';");
    let cap = |text: &str| format!("COMMENT ON TABLE encounters IS 'trefoil: cap {text}';");
    for (comments, cause) in [
        (cap("dx_group (1 5%)"), "at most 16 values"),
        (cap("dx_code (E11 5%)"), "at most 16 values"),
        (cap("kind (IP 5%)"), "there is no column kind"),
        (cap("enc_type (ip 5%)"), "enc_type has no value ip"),
        (cap("enc_type (NULL 5%)"), "enc_type has no value NULL"),
        (cap("enc_type (IP 5%, ''IP'' 6%)"), "IP has two caps"),
        (cap("enc_type (IP 0%)"), "from 1 to 99"),
        (cap("enc_type (IP 100%)"), "from 1 to 99"),
        (cap("enc_type (IP 2.5%)"), "from 1 to 99"),
        (cap("enc_type (IP 5%) and more"), "cap COLUMN (VALUE N%, ...)"),
        (cap("enc_type (IP 5%)") + &cap("enc_type (ED 5%)"), "in one comment"),
        (
            cap("enc_type (IP 5%)") + "COMMENT ON COLUMN encounters.enc_type IS 'trefoil: sensitive';",
            "encounters.enc_type cannot have caps",
        ),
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
            Schema::parse(&format!("{tidewater}{comments}"), 18).and_then(|it| it.check_declarations());
        assert!(
            outcome.as_ref().is_err_and(|error| error.to_string().contains(cause)),
            "{comments}: {outcome:?}"
        );
    }
}

#[test]
fn whoever_signs_a_new_partition_is_told_what_becomes_public() {
    let tidewater = tidewater();
    let definition = |ddl: &str| Definition { ddl: ddl.into(), hospitals: 18, capacities: Vec::new() };
    let partitioned =
        definition(&format!("{tidewater} COMMENT ON COLUMN encounters.enc_type IS 'trefoil: partition';"));
    let changes = definition(tidewater).changes_to(&partitioned).unwrap();
    assert!(
        matches!(&changes[..], [only] if only.to_string().starts_with("encounters.enc_type becomes a partition: the parties"))
    );
}

#[test]
fn whoever_signs_is_told_of_each_change_of_the_caps() {
    let with = |caps: &str| {
        let comment = format!("COMMENT ON TABLE encounters IS 'trefoil: cap enc_type ({caps})';");
        let ddl = tidewater().to_owned() + if caps.is_empty() { "" } else { &comment };
        Definition { ddl, hospitals: 18, capacities: Vec::new() }
    };
    let told =
        |old, new| Vec::from_iter(with(old).changes_to(&with(new)).unwrap().iter().map(|it| it.to_string()));
    let gain = "encounters now has the caps enc_type (ED 20%, IP 8%): later batches are padded to them, and a cap that binds shows its count";
    assert_eq!([told("", "IP 8%, ED 20%"), told("IP 9%", "IP 8%, ED 20%")], [[gain]; 2]);
    assert_eq!(told("IP 8%", ""), ["encounters loses its caps"]);
    assert_eq!(told("IP 8%, ED 20%", "''ED'' 20%, IP 8%"), [""; 0]);
}

#[test]
fn the_table_of_patients_lists_the_keys_without_a_declaration() {
    let omop = include_str!("../../../presets/omop/schema.sql");
    let lean = format!("{omop}{}", include_str!("../../../presets/omop/lean.sql"));
    for (ddl, name) in [(WORKLOAD, "patients"), (omop, "person"), (&lean, "person")] {
        let schema = Schema::parse(ddl, 18).unwrap();
        assert_eq!(schema.key_table(schema.table(name).unwrap().table_group), schema.table_number(name));
    }
}
