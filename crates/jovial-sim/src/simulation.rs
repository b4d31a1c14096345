//! The handle through which tasks wait for virtual time and reach the world.

use std::cell::{RefCell, RefMut};
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::executor::LocalSpawner;
use futures::future::RemoteHandle;
use futures::task::LocalSpawnExt;
use rand::Rng;
use rand::distr::uniform::{SampleRange, SampleUniform};

use crate::scenario::Scenario;
use crate::world::{Event, World};

#[derive(Clone)]
pub struct Simulation {
    world: Rc<RefCell<World>>,
    spawner: LocalSpawner,
    pub scenario: Rc<Scenario>,
}

impl Simulation {
    pub fn new(world: World, spawner: LocalSpawner) -> Self {
        Self {
            scenario: Rc::new(world.environment.scenario.clone()),
            world: Rc::new(RefCell::new(world)),
            spawner,
        }
    }

    /// Borrows the world. The borrow must end before the next `await`.
    pub fn world(&self) -> RefMut<'_, World> {
        self.world.borrow_mut()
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

    /// Starts `task`, which runs until it ends or its handle is dropped.
    pub fn spawn<T: 'static>(&self, task: impl Future<Output = T> + 'static) -> RemoteHandle<T> {
        self.spawner.spawn_local_with_handle(task).expect("the executor outlives its tasks")
    }

    pub fn spawn_detached(&self, task: impl Future<Output = ()> + 'static) {
        self.spawner.spawn_local(task).expect("the executor outlives its tasks");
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
}
