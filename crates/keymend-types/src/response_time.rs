//! Predicts how long a peer takes to answer, from measurements alone (S5).

use std::collections::VecDeque;
use std::ops::Sub;
use std::time::Duration;

/// The median of this many samples ignores 2 outliers.
const SAMPLE_COUNT: usize = 5;
/// The responses of one burst, such as those after a pause, yield one sample.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// Of the requests within this time, only the first is stored.
const REQUEST_RESOLUTION: Duration = Duration::from_millis(4);
/// Bounds the memory for a peer that answers nothing.
const MAX_UNANSWERED_COUNT: usize = 64;

/// The measured response time of one peer. `Time` is the caller's type of instant.
///
/// A prediction rises as soon as a response is missing, and falls only with new responses. So the
/// caller must probe a peer that it avoids.
#[derive(Clone, Debug)]
pub struct ResponseTime<Time> {
    /// Newest first.
    samples: [Duration; SAMPLE_COUNT],
    median: Duration,
    sampled_at: Option<Time>,
    /// The send time and the duration of the newest request that was answered.
    latest: Option<(Time, Duration)>,
    /// The send times of the later requests, oldest first.
    unanswered: VecDeque<Time>,
}

impl<Time> Default for ResponseTime<Time> {
    fn default() -> Self {
        Self {
            samples: Default::default(),
            median: Duration::ZERO,
            sampled_at: None,
            latest: None,
            unanswered: VecDeque::new(),
        }
    }
}

impl<Time: Copy + Ord + Sub<Output = Duration>> ResponseTime<Time> {
    /// Records a request or a probe that the peer must answer without waiting for a third party.
    pub fn record_request(&mut self, now: Time) {
        let is_distinct =
            self.unanswered.back().is_none_or(|last| now - *last >= REQUEST_RESOLUTION);
        if is_distinct && self.unanswered.len() < MAX_UNANSWERED_COUNT {
            self.unanswered.push_back(now);
        }
    }

    /// Records the response to the request of `sent_at`, even if nothing awaits it any more.
    /// Earlier requests then count as answered, so a lost one has no lasting effect.
    pub fn record_response(&mut self, now: Time, sent_at: Time) {
        // A response that a later one has overtaken measures its request, and not the peer.
        if self.latest.is_some_and(|(latest_sent_at, _)| sent_at < latest_sent_at) {
            return;
        }
        let sample = now - sent_at;
        self.latest = Some((sent_at, sample));
        let answered_count = self.unanswered.partition_point(|time| *time <= sent_at);
        self.unanswered.drain(..answered_count);
        self.record_sample(now, sample);
    }

    /// Adds `sample` to the median alone.
    pub fn record_sample(&mut self, now: Time, sample: Duration) {
        match self.sampled_at {
            None => self.samples.fill(sample),
            Some(sampled_at) if now - sampled_at < SAMPLE_INTERVAL => return,
            Some(_) => self.samples.rotate_right(1),
        }
        (self.samples[0], self.sampled_at) = (sample, Some(now));
        let mut sorted = self.samples;
        self.median = *sorted.select_nth_unstable(SAMPLE_COUNT / 2).1;
    }

    /// Returns the response time of a request that is sent `now`. It is zero for an unused peer.
    pub fn predict_duration(&self, now: Time) -> Duration {
        let latest = self.latest.map_or(Duration::ZERO, |(_, sample)| sample);
        self.median.max(latest).max(self.get_unanswered_age(now))
    }

    /// Returns whether any response was recorded.
    pub fn has_sample(&self) -> bool {
        self.sampled_at.is_some()
    }

    /// Returns the usual response time, which neither a pause nor a silence changes.
    pub fn get_median(&self) -> Duration {
        self.median
    }

    /// Returns the age of the oldest unanswered request, or zero.
    pub fn get_unanswered_age(&self, now: Time) -> Duration {
        self.unanswered.front().map_or(Duration::ZERO, |sent_at| now - *sent_at)
    }

    /// Returns whether no request that was sent within `max_age` is answered or pending.
    pub fn needs_probe(&self, now: Time, max_age: Duration) -> bool {
        let sent_at = self.unanswered.back().copied().or(self.latest.map(|(sent_at, _)| sent_at));
        sent_at.is_none_or(|sent_at| now - sent_at >= max_age)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A peer that has answered within 2 ms. Its instants are the durations since 0.
    struct Peer(ResponseTime<Duration>);

    impl Peer {
        fn new() -> Self {
            let mut peer = Self(ResponseTime::default());
            peer.exchange_request(0, 2);
            peer
        }

        fn exchange_request(&mut self, sent_ms: u64, answered_ms: u64) {
            let [sent_at, now] = [sent_ms, answered_ms].map(Duration::from_millis);
            self.0.record_request(sent_at);
            self.0.record_response(now, sent_at);
        }

        fn predict_ms(&self, now_ms: u64) -> u128 {
            self.0.predict_duration(Duration::from_millis(now_ms)).as_millis()
        }
    }

    /// S5
    #[test]
    fn follows_the_oldest_unanswered_request() {
        let mut peer = Peer::new();
        for now_ms in [100, 110, 120] {
            peer.0.record_request(Duration::from_millis(now_ms));
        }
        assert_eq!([101, 140].map(|now_ms| peer.predict_ms(now_ms)), [2, 40]);
        peer.0.record_response(Duration::from_millis(140), Duration::from_millis(110));
        assert_eq!([140, 170].map(|now_ms| peer.predict_ms(now_ms)), [30, 50]);
    }

    /// S5
    #[test]
    fn forgets_a_pause_at_once_and_a_lasting_delay_after_three_samples() {
        let mut peer = Peer::new();
        (100..250).for_each(|sent_ms| peer.exchange_request(sent_ms, 250));
        assert_eq!(peer.predict_ms(250), 2);
        for sent_ms in [1000, 1200, 1400] {
            peer.exchange_request(sent_ms, sent_ms + 150);
            assert_eq!(peer.predict_ms(60_000), 150);
        }
        for (sent_ms, expected_ms) in [(61_000, 150), (61_050, 150), (61_100, 2)] {
            peer.exchange_request(sent_ms, sent_ms + 2);
            assert_eq!(peer.predict_ms(sent_ms + 2), expected_ms);
        }
    }

    #[test]
    fn ignores_a_response_that_a_later_one_has_overtaken() {
        let mut peer = Peer::new();
        peer.exchange_request(200, 202);
        peer.0.record_response(Duration::from_millis(300), Duration::from_millis(100));
        assert_eq!(peer.predict_ms(300), 2);
    }
}
