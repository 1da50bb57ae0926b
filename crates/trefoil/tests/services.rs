//! A network whose catalogs are in etcd and whose shares are in S3.

mod support;

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Stdio;
use std::sync::{Arc, Mutex};
use std::{fs, thread};

use support::aged::*;
use support::site::stop;
use support::{Ended, Network, eventually};
use trefoil_store::Servers;

#[test]
#[ignore = "needs etcd and SeaweedFS"]
fn acknowledged_batches_outlive_every_process() {
    let network = Network::loaded(&["--etcd-and-s3", "--standby"]);
    Ended::of(&mut network.dev("down")).succeeds();
    Ended::of(&mut network.dev("up")).succeeds();
    let mut query = network.client("query", "researcher");
    let answer = Ended::of(query.args(["--format", "csv", "SELECT SUM(cost) AS total FROM visits"]));
    assert_eq!(answer.succeeds(), "total\n109.75\n");
}

/// What a relay before an S3 server does to one request.
#[derive(PartialEq)]
enum Loss {
    /// It will swallow the next that begins so.
    Due(&'static str),
    /// It has swallowed one with this first line.
    Swallowed(String),
    /// That has come again.
    Over,
}

fn relay(mut client: TcpStream, server: &str, loss: &Mutex<Loss>) -> io::Result<()> {
    let mut server = TcpStream::connect(server)?;
    let (mut answers, mut back) = (server.try_clone()?, client.try_clone()?);
    thread::spawn(move || (io::copy(&mut answers, &mut back), back.shutdown(Shutdown::Both)));
    let (mut buffer, mut is_swallowing) = (vec![0; 1 << 16], false);
    while let Ok(length @ 1..) = client.read(&mut buffer) {
        let text = String::from_utf8_lossy(&buffer[..length]);
        let (line, mut loss) = (text.lines().next().unwrap_or_default(), loss.lock().unwrap());
        match &*loss {
            Loss::Due(start) if line.starts_with(start) => {
                (*loss, is_swallowing) = (Loss::Swallowed(line.into()), true);
            }
            Loss::Swallowed(lost) if lost == line => *loss = Loss::Over,
            _ => {}
        }
        drop(loss);
        if !is_swallowing {
            server.write_all(&buffer[..length])?;
        }
    }
    server.shutdown(Shutdown::Both)
}

/// A row of "When things break" in `docs/operators.md`, on a log of 130 snapshots.
#[test]
#[ignore = "needs SeaweedFS"]
fn an_s3_server_loses_one_request() {
    let (mut site, _) = aged();
    let (servers, folder) =
        (Servers::new(trefoil_node::dev::free_port).unwrap(), site.folder.path().join("s3"));
    fs::create_dir(&folder).unwrap();
    let s3 = servers.s3(&folder).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
    site.nodes.insert("s3".into(), s3);
    let shares = trefoil_store::Shares::open(&servers.store()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    eventually(|| runtime.block_on(shares.folders()).is_ok());

    let (listener, loss) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(Mutex::new(Loss::Over)));
    let server = servers.store().split(['@', '/']).nth(3).unwrap().to_owned();
    let store = servers.store().replace(&server, &listener.local_addr().unwrap().to_string());
    let shared = loss.clone();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let (server, loss) = (server.clone(), shared.clone());
            thread::spawn(move || relay(client, &server, &loss));
        }
    });

    // Party 1 moves there, and fills it from the other two.
    let nodes = ["coordinator-1", "worker-1"];
    _ = nodes.map(|name| site.nodes.get_mut(name).map(stop));
    for name in nodes {
        let settings = site.read(name);
        let old = settings.lines().find(|line| line.starts_with("store = ")).unwrap();
        site.write(name, &settings.replace(old, &format!("store = \"{store}\"")));
        site.spawn(name);
    }
    assert_recovered(&site, NIGHTS + 1);

    *loss.lock().unwrap() = Loss::Due("GET /shares/log-pages/");
    site.spawn("coordinator-1");
    assert_recovered(&site, NIGHTS + 2);
    eventually(|| *loss.lock().unwrap() == Loss::Over);

    *loss.lock().unwrap() = Loss::Due("PUT /shares/uploads/");
    assert_recovered(&site, NIGHTS + 3);
    eventually(|| *loss.lock().unwrap() == Loss::Over);

    let log = site.read("coordinator-1.log");
    for path in ["/shares/log-pages/", "/shares/uploads/"] {
        assert!(log.lines().any(|line| line.contains("has not answered a request") && line.contains(path)));
    }
}
