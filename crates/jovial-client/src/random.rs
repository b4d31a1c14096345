//! The library's only source of randomness, which a simulation can seed.

use std::cell::RefCell;
use std::sync::LazyLock;

use rand::distr::{Distribution, StandardUniform};
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};
use tokio::time::Instant;

/// An instant and a random phase in milliseconds, from which aligned timers count.
type TimerOrigin = (Instant, u64);

thread_local! {
    static SEEDED: RefCell<Option<(StdRng, TimerOrigin)>> = const { RefCell::new(None) };
}

/// Makes the random choices of every client on this thread a function of `seed`, for deterministic
/// simulation. Call it inside the runtime. Never call it in production: request tokens would repeat.
pub fn seed_current_thread(seed: u64) {
    let mut generator = StdRng::seed_from_u64(seed);
    let origin = draw_timer_origin(&mut generator);
    SEEDED.set(Some((generator, origin)));
}

/// Calls `draw` with the thread's generator.
#[expect(clippy::disallowed_methods, reason = "the default source of randomness")]
pub(crate) fn with_generator<T>(draw: impl FnOnce(&mut dyn RngCore) -> T) -> T {
    SEEDED.with_borrow_mut(|seeded| match seeded {
        Some((generator, _)) => draw(generator),
        None => draw(&mut rand::rng()),
    })
}

/// Returns a uniformly distributed value.
pub(crate) fn draw<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    with_generator(|generator| generator.random())
}

/// Returns the same value on every unseeded thread of the process.
pub(crate) fn get_timer_origin() -> TimerOrigin {
    static ORIGIN: LazyLock<TimerOrigin> = LazyLock::new(|| with_generator(draw_timer_origin));
    SEEDED
        .with_borrow(|seeded| seeded.as_ref().map(|(_, origin)| *origin))
        .unwrap_or_else(|| *ORIGIN)
}

fn draw_timer_origin(generator: &mut dyn RngCore) -> TimerOrigin {
    (Instant::now(), generator.random_range(0..1024))
}
