//! Timers, jobs and writes that continue in a closure, for the code that works on the whole [`Node`].

use std::ops::{Deref, DerefMut};
use std::time::Duration;

use crate::key::KeyEntry;
use crate::keyring::WriteOwner;
use crate::schedule::{JobResult, Timer, TimerId};
use crate::{Context, KeyId, Node, Priority};

pub(crate) type Callback = Box<dyn FnOnce(&mut Node) + Send>;
pub(crate) type WriteCallback = Box<dyn FnOnce(&mut Node, bool) + Send>;

impl Deref for Node {
    type Target = Context;

    fn deref(&self) -> &Context {
        &self.context
    }
}

impl DerefMut for Node {
    fn deref_mut(&mut self) -> &mut Context {
        &mut self.context
    }
}

impl Node {
    /// Like [`Context::start_timer`].
    pub(crate) fn schedule(
        &mut self,
        delay: Duration,
        callback: impl FnOnce(&mut Self) + Send + 'static,
    ) -> TimerId {
        self.start_timer(delay, Timer::Callback(Box::new(callback)))
    }

    /// Like [`Context::start_job`].
    pub(crate) fn compute<T: Send + 'static>(
        &mut self,
        priority: Priority,
        work: impl FnOnce() -> T + Send + 'static,
        continuation: impl FnOnce(&mut Self, T) + Send + 'static,
    ) {
        self.start_job(priority, move || bind_output(work(), continuation));
    }

    /// Like [`Context::write_entry`].
    pub(crate) fn update_key(
        &mut self,
        key_id: KeyId,
        change: impl FnOnce(&mut KeyEntry),
        continuation: impl FnOnce(&mut Self, bool) + Send + 'static,
    ) {
        self.write_entry(key_id, change, WriteOwner::Callback(Box::new(continuation)));
    }
}

fn bind_output<T: Send + 'static>(
    output: T,
    continuation: impl FnOnce(&mut Node, T) + Send + 'static,
) -> JobResult {
    JobResult::Callback(Box::new(move |node| continuation(node, output)))
}
