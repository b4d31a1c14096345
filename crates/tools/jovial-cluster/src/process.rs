//! A child process that can be signalled and restarted, and never outlives its parent.

use std::fs::File;
use std::io;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nix::errno::Errno;
pub use nix::sys::signal::Signal;
use nix::sys::wait::{Id, WaitPidFlag, waitid};
use nix::unistd::Pid;
use serde::Serialize;

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(10);
const LOG_TAIL_LINE_COUNT: usize = 15;

/// How to run a process. With its pid, it is an entry of `cluster.json`.
#[derive(Clone, Debug, Serialize)]
pub struct ProcessSpec {
    pub name: String,
    pub role: String,
    pub address: Option<String>,
    pub data_dir: Option<PathBuf>,
    /// The executable and its arguments.
    pub argv: Vec<String>,
    /// The file that standard output and standard error are appended to.
    pub log: PathBuf,
}

/// Dropping it kills the process.
#[derive(Debug)]
pub struct Process {
    /// Changes take effect at the next restart.
    pub spec: ProcessSpec,
    child: Child,
}

impl Process {
    pub fn spawn(spec: ProcessSpec) -> Result<Self> {
        Ok(Self { child: spawn_child(&spec)?, spec })
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Returns the exit status, or `None` while the process runs.
    pub fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.child.try_wait().expect("the process is a child of this one")
    }

    /// Does nothing if the process has exited. After SIGSTOP, waits until all its threads have stopped.
    pub fn send_signal(&mut self, signal: Signal) {
        if self.get_exit_status().is_none() {
            let pid = Pid::from_raw(self.pid().cast_signed());
            nix::sys::signal::kill(pid, signal).expect("the pid of an unreaped child is valid");
            if signal == Signal::SIGSTOP {
                let flags = WaitPidFlag::WSTOPPED | WaitPidFlag::WEXITED | WaitPidFlag::WNOWAIT;
                while waitid(Id::Pid(pid), flags) == Err(Errno::EINTR) {}
            }
        }
    }

    /// Sends SIGKILL and waits for the exit.
    pub fn kill(&mut self) {
        self.send_signal(Signal::SIGKILL);
        let _ = self.child.wait();
    }

    /// Returns the exit status, or `None` if the process still runs at `deadline`.
    pub fn wait_for_exit(&mut self, deadline: Instant) -> Option<ExitStatus> {
        while self.get_exit_status().is_none() && Instant::now() < deadline {
            std::thread::sleep(POLL_INTERVAL);
        }
        self.get_exit_status()
    }

    /// Kills the process if it runs, and starts it again.
    pub fn restart(&mut self) -> Result<()> {
        self.kill();
        self.child = spawn_child(&self.spec)?;
        Ok(())
    }

    /// Fails with the end of the log if the process has exited.
    pub fn ensure_running(&mut self) -> Result<()> {
        match self.get_exit_status() {
            None => Ok(()),
            Some(status) => {
                bail!("{} ended with {status}:\n{}", self.spec.name, self.read_log_tail())
            }
        }
    }

    /// Returns the last lines of the log.
    pub fn read_log_tail(&self) -> String {
        let log = std::fs::read(&self.spec.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Returns the field `name` of `/proc/PID/status`, such as `VmRSS:`, in bytes.
pub fn read_memory_field(pid: u32, name: &str) -> Option<u64> {
    let text = std::fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    let value = text.lines().find_map(|line| line.strip_prefix(name))?;
    Some(value.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10)
}

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// Linux sends the parent-death signal when the spawning *thread* ends, so one thread that lives
/// as long as the process spawns every child.
static SPAWNER: LazyLock<mpsc::Sender<SpawnRequest>> = LazyLock::new(|| {
    let (sender, receiver) = mpsc::channel::<SpawnRequest>();
    std::thread::spawn(move || {
        for (mut command, reply) in receiver {
            let _ = reply.send(command.spawn());
        }
    });
    sender
});

fn spawn_child(spec: &ProcessSpec) -> Result<Child> {
    ensure!(!spec.argv.is_empty(), "argv of {} is empty", spec.name);
    let log = File::options().create(true).append(true).open(&spec.log);
    let log = log.with_context(|| format!("cannot open {}", spec.log.display()))?;
    let mut command = Command::new(&spec.argv[0]);
    command.args(&spec.argv[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
    // When a launching shell exits, the stopped members of its process group can get SIGHUP. A
    // group of its own, whose parent is alive, keeps that from ending a paused child.
    command.process_group(0);
    // SAFETY: the closure makes one system call, and neither allocates nor locks.
    unsafe { command.pre_exec(|| Ok(nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?)) };
    let (reply, child) = mpsc::channel();
    SPAWNER.send((command, reply)).expect("the spawner thread never ends");
    child.recv()?.with_context(|| format!("cannot run {}", spec.argv[0]))
}
