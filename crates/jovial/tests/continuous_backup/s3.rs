//! A backup in a real S3 server.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Command, Stdio};

use serde_json::json;

use crate::common::{Running, TestCluster, run_command, wait_until};
use crate::{expect_one_writer, get_path, wait_for_coverage};

/// Starts SeaweedFS on loopback, with the bucket `backups`. Returns it with its S3 address.
fn start_object_store(cluster: &mut TestCluster) -> (Running, String) {
    let directory = get_path(cluster, "objects");
    std::fs::create_dir(&directory).unwrap();
    let identities = json!({"identities": [{
        "name": "test",
        "credentials": [{"accessKey": "test-key", "secretKey": "test-secret"}],
        "actions": ["Admin", "Read", "Write", "List"],
    }]});
    std::fs::write(format!("{directory}/s3.json"), identities.to_string()).unwrap();
    let mut command = Command::new("weed");
    command.current_dir(&directory).stderr(Stdio::null());
    command.args([
        "server",
        "-dir=.",
        "-ip=127.0.0.1",
        "-ip.bind=127.0.0.1",
        "-master.telemetry=false",
    ]);
    command.args(["-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=0"]);
    command.args(["-s3", "-s3.config=s3.json", "-s3.port.iceberg=0"]);
    command.args(["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]);
    let mut allocate_port = |option: &str| {
        let address = cluster.allocate_address().unwrap();
        command.arg(format!("-{option}={}", address.rsplit(':').next().unwrap()));
        address
    };
    let addresses = ["master", "volume", "filer", "s3"].map(|service| {
        allocate_port(&format!("{service}.port.grpc"));
        allocate_port(&format!("{service}.port"))
    });
    let server = Running::spawn(command);
    // A bucket is a directory of the filer, which takes requests without a signature.
    let create_bucket = || {
        let mut stream = TcpStream::connect(&addresses[2])?;
        stream.write_all(b"POST /buckets/backups/ HTTP/1.0\r\nContent-Length: 0\r\n\r\n")?;
        let mut response = String::new();
        stream.read_to_string(&mut response).map(|_| response)
    };
    wait_until("the bucket", || create_bucket().is_ok_and(|it| it.starts_with("HTTP/1.0 201")));
    wait_until("the S3 port", || TcpStream::connect(&addresses[3]).is_ok());
    (server, addresses[3].clone())
}

#[test]
#[ignore = "needs `weed`, from conda-forge's seaweedfs"]
fn back_up_to_s3_and_restore_a_new_cluster() {
    let (mut cluster, new) = (TestCluster::start(1), TestCluster::start(1));
    let (_server, address) = start_object_store(&mut cluster);
    let add_environment = |mut command: Command| {
        for (name, _) in std::env::vars().filter(|(name, _)| name.starts_with("AWS_")) {
            command.env_remove(name);
        }
        command.env("AWS_ENDPOINT_URL", format!("http://{address}")).env("NO_PROXY", "127.0.0.1");
        // Plain HTTP needs no root certificates.
        command.env("SSL_CERT_FILE", "/dev/null").env("SSL_CERT_DIR", "/dev/null");
        command.env("AWS_ACCESS_KEY_ID", "test-key").env("AWS_SECRET_ACCESS_KEY", "test-secret");
        command
    };
    let location = "s3://backups/store/one";
    let create_command =
        || add_environment(cluster.create_command(&["backup", location, "--continuous"]));
    cluster.run(&["collection", "create", "t/a"]);
    let mut command = create_command();
    command.env("AWS_SECRET_ACCESS_KEY", "wrong");
    assert!(!run_command(command, "").0.status.success());

    let backup = expect_one_writer(create_command);
    wait_for_coverage(&backup, 0);
    let first = cluster.commit_row("t/a", "first", "");
    drop(backup);
    let backup = Running::spawn(create_command());
    wait_for_coverage(&backup, cluster.commit_row("t/a", "second", ""));
    let run = |cluster: &TestCluster, arguments: &[&str]| {
        run_command(add_environment(cluster.create_command(arguments)), "").expect_success()
    };
    run(&new, &["restore", location, "--at", &first.to_string()]);
    assert_eq!(new.read_keys("t/a"), ["first"]);

    run(&new, &["restore", location, "--collection", "t/a", "--as", "t/latest"]);
    assert_eq!(new.read_keys("t/latest"), ["first", "second"]);

    assert_eq!(run(&cluster, &["backup", "s3://backups/once"]).len(), 1);
    run(&new, &["restore", "s3://backups/once", "--tenant", "t", "--as", "copy"]);
    assert_eq!(new.read_keys("copy/a"), ["first", "second"]);
}
