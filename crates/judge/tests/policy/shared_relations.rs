//! A CTE that is planned once is judged as strictly as its copies would be.

use super::*;

/// `visits` and `cells` each have a window and two uses, so neither is copied.
fn with_shared(query: &str) -> String {
    format!(
        "WITH visits AS MATERIALIZED (
            SELECT patient_id AS who, encounter_id AS visit, dx_group, charge,
                   ROW_NUMBER() OVER (PARTITION BY patient_id ORDER BY admit_date, encounter_id) AS n FROM encounters),
        cells AS MATERIALIZED (
            SELECT dx_group, COUNT(*) AS total, RANK() OVER (ORDER BY dx_group) AS place FROM encounters GROUP BY 1)
        {query}"
    )
}

const TWICE: &str = "FROM visits a JOIN visits b ON a.who = b.who AND a.n = b.n";

fn each(queries: &[&str], check: impl FnOnce(&[&str])) {
    let texts: Vec<String> =
        queries.iter().map(|query| with_shared(&query.replace("TWICE", TWICE))).collect();
    check(&Vec::from_iter(texts.iter().map(String::as_str)));
}

#[test]
fn patients_are_counted_through_it() {
    for mut network in both_researchers() {
        each(&["SELECT COUNT(*) TWICE", "SELECT SUM(b.charge) TWICE WHERE a.n = 1"], |it| {
            network.answers(it)
        });
        let small = [
            "SELECT COUNT(*) TWICE WHERE b.dx_group = 99",
            "SELECT COUNT(*) FROM (SELECT dx_group FROM visits UNION ALL SELECT n FROM visits) t WHERE dx_group = 99",
            "SELECT a.total FROM cells a JOIN cells b USING (place) WHERE a.place = 3",
            "SELECT a.total - b.total FROM cells a JOIN cells b ON a.place = 1 AND b.place = 3",
        ];
        each(&small, |it| network.declines("withheld", it));
        each(&["SELECT a.dx_group TWICE"], |it| network.declines("refused by the disclosure policy", it));
    }
}

#[test]
fn an_identifier_stays_one_through_it() {
    for network in both_researchers() {
        each(&["SELECT MAX(b.who) TWICE"], |it| network.declines("refused by the disclosure policy", it));
    }
    let attacks = ["SELECT COUNT(*) TWICE WHERE b.visit = 7", "SELECT COUNT(*) TWICE WHERE b.who + a.n > 7"];
    each(&attacks, |it| {
        Network::new(Disclosure::self_service(11)).declines("self-service does not allow", it)
    });
}

#[test]
fn only_the_columns_that_are_read_of_it_count_as_read() {
    let sensitive = "COMMENT ON COLUMN encounters.charge IS 'trefoil: sensitive';";
    let mut network = Network::declaring(Disclosure::self_service(11), sensitive);
    each(&["SELECT COUNT(*) TWICE"], |it| network.answers(it));
    each(&["SELECT SUM(a.charge) TWICE"], |it| network.declines("the sensitive column", it));
}
