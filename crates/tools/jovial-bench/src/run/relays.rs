//! The relays of one part.

use std::cell::RefCell;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jovial_cluster::{Process, ProcessSpec, ReservedPort, Signal};
use jovial_net::Role;
use nix::time::{clock_getcpuclockid, clock_gettime};
use nix::unistd::Pid;

use super::store::{Store, format_address_map};
use super::{POLL_INTERVAL, RunOptions};
use crate::record::{RelayUsage, Target};
use crate::workload::{Action, Workload};

const START_TIMEOUT: Duration = Duration::from_secs(30);

pub struct Relays(RefCell<Vec<Relay>>);

struct Relay {
    /// Counts the relays of all parts.
    index: u32,
    process: Process,
    port: ReservedPort,
    is_killed: bool,
    /// The CPU time of the current process at the latest sample.
    sampled_cpu_time: Duration,
}

impl Relays {
    /// Starts the part's relays, and waits until they listen.
    pub async fn start(
        workload: &Workload,
        options: &RunOptions,
        store: &Store,
        output_directory: &Path,
    ) -> Result<Self> {
        let count = workload.topology.relays;
        let mut relays = Vec::new();
        for index in (options.part.number - 1) * count..options.part.number * count {
            let mut relay = Relay::spawn(index, options, store, output_directory)?;
            tokio::time::timeout(START_TIMEOUT, relay.wait_until_listening())
                .await
                .with_context(|| format!("{} does not listen", Target::Relay(index)))??;
            relays.push(relay);
        }
        Ok(Self(RefCell::new(relays)))
    }

    /// Returns the `--relay` argument of the part's client at `client_index`. The clients prefer
    /// different relays.
    pub fn format_argument(&self, client_index: usize) -> Option<String> {
        let mut addresses: Vec<_> =
            self.0.borrow().iter().map(|it| it.port.get_address()).collect();
        let offset = client_index.checked_rem(addresses.len())?;
        addresses.rotate_left(offset);
        Some(format!("--relay={}", addresses.join(",")))
    }

    /// Fails if a relay has exited by itself.
    pub fn ensure_running(&self) -> Result<()> {
        let mut relays = self.0.borrow_mut();
        relays.iter_mut().filter(|it| !it.is_killed).try_for_each(|it| it.process.ensure_running())
    }

    /// Does nothing if another part has the relay.
    pub fn start_fault(&self, index: u32, action: Action) {
        if let Some(relay) = self.0.borrow_mut().iter_mut().find(|relay| relay.index == index) {
            relay.is_killed = action == Action::Kill;
            let signal = if relay.is_killed { Signal::SIGKILL } else { Signal::SIGSTOP };
            relay.process.send_signal(signal);
        }
    }

    pub fn end_fault(&self, index: u32) -> Result<()> {
        if let Some(relay) = self.0.borrow_mut().iter_mut().find(|relay| relay.index == index) {
            relay.process.send_signal(Signal::SIGCONT);
            if std::mem::take(&mut relay.is_killed) {
                relay.sampled_cpu_time = Duration::ZERO;
                relay.process.restart()?;
            }
        }
        Ok(())
    }

    /// Returns the CPU time since the previous call, and the peak memory.
    pub fn sample_usage(&self) -> RelayUsage {
        let mut usage = RelayUsage::default();
        for relay in self.0.borrow_mut().iter_mut().filter(|relay| !relay.is_killed) {
            usage.add(relay.sample_usage().unwrap_or_default());
        }
        usage
    }
}

impl Relay {
    fn spawn(
        index: u32,
        options: &RunOptions,
        store: &Store,
        output_directory: &Path,
    ) -> Result<Self> {
        let (name, port) = (Target::Relay(index).to_string(), ReservedPort::new()?);
        let mut argv = vec![
            options.executable.display().to_string(),
            "relay".into(),
            format!("--listen={}", port.get_address()),
            format!("--store={}", store.addresses.join(",")),
        ];
        argv.extend(format_address_map(&store.config.address_map.entries));
        let credential = match &options.store {
            None => store.issue_credential(&name, &Role::Relay)?,
            Some(config) => {
                ensure!(
                    config.security.directory().is_some() == options.relay_credential.is_some(),
                    "with topology.relays, pass both --tls-dir and --relay-tls-dir, or neither"
                );
                options.relay_credential.clone()
            }
        };
        argv.extend(credential.map(|directory| format!("--tls-dir={}", directory.display())));
        let process = Process::spawn(ProcessSpec {
            log: output_directory.join("logs").join(format!("{name}.log")),
            name,
            role: "relay".into(),
            address: Some(port.get_address()),
            data_dir: None,
            argv,
        })?;
        Ok(Self { index, process, port, is_killed: false, sampled_cpu_time: Duration::ZERO })
    }

    async fn wait_until_listening(&mut self) -> Result<()> {
        while jovial_net::relay::reach_relay(&self.port.get_address()).await.is_err() {
            self.process.ensure_running()?;
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        Ok(())
    }

    fn sample_usage(&mut self) -> Option<RelayUsage> {
        let pid = self.process.pid();
        let clock = clock_getcpuclockid(Pid::from_raw(pid.cast_signed())).ok()?;
        let cpu_time = Duration::from(clock_gettime(clock).ok()?);
        let elapsed = cpu_time - std::mem::replace(&mut self.sampled_cpu_time, cpu_time);
        Some(RelayUsage {
            cpu_micros: elapsed.as_micros() as u64,
            peak_rss_bytes: jovial_cluster::read_memory_field(pid, "VmHWM:")?,
        })
    }
}
