//! R9: bounds how long a background thread keeps a core for which a signing thread waits.
//!
//! A nice value only limits its share. Once it runs, it does so until a timer tick after its time
//! slice, for up to 7 ms. See `journal/write-pacing.md`.

use rustix::time::{ClockId, clock_gettime};

/// Gives the calling thread a time slice of 0.4 ms. Linux before 6.12 ignores the request.
#[cfg(target_os = "linux")]
#[expect(unsafe_code)]
pub(super) fn shorten_time_slice() {
    const TIME_SLICE_NS: u64 = 400_000;
    // SAFETY: `sched_attr` has only integers, and each call accesses at most `size` bytes of it.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        let size = size_of_val(&attributes) as libc::c_uint;
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0 {
            attributes.sched_runtime = TIME_SLICE_NS;
            // A refusal only costs latency.
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}

#[cfg(not(target_os = "linux"))]
pub(super) fn shorten_time_slice() {}

/// Reading its CPU time makes Linux update the calling thread's account, and preempt it if its time
/// slice has ended. `sched_yield` would instead forfeit most of its share of a busy core.
pub(super) fn end_expired_time_slice() {
    let _ = clock_gettime(ClockId::ThreadCPUTime);
}
