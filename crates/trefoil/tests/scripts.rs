//! Scripts that change saved tables, on real nodes and in PostgreSQL.

use std::path::Path;

use trefoil_judge::{Network, Postgres};

const DDL: &str = "CREATE TABLE stays (person INT NOT NULL, days SMALLINT);";

#[test]
fn deletions_leave_postgresqls_rows() {
    let binary = Path::new(env!("CARGO_BIN_EXE_trefoil"));
    let network = Network::empty(binary, DDL, "--hospitals 1 --workers 1").unwrap();
    let file = network.folder().join("stays.csv");
    std::fs::write(&file, "person,days\n1,3\n1,\n2,9\n3,1\n4,4\n4,4\n").unwrap();
    let upload = "upload --profile net/profiles/hospital-1.toml --batch all stays=stays.csv";
    network.call(&Vec::from_iter(upload.split(' '))).unwrap();
    let mut postgres = Postgres::start().unwrap();
    postgres.load(DDL).unwrap();
    postgres.copy_by_header("stays", &file).unwrap();

    let again = "DELETE FROM public.lists WHERE list = 2; INSERT INTO lists SELECT 2, person, MAX(days) FROM stays GROUP BY 2;";
    for script in [
        "CREATE TABLE lists (list INT NOT NULL, person BIGINT, days NUMERIC(4, 1)); DELETE FROM lists WHERE list = 1",
        "INSERT INTO lists SELECT 1, * FROM stays; CREATE TABLE earlier AS SELECT * FROM lists",
        // Texts that were nested so often would be refused.
        &again.repeat(17),
        "INSERT INTO lists SELECT 3, COUNT(*) FROM stays WHERE false; DELETE FROM lists WHERE person = 0",
        "DELETE FROM lists WHERE lists.days < 4",
        "DELETE FROM lists WHERE days = (SELECT MAX(days) FROM lists) AND list IN (SELECT list FROM earlier)",
        "DELETE FROM lists WHERE NULL",
        "DELETE FROM lists; INSERT INTO lists SELECT * FROM earlier",
    ] {
        postgres.execute(script).unwrap();
        let wanted = postgres.run("SELECT * FROM lists").unwrap().unwrap();
        let rows = network.run(&format!("{script}; SELECT * FROM lists")).unwrap();
        assert_eq!(wanted.difference(&rows, false), None, "{script}");
    }
}
