//! Single-steps an operation with the trap flag, and compares its instruction addresses between
//! secrets. This detects branches on a secret, but not data addresses that depend on one.

#![allow(unsafe_code)]

use std::{arch::asm, cell::Cell, hint::black_box, ptr};

use super::support::run_on_backend;
use crate::group::Backend;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Trace {
    step_count: u64,
    address_hash: u64,
}

thread_local! {
    static TRACE: Cell<Trace> = const { Cell::new(Trace { step_count: 0, address_hash: 0 }) };
}

// The linker defines both symbols.
unsafe extern "C" {
    static __executable_start: u8;
    static etext: u8;
}

extern "C" fn record_step(_: i32, _: &libc::siginfo_t, context: &libc::ucontext_t) {
    let address = context.uc_mcontext.gregs[libc::REG_RIP as usize] as u64;
    // Steps in libc are excluded, because allocations and copies depend on the state of the heap.
    if (&raw const __executable_start as u64..&raw const etext as u64).contains(&address) {
        let Trace { step_count, address_hash } = TRACE.get();
        let address_hash = (address_hash ^ address).wrapping_mul(0x100_0000_01b3).rotate_left(23);
        TRACE.set(Trace { step_count: step_count + 1, address_hash });
    }
}

#[inline(never)]
fn record_trace(operation: &dyn Fn()) -> Trace {
    TRACE.take();
    // SAFETY: zero is valid for each field of `sigaction`. The handler has the signature that
    // `SA_SIGINFO` requires, and accesses only a thread-local value without a destructor. The
    // assembly restores the stack pointer, and changes only the trap flag.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = record_step as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO;
        assert_eq!(libc::sigaction(libc::SIGTRAP, &action, ptr::null_mut()), 0);
        asm!("pushfq", "or qword ptr [rsp], 0x100", "popfq");
        black_box(operation)();
        asm!("pushfq", "and qword ptr [rsp], -257", "popfq");
    }
    TRACE.get()
}

/// Returns whether `operation` runs the same instructions for all `secrets`, on the fastest back end.
pub fn are_traces_equal<S, T>(name: &str, secrets: &[S], operation: impl Fn(&S) -> T) -> bool {
    let backend = Backend::select_fastest();
    assert!(backend != Backend::Library, "the test needs ADX or AVX-512 IFMA");
    let traces: Vec<_> = run_on_backend(backend, |_| {
        // The first call builds tables and detects processor features.
        black_box(operation(&secrets[0]));
        let trace_secret = |secret| record_trace(&|| drop(black_box(operation(black_box(secret)))));
        secrets.iter().map(trace_secret).collect()
    });
    println!("{name}: {traces:?}");
    assert!(traces.len() > 1 && traces[0].step_count > 50, "{name} was not traced");
    traces.iter().all(|trace| *trace == traces[0])
}

pub fn assert_equal_traces<S, T>(name: &str, secrets: &[S], operation: impl Fn(&S) -> T) {
    assert!(are_traces_equal(name, secrets, operation), "the trace of {name} depends on a secret");
}
