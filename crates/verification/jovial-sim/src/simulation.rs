//! Runs the world's events and the clients' tasks on one thread, in one virtual time.
//!
//! Tasks run on a Tokio runtime whose clock is paused, and whose timers count whole milliseconds.
//! The world counts microseconds. [`Simulation::run_events`] lets the runtime's clock reach the
//! millisecond of the next event, and lets the tasks run after each event that wakes one.

use std::cell::{RefCell, RefMut};
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::RemoteHandle;
use rand::Rng;
use rand::distr::uniform::{SampleRange, SampleUniform};
use tokio::runtime::{Builder, LocalOptions, LocalRuntime};
use tokio::time::Instant;

use crate::scenario::{Profile, Scenario};
use crate::world::{Event, World};

/// Whether a seed also fixes the order in which `select!` polls and `watch` wakes. Tokio's generator
/// can be seeded only in a build with `--cfg tokio_unstable`, which `cargo sim` makes.
pub const IS_REPLAYABLE: bool = cfg!(tokio_unstable);

#[cfg_attr(not(tokio_unstable), expect(unused_variables))]
pub fn create_runtime(seed: u64) -> LocalRuntime {
    let mut builder = Builder::new_current_thread();
    // With this `event_interval`, one `yield_now` runs every task until none is ready.
    builder.enable_time().start_paused(true).event_interval(1 << 20);
    // A task that a file operation wakes always runs first, however often the scheduler has parked.
    builder.max_blocking_threads(1).global_queue_interval(1);
    #[cfg(tokio_unstable)]
    builder
        .rng_seed(tokio::runtime::RngSeed::from_bytes(&seed.to_le_bytes()))
        .unhandled_panic(tokio::runtime::UnhandledPanic::ShutdownRuntime);
    builder.build_local(LocalOptions::default()).expect("a runtime without I/O needs no resources")
}

/// The handle through which tasks wait for virtual time and reach the world.
#[derive(Clone)]
pub struct Simulation {
    world: Rc<RefCell<World>>,
    started_at: Instant,
    pub scenario: Rc<Scenario>,
}

impl Simulation {
    pub fn new(world: World) -> Self {
        Self {
            scenario: Rc::new(world.environment.scenario.clone()),
            world: Rc::new(RefCell::new(world)),
            started_at: Instant::now(),
        }
    }

    /// Runs the world's events until the next one is after `end`.
    pub async fn run_events(&self, end: Duration) {
        let has_clients = self.scenario.profile != Profile::Replica;
        let mut timer = std::pin::pin!(tokio::time::sleep_until(self.started_at));
        loop {
            tokio::task::yield_now().await;
            let mut horizon = end;
            if has_clients {
                poll_fn(|context| {
                    let environment = &mut self.world().environment;
                    let millis = environment.get_next_event_time().as_millis() as u64;
                    let deadline = self.started_at + Duration::from_millis(millis);
                    if deadline <= Instant::now() {
                        return Poll::Ready(());
                    }
                    environment.event_waker = Some(context.waker().clone());
                    timer.as_mut().reset(deadline);
                    timer.as_mut().poll(context)
                })
                .await;
                horizon = self.started_at.elapsed() + Duration::from_millis(1);
            }
            let mut world = self.world();
            world.environment.event_waker = None;
            while world.environment.get_next_event_time() < horizon && !world.run_next_event() {}
            if world.environment.get_next_event_time() >= end {
                return;
            }
        }
    }

    /// Borrows the world. The borrow must end before the next `await`.
    pub fn world(&self) -> RefMut<'_, World> {
        let mut world = self.world.borrow_mut();
        world.environment.now = world.environment.now.max(self.started_at.elapsed());
        world
    }

    pub fn now(&self) -> Duration {
        self.world().environment.now
    }

    pub fn is_fault_phase(&self) -> bool {
        self.now() < self.scenario.fault_phase
    }

    /// Records why a client is waiting, for the report of a run that makes no progress.
    pub fn report_obstacle(&self, obstacle: String) {
        self.world().last_obstacle = obstacle;
    }

    /// Counts one occurrence of `name` in the run's summary.
    pub fn record_coverage(&self, name: &'static str) {
        self.world().environment.invariants.record_coverage(name);
    }

    /// Starts `task`, which runs until it ends or its handle is dropped.
    pub fn spawn<T: 'static>(&self, task: impl Future<Output = T> + 'static) -> RemoteHandle<T> {
        let (task, handle) = task.remote_handle();
        tokio::task::spawn_local(task);
        handle
    }

    pub fn spawn_detached(&self, task: impl Future<Output = ()> + 'static) {
        tokio::task::spawn_local(task);
    }

    pub fn draw<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.world().environment.random.random_range(range)
    }

    pub fn draw_bool(&self, probability: f64) -> bool {
        self.world().environment.random.random_bool(probability)
    }

    /// Returns a duration between zero and twice `mean`.
    pub fn draw_delay(&self, mean: Duration) -> Duration {
        self.world().environment.draw_delay(mean)
    }

    /// Returns one of `options`, which are in milliseconds.
    pub fn choose_millis(&self, options: &[u64]) -> Duration {
        Duration::from_millis(self.choose(options).expect("options is not empty"))
    }

    /// Returns a random element of `options`, or `None` if there is none.
    pub fn choose<T: Clone>(&self, options: &[T]) -> Option<T> {
        (!options.is_empty()).then(|| options[self.draw(0..options.len())].clone())
    }

    pub fn sleep(&self, duration: Duration) -> impl Future<Output = ()> + Unpin + use<> {
        let (sender, receiver) = oneshot::channel();
        self.world().environment.schedule(duration, Event::Timer(sender));
        receiver.map(drop)
    }

    pub async fn sleep_about(&self, mean: Duration) {
        self.sleep(self.draw_delay(mean)).await;
    }

    pub async fn sleep_until(&self, time: Duration) {
        let now = self.now();
        if time > now {
            self.sleep(time - now).await;
        }
    }

    /// Runs `task`, and cancels it at `time`.
    pub async fn run_until<T>(&self, time: Duration, task: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.sleep_until(time) => None,
            output = task => Some(output),
        }
    }
}
