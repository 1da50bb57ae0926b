//! Self-service, approvals, budgets and release, against real processes.

use std::time::Duration;

use crate::support::{Ended, Network, SCHEMA, eventually};
use trefoil_protocol::retention::{RetentionReply, RetentionRequest, SignedTicket};
use trefoil_wire::{Service, rpc};

const MOST: &str = "SELECT MAX(cost) AS most FROM visits WHERE ward = 'a'";
const NOT_SELF_SERVICE: [&str; 3] =
    ["self-service does not allow", "trefoil steward approve", "--for-release"];

/// Thirty people on one ward, of whom three cost more than 27.
fn loaded() -> Network {
    let network = Network::guarded();
    let rows: String = (1..=30).map(|person| format!("{person},1,2021-03-01,a,{person}\n")).collect();
    network.upload(1, "first", &rows).succeeds();
    network
}

fn run(network: &Network, verb: &str, profile: &str, arguments: &[&str]) -> Ended {
    Ended::of(network.client(verb, profile).current_dir(network.path()).args(arguments))
}

fn ask(network: &Network, profile: &str, sql: &str) -> Ended {
    run(network, "query", profile, &["--format", "csv", sql])
}

fn approve(network: &Network, study: &str, more: &[&str]) {
    let terms = ["--study", study, "--researcher", "researcher", "--out", "approval.toml"];
    run(network, "steward approve", "steward", &[&terms, more].concat()).succeeds();
    run(network, "approvals add", "researcher", &["approval.toml"]).succeeds();
}

fn restart_without_catalog(network: &Network, party: usize) {
    network.kill(|node| node["party"] == party);
    std::fs::remove_dir_all(network.path().join(format!("party-{party}/catalog"))).unwrap();
    Ended::of(&mut network.dev("up")).succeeds();
}

/// How many withdrawals a party knows of.
fn withdrawals_at(network: &Network, party: usize) -> usize {
    let profile = trefoil_wire::Profile::load(&network.path().join("profiles/steward.toml")).unwrap();
    let endpoint = trefoil_wire::Endpoint::client(&profile).unwrap();
    let reply = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let party = rpc::Client::<_, RetentionReply>::coordinator(&endpoint, party, Service::Keep);
        party.call(&RetentionRequest::Withdrawals, Duration::from_secs(60)).await
    });
    let withdrawals = reply
        .ok()
        .and_then(Result::ok)
        .and_then(|reply| trefoil_wire::message::decode::<Vec<String>>(&reply));
    withdrawals.map_or(0, |withdrawals| withdrawals.len())
}

#[test]
fn a_template_allows_its_own_query_until_it_is_withdrawn() {
    let network = loaded();
    assert_eq!(ask(&network, "researcher", "SELECT COUNT(*) AS n FROM visits").succeeds(), "n\n30\n");
    ask(&network, "researcher", MOST).fails(2, &NOT_SELF_SERVICE);
    assert_eq!(ask(&network, "approved", MOST).succeeds(), "most\n30.00\n");
    let few = "SET small_cells = 'suppress'; SELECT COUNT(*) AS n, COUNT(*) FILTER (WHERE cost > 27) AS few FROM visits";
    let masked = ask(&network, "approved", few);
    assert!(masked.stderr.contains("1 cell is masked"), "{masked:?}");
    assert_eq!(masked.succeeds(), "n,few\n30,\n");

    network.write("template.sql", &MOST.replace("'a'", "$1"));
    approve(&network, "costs", &["--query", "template.sql"]);
    assert_eq!(ask(&network, "researcher", MOST).succeeds(), "most\n30.00\n");
    ask(&network, "researcher", &format!("{MOST} AND cost < 20")).fails(2, &NOT_SELF_SERVICE);
    assert_eq!(
        ask(&network, "researcher", &format!("SET small_cells = 'suppress'; {MOST}")).succeeds(),
        "most\n30.00\n"
    );
    let smuggled = format!("SET small_cells = 'suppress; SELECT MIN(cost) FROM visits --'; {MOST}");
    ask(&network, "researcher", &smuggled).fails(2, &["this setting is not understood"]);
    run(&network, "approvals add", "approved", &["approval.toml"])
        .fails(2, &["for the researcher researcher"]);
    run(&network, "steward withdraw", "researcher", &["costs"]).fails(2, &["not the profile of a steward"]);

    // The parties go by their own network file, whatever a client has put into its copy.
    let profile = |name: &str| network.path().join(format!("profiles/{name}.toml"));
    let read = |name: &str| trefoil_wire::Profile::load(&profile(name)).unwrap();
    let mut forger = read("researcher");
    let trefoil_wire::Policy::Guarded(rules) = &mut forger.network.policy else { panic!("it is guarded") };
    rules.stewards[0].key = forger.key.public();
    forger.approvals =
        vec![trefoil_wire::Terms { template: None, ..forger.approvals[0].terms.clone() }.sign(&forger.key)];
    std::fs::write(profile("forger"), toml::to_string(&forger).unwrap()).unwrap();
    ask(&network, "forger", MOST).fails(2, &["no steward of this network has signed it"]);

    run(&network, "steward withdraw", "steward", &["costs"]).succeeds();
    for party in 0..3 {
        restart_without_catalog(&network, party);
        eventually(|| withdrawals_at(&network, party) == 1);
    }
    ask(&network, "researcher", MOST).fails(2, &["withdrawn the study costs"]);
    assert_eq!(ask(&network, "approved", MOST).succeeds(), "most\n30.00\n");
    assert!(run(&network, "audit", "auditor", &[]).succeeds().contains("costs"));
}

/// See journal/bugs/S5304.
#[test]
fn a_template_allows_no_other_bound_on_a_join_than_its_own() {
    let network = loaded();
    let bounded = |rows: u32| format!("SET join_rows = {rows}; {MOST}");
    for (study, template, allowed) in
        [("plain", MOST.to_owned(), MOST.to_owned()), ("bounded", bounded(900), bounded(900))]
    {
        network.write("template.sql", &template);
        approve(&network, study, &["--query", "template.sql"]);
        assert_eq!(ask(&network, "researcher", &allowed).succeeds(), "most\n30.00\n");
        ask(&network, "researcher", &bounded(2)).fails(2, &NOT_SELF_SERVICE);
    }
}

#[test]
fn output_is_bounded_for_each_query_and_each_day() {
    let network = loaded();
    let wide: Vec<String> = (0..40).map(|more| format!("COUNT(*) + {more}")).collect();
    let wide = format!("SELECT {} FROM visits GROUP BY day - DATE '2020-01-01', ward", wide.join(", "));
    let many_rows: String = (31..2000).map(|person| format!("{person},1,2021-03-01,icu,1\n")).collect();
    network.upload(1, "second", &many_rows).succeeds();
    ask(&network, "researcher", &format!("{wide} LIMIT 2000"))
        .fails(2, &["the budget for one query is 32768", "--query-bits"]);

    approve(&network, "small", &["--query-bits", "30", "--day-bits", "50"]);
    ask(&network, "researcher", "SELECT ward, MAX(cost) FROM visits GROUP BY 1")
        .fails(2, &["one query is 30"]);
    let explained = || run(&network, "explain", "researcher", &[MOST]).succeeds();
    let bits = |text: String| {
        let line = text.lines().find(|line| line.starts_with("The result takes")).unwrap();
        Vec::from_iter(line.split(' ').filter_map(|word| word.parse::<u64>().ok()))
    };
    let [charge, 50, 24] = bits(explained())[..] else { panic!("{}", explained()) };
    ask(&network, "researcher", MOST).succeeds();
    assert_eq!(bits(explained()), [charge, 50 - charge, 24]);
    ask(&network, "researcher", MOST).succeeds();
    restart_without_catalog(&network, 0);
    ask(&network, "researcher", MOST).fails(2, &["left of the budget for 24 hours"]);
    run(&network, "approvals remove", "researcher", &["small"]).succeeds();
    assert_eq!(ask(&network, "researcher", "SELECT COUNT(*) AS n FROM visits").succeeds(), "n\n1999\n");
}

#[test]
fn a_result_waits_in_shares_until_a_steward_releases_it() {
    let network = loaded();
    run(&network, "query", "researcher", &["--for-release", "SELECT cost FROM visits"])
        .fails(2, &["only aggregates"]);
    let ticket = run(&network, "query", "researcher", &["--for-release", MOST]).succeeds();
    let fetch = || run(&network, "fetch", "researcher", &["--format", "csv", ticket.trim()]);
    fetch().fails(2, &["ask a steward to release it"]);

    // Nor do the parties give their shares to a client that asks all the same.
    let profile = trefoil_wire::Profile::load(&network.path().join("profiles/researcher.toml")).unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let endpoint = trefoil_wire::Endpoint::client(&profile).unwrap();
        let party = rpc::Client::<_, RetentionReply>::coordinator(&endpoint, 1, Service::Keep);
        let signed = SignedTicket::new(&profile, ticket.trim().parse().unwrap());
        for request in [RetentionRequest::Fetch(signed.into()), RetentionRequest::Waiting] {
            assert!(party.call(&request, Duration::from_secs(60)).await.unwrap().is_err());
        }
    });

    let waiting = || run(&network, "steward waiting", "steward", &[]).succeeds();
    eventually(|| waiting().contains(MOST));
    let name = waiting().split(' ').next().unwrap().to_owned();
    network.kill(|node| node["party"] == 2);
    Ended::of(&mut network.dev("up")).succeeds();
    fetch().fails(2, &["ask a steward to release it"]);
    run(&network, "steward release", "steward", &[&name]).succeeds();
    assert_eq!(fetch().succeeds(), "most\n30.00\n");
    assert_eq!(waiting(), "");
}

#[test]
fn a_column_that_becomes_sensitive_is_so_in_retained_snapshots_too() {
    let network = loaded();
    let retained = run(&network, "snapshots keep", "researcher", &[]).succeeds();
    let total = || {
        run(&network, "query", "researcher", &["--snapshot", retained.trim(), "SELECT SUM(cost) FROM visits"])
    };
    total().succeeds();
    let tickets = ["SUM(cost)", "COUNT(*)"].map(|cell| {
        run(&network, "query", "researcher", &["--detach", &format!("SELECT {cell} FROM visits")]).succeeds()
    });
    let fetch = |at: usize| run(&network, "fetch", "researcher", &[tickets[at].trim()]);
    (0..2).for_each(|at| _ = fetch(at).succeeds());
    let schema =
        network.write("new.sql", &format!("{SCHEMA} COMMENT ON COLUMN visits.cost IS 'trefoil: sensitive';"));
    let altered = Ended::of(network.dev("alter").arg("--schema").arg(schema));
    assert!(format!("{altered:?}").contains("visits.cost goes from undeclared to sensitive"), "{altered:?}");
    total().fails(2, &["the sensitive column cost"]);
    fetch(0).fails(2, &["the sensitive column cost"]);
    fetch(1).succeeds();
}

#[test]
fn a_result_is_released_after_a_slip_of_the_steward_and_a_lost_ticket() {
    let network = loaded();
    run(&network, "steward withdraw", "steward", &["for release"]).fails(2, &["for release"]);
    let ticket = run(&network, "query", "researcher", &["--for-release", MOST]).succeeds();
    let fetch = || run(&network, "fetch", "researcher", &["--format", "csv", ticket.trim()]);
    fetch().fails(2, &["ask a steward to release it"]);
    let waiting = run(&network, "steward waiting", "steward", &[]).succeeds();
    network.kill(|node| node["party"] == 1);
    std::fs::remove_dir_all(network.path().join("party-1/store")).unwrap();
    restart_without_catalog(&network, 1);
    run(&network, "steward release", "steward", &[waiting.split(' ').next().unwrap()]).succeeds();
    assert_eq!(fetch().succeeds(), "most\n30.00\n");
}

#[test]
fn a_mark_names_the_column_as_json_does() {
    let sql = "SET small_cells = 'mark'; SELECT COUNT(*), COUNT(*) FILTER (WHERE cost > 27) FROM visits";
    let json = run(&loaded(), "query", "approved", &["--format", "json", sql]).succeeds().replace(' ', "");
    assert!(json.contains(r#""count_2":null"#) && json.contains(r#""masked_cells":"count_2""#), "{json}");
}

#[test]
fn no_node_can_dump_its_keys() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
    let maximum = getrlimit(Resource::Core).maximum;
    setrlimit(Resource::Core, Rlimit { current: maximum, maximum }).unwrap();
    let network = Network::guarded();
    let nodes = Ended::of(network.dev("ps").arg("--json")).succeeds();
    let nodes: Vec<serde_json::Value> = serde_json::from_str(&nodes).unwrap();
    assert!(!nodes.is_empty());
    for node in nodes {
        let limits = std::fs::read_to_string(format!("/proc/{}/limits", node["pid"])).unwrap();
        assert!(limits.replace(' ', "").contains("corefilesize00bytes"), "{limits}");
    }
}

/// Two wards of twenty people. All of the first have a drug, and three of the second.
fn with_vocabulary() -> Network {
    let ddl = "CREATE TABLE doses (person BIGINT NOT NULL, ward SMALLINT NOT NULL, drug INT); CREATE INDEX ON doses (person);
        CREATE TABLE drugs (drug INT NOT NULL, name VARCHAR(60) NOT NULL); CREATE INDEX ON drugs (drug);
        COMMENT ON TABLE drugs IS 'trefoil: vocabulary';";
    let network = Network::guarded_with(ddl);
    network.write("own.sql", ddl);
    network.write(
        "drugs.csv",
        &format!("drug,name\n{}", String::from_iter((1..200_000).map(|id| format!("{id},drug {id}\n")))),
    );
    let build = "vocabulary build --schema own.sql --out built drugs.csv".split(' ');
    Ended::of(crate::support::trefoil().current_dir(network.path()).args(build)).succeeds();
    Ended::of(network.dev("alter").arg("--vocabulary").arg(network.path().join("built"))).succeeds();
    let dose = |person| format!("{person},{},{}\n", person / 20, if person < 23 { "7" } else { "" });
    let doses = format!("person,ward,drug\n{}", String::from_iter((0..40).map(dose)));
    network.upload_files(1, "first", &[("doses", &doses)]).succeeds();
    network
}

const NAMED: &str = "SELECT ward, name FROM (SELECT ward, MAX(drug) AS drug FROM doses GROUP BY 1) AS t";

#[test]
fn a_client_asks_for_the_names_of_an_answer_that_is_withheld_too() {
    let network = with_vocabulary();
    let cache = network.path().join("own-vocabularies");
    let sql = format!("{NAMED} JOIN drugs USING (drug)");
    Ended::of(network.client("query", "approved").env("TREFOIL_VOCABULARIES", &cache).arg(sql))
        .fails(2, &["withheld"]);
    assert!(
        cache.read_dir().is_ok_and(|mut files| files.next().is_some()),
        "the parties can tell that it was withheld"
    );
}

#[test]
fn a_masked_name_decides_neither_the_place_nor_the_presence_of_a_row() {
    let network = with_vocabulary();
    let ask = |rest: &str| {
        let sql = format!("SET small_cells = 'suppress'; {NAMED} {rest}");
        let mut query = network.client("query", "approved");
        Ended::of(
            query
                .env("TREFOIL_VOCABULARIES", network.path().join("own-vocabularies"))
                .args(["--format", "csv", &sql]),
        )
    };
    assert_eq!(ask("LEFT JOIN drugs USING (drug) ORDER BY ward").succeeds(), "ward,name\n0,drug 7\n1,\n");
    for rest in ["LEFT JOIN drugs USING (drug) ORDER BY name", "JOIN drugs USING (drug)"] {
        ask(rest).fails(2, &["would take large rows"]);
    }
}
