//! Observes the writes that a process submits to `io_uring` with the C library's `syscall`.
//!
//! A thread passes each entry to the kernel after its delay, which runs from the entry's submission, as on a
//! volume with a fixed latency. The process must use no `SQPOLL`.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_long, c_void};
use std::sync::Mutex;
use std::sync::atomic::{AtomicPtr, Ordering};
use std::sync::mpsc::{self, Sender};
use std::time::Instant;
use std::{mem, ptr, slice, thread};

use super::{find_original, is_synchronous, lock_mutex, prepare_synchronous_write};

const IO_URING_SETUP: c_long = 425;
const IO_URING_ENTER: c_long = 426;
const IORING_OP_WRITE: u8 = 23;
const IORING_OFF_SQES: i64 = 0x1000_0000;

/// By the descriptor of each instance, takes the submission time of each entry.
static SUBMISSIONS: Mutex<BTreeMap<c_long, Sender<Instant>>> = Mutex::new(BTreeMap::new());

/// The kernel's `io_uring_sqe`.
#[repr(C)]
struct Entry {
    opcode: u8,
    descriptor: c_int,
    offset: u64,
    address: *const u8,
    length: u32,
    other_fields: [u32; 9],
}

unsafe extern "C" {
    fn mmap(
        address: *mut c_void,
        length: usize,
        protection: c_int,
        flags: c_int,
        descriptor: c_int,
        offset: i64,
    ) -> *mut c_void;
}

/// The variadic arguments of the original use the same registers.
#[unsafe(no_mangle)]
unsafe extern "C" fn syscall(
    number: c_long,
    a: c_long,
    b: c_long,
    c: c_long,
    d: c_long,
    e: c_long,
    f: c_long,
) -> c_long {
    if number == IO_URING_ENTER
        && let Some(sender) = lock_mutex(&SUBMISSIONS).get(&(a as c_int).into())
    {
        (0..b as u32).for_each(|_| sender.send(Instant::now()).expect("the thread never ends"));
        return (b as u32).into();
    }
    // SAFETY: the caller satisfies the contract of the original function.
    let result = unsafe { call_original(number, [a, b, c, d, e, f]) };
    if number == IO_URING_SETUP && result >= 0 {
        // SAFETY: the parameters start with the number of entries, which the kernel has written.
        let entry_count = unsafe { *(b as *const u32) } as usize;
        let (sender, receiver) = mpsc::channel();
        lock_mutex(&SUBMISSIONS).insert(result, sender);
        thread::spawn(move || submit_entries(result, entry_count, receiver.into_iter()));
    }
    result
}

fn submit_entries(descriptor: c_long, entry_count: usize, times: impl Iterator<Item = Instant>) {
    let length = entry_count * size_of::<Entry>();
    // SAFETY: this creates a new, read-only and shared mapping.
    let entries =
        unsafe { mmap(ptr::null_mut(), length, 1, 1, descriptor as c_int, IORING_OFF_SQES) };
    assert!(entries.addr() != usize::MAX, "cannot map the entries of io_uring");
    for (index, started_at) in times.enumerate() {
        // SAFETY: the process fills the entries in order, and keeps each until the kernel has read it.
        let entry = unsafe { entries.cast::<Entry>().add(index % entry_count).read_volatile() };
        if entry.opcode == IORING_OP_WRITE && is_synchronous(entry.descriptor) {
            // SAFETY: the process keeps the buffer until the completion.
            let bytes = unsafe { slice::from_raw_parts(entry.address, entry.length as usize) };
            prepare_synchronous_write(entry.descriptor, bytes, entry.offset, started_at);
        }
        // SAFETY: this passes no pointer.
        unsafe { call_original(IO_URING_ENTER, [descriptor, 1, 0, 0, 0, 0]) };
    }
}

/// It takes no lock, because locks call [`syscall`].
unsafe fn call_original(number: c_long, [a, b, c, d, e, f]: [c_long; 6]) -> c_long {
    static ORIGINAL: AtomicPtr<c_void> = AtomicPtr::new(ptr::null_mut());
    if ORIGINAL.load(Ordering::Relaxed).is_null() {
        ORIGINAL.store(find_original(c"syscall"), Ordering::Relaxed);
    }
    type Syscall = unsafe extern "C" fn(c_long, ...) -> c_long;
    // SAFETY: that is the function's signature, and the caller satisfies its contract.
    unsafe {
        mem::transmute::<*mut c_void, Syscall>(ORIGINAL.load(Ordering::Relaxed))(
            number, a, b, c, d, e, f,
        )
    }
}
