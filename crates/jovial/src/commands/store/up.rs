//! `jovial up`.

use std::collections::BTreeSet;
use std::fs::File;
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use clap::Args;
use jovial_cluster::{ClusterOptions, LocalCluster};
use jovial_net::Role;
use serde_json::json;

use crate::options::GlobalOptions;
use crate::runtime;

const SESSION_START_TIMEOUT: Duration = Duration::from_secs(60);
const CHILD_POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Debug, Args)]
pub struct UpArgs {
    /// The number of store nodes
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    nodes: u16,
    /// The first node's port. Further nodes and then sessions take the next ones
    #[arg(long, default_value_t = 7400, value_parser = clap::value_parser!(u16).range(1..))]
    port: u16,
    /// The directory of the nodes' data, their logs and cluster.json
    #[arg(long, value_name = "DIR", default_value = "jovial-data")]
    data_dir: PathBuf,
    /// The number of compute clusters, named c1, c2, ..., each with a controller
    #[arg(long, default_value_t = 0)]
    clusters: u16,
    /// The number of workers in each compute cluster
    #[arg(long, default_value_t = 1)]
    workers: u16,
    /// The number of front-end sessions
    #[arg(long, default_value_t = 0)]
    sessions: u16,
    /// Use mutual TLS, with credentials in DIR/tls
    #[arg(long)]
    tls: bool,
    /// Serve the web console and metrics from the first node, on this port
    #[arg(long, value_name = "PORT")]
    http_port: Option<u16>,
    /// Further options for every `jovial store`
    #[arg(last = true, value_name = "STORE_OPTIONS")]
    store_arguments: Vec<String>,
}

pub fn run_cluster(arguments: UpArgs, options: &GlobalOptions) -> Result<()> {
    let scheme = if arguments.tls { "https" } else { "http" };
    let console_url = arguments.http_port.map(|port| format!("{scheme}://127.0.0.1:{port}/"));
    let _lock = lock_directory(&arguments.data_dir)?;
    runtime::block_on(async {
        let mut stop = std::pin::pin!(runtime::catch_stop_signals()?);
        // A signal during the start exits at once, which kills the children.
        let mut cluster = tokio::select! {
            cluster = tokio::task::spawn_blocking(|| start_cluster(arguments)) => cluster??,
            () = &mut stop => return Ok(()),
        };
        print_summary(&cluster, console_url, options)?;
        tokio::select! {
            () = report_exits(&mut cluster) => {}
            () = stop => {}
        }
        cluster.stop();
        Ok(())
    })
}

/// Keeps a second `jovial up` from touching the files of a running one.
fn lock_directory(path: &Path) -> Result<File> {
    let directory = std::fs::create_dir_all(path).and_then(|()| File::open(path));
    let directory = directory.with_context(|| format!("cannot create {}", path.display()))?;
    ensure!(directory.try_lock().is_ok(), "another `jovial up` is using {}", path.display());
    Ok(directory)
}

fn start_cluster(arguments: UpArgs) -> Result<LocalCluster> {
    let next_node = arguments.data_dir.join(format!("store-{}", u32::from(arguments.nodes) + 1));
    ensure!(
        !next_node.exists(),
        "{} exists, so the cluster has more nodes than --nodes {}",
        next_node.display(),
        arguments.nodes
    );
    let options = ClusterOptions {
        first_port: Some(arguments.port),
        is_tls_enabled: arguments.tls,
        is_temporary: false,
        store_arguments: arguments.store_arguments.clone(),
        ..ClusterOptions::new(std::env::current_exe()?, &arguments.data_dir)
    };
    let mut cluster = LocalCluster::prepare(options, arguments.nodes.into())?;
    // Scripts take the file's existence to mean that the cluster is ready.
    if cluster.get_manifest_path().exists() {
        std::fs::remove_file(cluster.get_manifest_path())?;
    }
    let http_argument = arguments.http_port.map(|port| format!("--http=127.0.0.1:{port}"));
    cluster
        .start_nodes(|index| http_argument.clone().filter(|_| index == 0).into_iter().collect())?;
    start_services(&mut cluster, &arguments)?;
    cluster.write_manifest()?;
    Ok(cluster)
}

fn start_services(cluster: &mut LocalCluster, arguments: &UpArgs) -> Result<()> {
    for name in (1..=arguments.clusters).map(|number| format!("c{number}")) {
        let build_arguments = |command| [command, "--cluster", &name].map(String::from).to_vec();
        let role = Role::Controller { cluster: name.clone() };
        cluster.spawn_service(
            &format!("controller-{name}"),
            &role,
            None,
            build_arguments("controller"),
        )?;
        for number in 1..=arguments.workers {
            cluster.spawn_service(
                &format!("worker-{name}-{number}"),
                &Role::ClusterWorker { cluster: name.clone() },
                None,
                build_arguments("worker"),
            )?;
        }
    }
    for number in 1..=arguments.sessions {
        let address = cluster.allocate_address()?;
        let arguments = vec!["session".into(), "--listen".into(), address.clone()];
        cluster.spawn_service(
            &format!("session-{number}"),
            &Role::Session,
            Some(address),
            arguments,
        )?;
    }
    let deadline = Instant::now() + SESSION_START_TIMEOUT;
    for service in &mut cluster.services {
        while service
            .spec
            .address
            .as_ref()
            .is_some_and(|address| TcpStream::connect(address).is_err())
        {
            service.ensure_running()?;
            ensure!(
                Instant::now() < deadline,
                "{} does not listen:\n{}",
                service.spec.name,
                service.read_log_tail()
            );
            std::thread::sleep(CHILD_POLL_INTERVAL);
        }
    }
    cluster.services.iter_mut().try_for_each(|service| service.ensure_running())
}

fn print_summary(
    cluster: &LocalCluster,
    console_url: Option<String>,
    options: &GlobalOptions,
) -> Result<()> {
    let (manifest, tls_directory) =
        (cluster.get_manifest_path(), cluster.admin().security.directory());
    let sessions: Vec<_> =
        cluster.services.iter().filter_map(|service| service.spec.address.as_deref()).collect();
    let mut lines = vec![
        "The cluster is ready. Ctrl-C stops it.".to_owned(),
        format!("  processes  {}", manifest.display()),
        format!("  logs       {}", cluster.directory().join("logs").display()),
    ];
    lines.extend((!sessions.is_empty()).then(|| format!("  sessions   {}", sessions.join(" "))));
    lines.extend(console_url.map(|url| format!("  console    {url}")));
    lines.push(format!("To use it:\n  export JOVIAL_STORE={}", cluster.addresses().join(",")));
    lines.extend(
        tls_directory.map(|directory| format!("  export JOVIAL_TLS_DIR={}", directory.display())),
    );
    let record = json!({"store": cluster.addresses(), "sessions": sessions, "manifest": manifest, "tls_dir": tls_directory});
    Ok(options.output().print(&record, lines.join("\n"))?)
}

/// Reaps and reports the children that exit, forever.
async fn report_exits(cluster: &mut LocalCluster) {
    let mut reported_pids = BTreeSet::new();
    loop {
        for process in cluster.nodes.iter_mut().chain(&mut cluster.services) {
            if let Some(status) = process.get_exit_status()
                && reported_pids.insert(process.pid())
            {
                let spec = &process.spec;
                tracing::warn!(log = %spec.log.display(), "{} ended with {status}", spec.name);
            }
        }
        tokio::time::sleep(CHILD_POLL_INTERVAL).await;
    }
}
