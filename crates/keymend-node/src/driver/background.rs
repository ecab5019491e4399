//! The background work of the event loop, which runs in slices between its turns for signing (R9).
//!
//! A turn handles all signing input that has arrived, so its share of the time grows with the load.

use std::collections::VecDeque;
use std::time::Instant;

use keymend_protocol::{Completion, WriteId};

use super::Driver;

/// The inputs that wait for a slice. Background frames wait in their links.
#[derive(Default)]
pub(super) struct BackgroundInputs {
    pub completions: VecDeque<Completion>,
    /// Whether each write is durable, in the order of submission.
    pub write_outcomes: VecDeque<(WriteId, bool)>,
}

impl Driver {
    pub(super) fn has_background_work(&self) -> bool {
        let BackgroundInputs { completions, write_outcomes } = &self.background;
        !completions.is_empty() || !write_outcomes.is_empty() || self.links.has_background_frames()
    }

    /// Reports the outcome of every finished write, without waiting for a slice.
    pub(super) fn finish_writes(&mut self) {
        while !self.background.write_outcomes.is_empty() {
            self.finish_next_write();
        }
    }

    fn finish_next_write(&mut self) {
        if let Some((write_id, is_durable)) = self.background.write_outcomes.pop_front() {
            self.node.handle_write_finished(write_id, is_durable);
            self.services.audit.finish_write(write_id);
        }
    }

    /// Runs one slice, and returns the time afterwards. The kinds of input take turns, and each gets
    /// at least one, so that all progress under any load.
    pub(super) fn run_background_slice(&mut self) -> Instant {
        let start = self.update_time();
        let end = start + self.pacer.get_slice_duration();
        loop {
            if let Some(completion) = self.background.completions.pop_front() {
                self.handle_completion(completion);
            }
            self.finish_next_write();
            match self.links.pop_background_frame() {
                Some((link_id, Ok(frame))) => self.node.handle_frame(link_id, frame),
                Some((link_id, Err(error))) => self.drop_link(link_id, &error),
                None => {}
            }
            self.execute_actions();
            if !self.has_background_work() || Instant::now() >= end {
                break;
            }
        }
        self.answer_merges(true);
        let now = self.run_jobs();
        self.flush_outputs(now);
        let now = Instant::now();
        self.pacer.record_slice(now - start);
        now
    }
}
