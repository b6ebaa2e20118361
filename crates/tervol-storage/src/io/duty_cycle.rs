//! Pauses background work according to its [`DutyCycle`].

use std::cell::RefCell;
use std::rc::Rc;

use tervol_protocol::Timestamp;

use super::Io;
use super::throttle::Throttle;
use crate::runtime::{Runtime, TICK_INTERVAL};
use crate::space::{DutyCycle, Pressure, SpaceAccount};

pub(crate) struct DutyCycleTimer {
    runtime: Rc<Runtime>,
    throttle: Rc<Throttle>,
    space: Rc<SpaceAccount>,
    duty_cycle: RefCell<DutyCycle>,
    /// There is no pause at this pressure or above.
    unpaced_pressure: Pressure,
}

impl DutyCycleTimer {
    pub fn new(io: &Io, unpaced_pressure: Pressure) -> Self {
        Self {
            runtime: io.runtime.clone(),
            throttle: io.throttle.clone(),
            space: io.space.clone(),
            duty_cycle: RefCell::default(),
            unpaced_pressure,
        }
    }

    /// Pauses shorter than a tick accumulate.
    pub async fn wait_for_turn(&self) {
        let can_resume = || {
            self.runtime.get_time() + TICK_INTERVAL > self.duty_cycle.borrow().get_resume_time()
                || self.throttle.is_foreground_idle()
                || self.space.get_pressure() >= self.unpaced_pressure
        };
        self.runtime.wait_until(can_resume).await;
    }

    /// The work has ended now.
    pub fn record_work(&self, start_time: Timestamp) {
        self.duty_cycle.borrow_mut().record_work(start_time, self.runtime.get_time(), self.space.get_pressure());
    }
}
