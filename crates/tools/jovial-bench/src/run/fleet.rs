//! The client processes of one part, and the launcher's link to each.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::{Context, Result};
use jovial_cluster::{Process, ProcessSpec, Signal};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::net::UnixListener;
use tokio::sync::watch;
use tokio_util::task::AbortOnDropHandle;

use super::RunOptions;
use super::proxy::Network;
use super::relays::Relays;
use super::store::{Store, format_address_map};
use crate::clock::Micros;
use crate::protocol::{Assignment, Notice, Progress, RunSettings, Stage, split_stream};
use crate::record::{Slot, Target};
use crate::workload::{FaultRole, Role};

/// What a client has reported.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClientStatus {
    pub is_ready: bool,
    is_drained: bool,
    /// The latest epoch that a controller won, and its lease.
    pub leadership: Option<(u64, u64)>,
    /// The lease and the send time of the controller's latest accepted write.
    pub confirmation: Option<(u64, Micros)>,
}

pub struct Child {
    pub slot: Slot,
    pub process: Process,
    pub status: Arc<Mutex<ClientStatus>>,
    /// Whether the launcher has killed it or asked it to leave.
    is_leaving: bool,
    _link: AbortOnDropHandle<Result<()>>,
}

impl Child {
    /// Sends SIGKILL or SIGTERM.
    pub fn terminate(&mut self, signal: Signal) {
        self.is_leaving = true;
        self.process.send_signal(signal);
    }
}

/// What all clients have reported and the launcher has not printed.
#[derive(Default)]
struct Inbox {
    progress: Progress,
    events: Vec<String>,
}

pub struct Fleet {
    settings: RunSettings,
    /// The command line of each slot, without the socket.
    commands: BTreeMap<Slot, Vec<String>>,
    children: RefCell<Vec<Child>>,
    /// Every process that was started.
    processes: RefCell<Vec<(String, Slot)>>,
    stage: watch::Sender<Stage>,
    inbox: Arc<Mutex<Inbox>>,
    socket_directory: TempDir,
}

impl Fleet {
    /// Issues the credentials and opens the proxies of the part's slots. Starts no process.
    pub async fn prepare(
        settings: &RunSettings,
        options: &RunOptions,
        store: &Store,
        relays: &Relays,
        network: &mut Network,
    ) -> Result<Self> {
        let partitioned_roles = settings.workload.list_partitioned_roles();
        let address_map = &store.config.address_map;
        let mut commands = BTreeMap::new();
        for slot in options.part.list_slots(&settings.workload) {
            let mut argv =
                vec![options.executable.display().to_string(), "bench".into(), "process".into()];
            argv.push(format!("--store={}", store.addresses.join(",")));
            argv.extend(relays.format_argument(commands.len()));
            // One controller in each zone shows the frames.
            let zone_count = settings.workload.network.zone_count.max(1);
            if slot.role == Role::Session
                || (slot.role == Role::Controller && slot.index < zone_count)
            {
                argv.extend(settings.workload.format_trace_argument());
            }
            let affects_slot = |role: &FaultRole| {
                *role == FaultRole::Store || role.get_client_roles().contains(&slot.role)
            };
            let (source, can_be_cut) =
                (Target::Client(slot), partitioned_roles.iter().any(affects_slot));
            let links =
                network.open_needed_links(source, &store.addresses, address_map, can_be_cut);
            argv.extend(format_address_map(&links.await?));
            let role = match slot.role {
                Role::Session => jovial_net::Role::Session,
                Role::Controller => {
                    jovial_net::Role::Controller { cluster: settings.format_cluster_name(slot) }
                }
                Role::Worker => jovial_net::Role::Worker,
            };
            let credential = store.issue_credential(&slot.to_string(), &role)?;
            argv.extend(credential.map(|directory| format!("--tls-dir={}", directory.display())));
            commands.insert(slot, argv);
        }
        Ok(Self {
            settings: settings.clone(),
            commands,
            children: RefCell::default(),
            processes: RefCell::default(),
            stage: watch::Sender::default(),
            inbox: Arc::default(),
            // The path of a Unix socket is limited to 107 bytes, so it is not in a chosen directory.
            socket_directory: TempDir::with_prefix_in("jovial-bench-", "/dev/shm")?,
        })
    }

    pub fn has_slot(&self, slot: Slot) -> bool {
        self.commands.contains_key(&slot)
    }

    /// Starts one more process in `slot`.
    pub fn spawn(&self, slot: Slot) -> Result<()> {
        let incarnation =
            self.processes.borrow().iter().filter(|(_, other)| *other == slot).count() as u32;
        let name = format!("{slot}.{incarnation}");
        let socket_path = self.socket_directory.path().join(&name);
        let listener = UnixListener::bind(&socket_path)
            .with_context(|| format!("cannot listen on {}", socket_path.display()))?;
        let mut argv = self.commands[&slot].clone();
        argv.push(socket_path.display().to_string());
        let process = Process::spawn(ProcessSpec {
            name: name.clone(),
            role: slot.role.as_str().into(),
            address: None,
            data_dir: None,
            argv,
            log: self.settings.output_directory.join("logs").join(format!("{slot}.log")),
        })?;
        self.processes.borrow_mut().push((name.clone(), slot));
        let status = Arc::default();
        let link = Link {
            status: Arc::clone(&status),
            inbox: self.inbox.clone(),
            stage: self.stage.subscribe(),
        };
        let assignment = Assignment { settings: self.settings.clone(), slot, incarnation, name };
        let link = AbortOnDropHandle::new(tokio::spawn(link.serve(listener, assignment)));
        self.children.borrow_mut().push(Child {
            slot,
            process,
            status,
            is_leaving: false,
            _link: link,
        });
        Ok(())
    }

    /// Starts processes until `slot` has `count`.
    pub fn fill_slot(&self, slot: Slot, count: usize) -> Result<()> {
        (self.visit_slot(slot, |_| ()).len()..count).try_for_each(|_| self.spawn(slot))
    }

    /// Calls `visit` with each process of `slot` that is not leaving.
    pub fn visit_slot<T>(&self, slot: Slot, visit: impl FnMut(&mut Child) -> T) -> Vec<T> {
        let mut children = self.children.borrow_mut();
        children
            .iter_mut()
            .filter(|child| child.slot == slot && !child.is_leaving)
            .map(visit)
            .collect()
    }

    pub fn has_leaving_process(&self, slot: Slot) -> bool {
        let is_leaving = |child: &mut Child| {
            child.slot == slot && child.is_leaving && child.process.get_exit_status().is_none()
        };
        self.children.borrow_mut().iter_mut().any(is_leaving)
    }

    pub fn set_stage(&self, stage: Stage) {
        self.stage.send_replace(stage);
    }

    /// Reaps the processes that have left. Fails if another has exited before it should.
    pub fn ensure_running(&self) -> Result<()> {
        let is_finishing = self.stage.borrow().is_finishing;
        let mut children = self.children.borrow_mut();
        children.retain_mut(|child| match child.process.get_exit_status() {
            Some(status) => !(child.is_leaving || (is_finishing && status.success())),
            None => true,
        });
        let mut children = children.iter_mut().filter(|child| !child.is_leaving);
        children.try_for_each(|child| match child.process.get_exit_status() {
            Some(status) if is_finishing && status.success() => Ok(()),
            Some(_) => child.process.ensure_running(),
            None => Ok(()),
        })
    }

    fn list_names(&self, predicate: impl Fn(ClientStatus) -> bool) -> Vec<String> {
        let children = self.children.borrow();
        let children =
            children.iter().filter(|child| !child.is_leaving && predicate(*child.status.lock()));
        children.map(|child| child.process.spec.name.clone()).collect()
    }

    pub fn list_unready(&self) -> Vec<String> {
        self.list_names(|status| !status.is_ready)
    }

    pub fn list_undrained(&self) -> Vec<String> {
        self.list_names(|status| !status.is_drained)
    }

    pub fn list_running(&self) -> Vec<String> {
        self.list_names(|_| true)
    }

    pub fn list_processes(&self) -> Vec<(String, Slot)> {
        self.processes.borrow().clone()
    }

    pub fn take_progress(&self) -> Progress {
        std::mem::take(&mut self.inbox.lock().progress)
    }

    pub fn take_events(&self) -> Vec<String> {
        std::mem::take(&mut self.inbox.lock().events)
    }
}

struct Link {
    status: Arc<Mutex<ClientStatus>>,
    inbox: Arc<Mutex<Inbox>>,
    stage: watch::Receiver<Stage>,
}

impl Link {
    /// Exchanges messages with one process until it exits.
    async fn serve(mut self, listener: UnixListener, assignment: Assignment) -> Result<()> {
        let (mut reader, mut writer) = split_stream(listener.accept().await?.0);
        drop(listener);
        writer.send(&assignment).await?;
        self.stage.mark_changed();
        loop {
            tokio::select! {
                notice = reader.receive() => self.apply_notice(notice?, &assignment),
                changed = self.stage.changed() => {
                    changed?;
                    let stage = *self.stage.borrow_and_update();
                    writer.send(&stage).await?;
                }
            }
        }
    }

    fn apply_notice(&self, notice: Notice, assignment: &Assignment) {
        let (mut status, name) = (self.status.lock(), &assignment.name);
        match notice {
            Notice::Ready => status.is_ready = true,
            Notice::Drained => status.is_drained = true,
            Notice::Elected { lease, epoch } => {
                status.leadership = Some((epoch, lease));
                if self.stage.borrow().schedule.is_some() {
                    self.inbox
                        .lock()
                        .events
                        .push(format!("{name} leads epoch {epoch} and has its holds"));
                }
            }
            Notice::LeaseConfirmed { lease, time } => {
                status.confirmation = status.confirmation.max(Some((lease, time)));
            }
            Notice::Event(event) => self.inbox.lock().events.push(format!("{name}: {event}")),
            Notice::Progress(progress) => self.inbox.lock().progress.add(progress),
        }
    }
}
