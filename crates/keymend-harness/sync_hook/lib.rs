//! A library for `LD_PRELOAD` that records what a process has synced, for the action `power_loss`,
//! and delays its syncs, for `slow_disk`.
//!
//! It replaces functions of the C library, so it observes an unmodified executable below all of its
//! abstractions. A write or a sync that bypasses these functions never counts as durable. A write
//! to a file with `O_DSYNC` is a sync of its own bytes.

#![allow(unsafe_code, reason = "the library exports and calls C functions")]

mod durable_state;
mod uring;

use std::collections::BTreeMap;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::io::{Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, LazyLock, Mutex, MutexGuard};
use std::time::{Duration, Instant};
use std::{env, fs, mem, ptr, slice, thread};

use durable_state::{
    BLOCKED_EXTENSION, DELAY_FILE_VARIABLE, DELAY_VARIABLE, LIMIT_EXTENSION, STATE_VARIABLE,
    WHOLE_FILE, get_inode_name, record_directory, record_file,
};

/// How soon a delayed sync notices a change of its delay.
const DELAY_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Whether the harness can cut this process's power. Otherwise nothing is recorded.
static IS_RECORDING: LazyLock<bool> = LazyLock::new(|| env::var_os(STATE_VARIABLE).is_some());

/// One inode, as this process has used it.
#[derive(Default)]
struct Inode {
    /// The changes since the last sync. `None` before the first positional write, because `write`
    /// is not observed.
    changed_ranges: Mutex<Option<Vec<Range<u64>>>>,
    /// Whether the last sync of this process succeeded. It is locked during a sync.
    is_recorded: Mutex<bool>,
}

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    fn fcntl(descriptor: c_int, command: c_int, ...) -> c_int;
}

/// Declares `$variable` as the C library's own function `$name`.
macro_rules! declare_original {
    ($variable:ident, $name:literal, $type:ty) => {
        static $variable: LazyLock<$type> = LazyLock::new(|| {
            // SAFETY: `$type` is the function's signature in the C library.
            unsafe { mem::transmute::<*mut c_void, $type>(find_original($name)) }
        });
    };
}

declare_original!(FSYNC, c"fsync", extern "C" fn(c_int) -> c_int);
declare_original!(FDATASYNC, c"fdatasync", extern "C" fn(c_int) -> c_int);
declare_original!(FTRUNCATE, c"ftruncate64", extern "C" fn(c_int, i64) -> c_int);
declare_original!(
    PWRITE,
    c"pwrite64",
    unsafe extern "C" fn(c_int, *const c_void, usize, i64) -> isize
);

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    sync_inode(descriptor, *FSYNC)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    thread::sleep(get_data_sync_delay());
    sync_inode(descriptor, *FDATASYNC)
}

#[unsafe(no_mangle)]
extern "C" fn ftruncate64(descriptor: c_int, length: i64) -> c_int {
    let result = FTRUNCATE(descriptor, length);
    if result == 0
        && *IS_RECORDING
        && let Some(ranges) = &mut *lock_mutex(&find_inode(descriptor).changed_ranges)
    {
        ranges.push(length.cast_unsigned()..u64::MAX);
    }
    result
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(
    descriptor: c_int,
    bytes: *const c_void,
    length: usize,
    offset: i64,
) -> isize {
    if is_synchronous(descriptor) {
        // SAFETY: the caller passes `length` readable bytes.
        let bytes = unsafe { slice::from_raw_parts(bytes.cast(), length) };
        prepare_synchronous_write(descriptor, bytes, offset.cast_unsigned(), Instant::now());
    } else if length > 0 && *IS_RECORDING {
        // SAFETY: the caller passes `length` readable bytes.
        enforce_write_limit(unsafe { slice::from_raw_parts(bytes.cast(), length) });
    }
    // SAFETY: the caller satisfies the contract of the original function.
    let result = unsafe { PWRITE(descriptor, bytes, length, offset) };
    if let Ok(written_length) = u64::try_from(result)
        && *IS_RECORDING
    {
        let range = offset.cast_unsigned()..offset.cast_unsigned() + written_length;
        let inode = find_inode(descriptor);
        lock_mutex(&inode.changed_ranges).get_or_insert_with(|| vec![WHOLE_FILE]).push(range);
    }
    result
}

fn is_synchronous(descriptor: c_int) -> bool {
    const F_GETFL: c_int = 3;
    const O_DSYNC: c_int = 0o10000;
    // SAFETY: this command takes no argument.
    let flags = unsafe { fcntl(descriptor, F_GETFL) };
    flags >= 0 && flags & O_DSYNC != 0
}

/// Delays a write with `O_DSYNC`, and then records it. The process learns of its end only afterwards.
fn prepare_synchronous_write(descriptor: c_int, bytes: &[u8], offset: u64, started_at: Instant) {
    let resumed_at = started_at + get_data_sync_delay();
    thread::sleep(resumed_at - Instant::now());
    wait_for_sync_delay(resumed_at);
    if *IS_RECORDING && let Ok(metadata) = fs::metadata(get_path(descriptor)) {
        let mut options = fs::File::options();
        let path = get_state_path().join(get_inode_name(&metadata));
        let recording = options.write(true).create(true).open(path).and_then(|mut file| {
            file.seek(SeekFrom::Start(offset))?;
            file.write_all(bytes)
        });
        recording.expect("a power loss would discard synced data");
    }
}

fn get_data_sync_delay() -> Duration {
    let delay_ms = env::var(DELAY_VARIABLE).ok().and_then(|text| text.parse().ok());
    Duration::from_millis(delay_ms.unwrap_or(0))
}

/// Blocks a write of share records that follows the limit, if the harness has set one.
fn enforce_write_limit(bytes: &[u8]) {
    static WRITTEN_COUNT: AtomicUsize = AtomicUsize::new(0);
    let record_count = bytes.chunks(512).filter(|block| block.starts_with(b"kmsr")).count();
    if record_count == 0 {
        return;
    }
    let written_count = WRITTEN_COUNT.fetch_add(record_count, Ordering::Relaxed);
    let limit = fs::read_to_string(get_state_path().with_extension(LIMIT_EXTENSION));
    if limit.is_ok_and(|text| text.parse().is_ok_and(|limit| written_count >= limit)) {
        let marker = get_state_path().with_extension(BLOCKED_EXTENSION);
        fs::write(&marker, "").expect("the harness has created the directory");
        while marker.exists() && marker.with_extension(LIMIT_EXTENSION).exists() {
            thread::sleep(Duration::from_millis(1));
        }
    }
}

/// Sleeps until the delay in the harness's file, which can change meanwhile, has passed since `started`.
fn wait_for_sync_delay(started: Instant) {
    let Some(path) = env::var_os(DELAY_FILE_VARIABLE) else { return };
    let read_delay = || Some(Duration::from_micros(fs::read_to_string(&path).ok()?.parse().ok()?));
    while let Some(remaining) = read_delay().and_then(|delay| delay.checked_sub(started.elapsed()))
    {
        thread::sleep(remaining.min(DELAY_POLL_INTERVAL));
    }
}

fn get_state_path() -> PathBuf {
    env::var_os(STATE_VARIABLE).expect("the harness sets it").into()
}

/// Calls `sync`, and only then records the changes, so that a kill during the call loses them.
fn sync_inode(descriptor: c_int, sync: extern "C" fn(c_int) -> c_int) -> c_int {
    wait_for_sync_delay(Instant::now());
    if !*IS_RECORDING {
        return sync(descriptor);
    }
    let inode = find_inode(descriptor);
    let mut is_recorded = lock_mutex(&inode.is_recorded);
    let changed_ranges = lock_mutex(&inode.changed_ranges).as_mut().map(mem::take);
    // A sync also covers the writes of earlier processes, and those before a failed sync.
    let ranges = changed_ranges.filter(|_| *is_recorded).unwrap_or_else(|| vec![WHOLE_FILE]);
    let result = sync(descriptor);
    *is_recorded = result == 0;
    if result == 0 {
        let state = get_state_path();
        let path = get_path(descriptor);
        let recording = if path.is_dir() {
            record_directory(&state, &path)
        } else {
            record_file(&state, &path, &ranges)
        };
        recording.expect("a power loss would discard synced data");
    }
    result
}

fn find_inode(descriptor: c_int) -> Arc<Inode> {
    static INODES: Mutex<BTreeMap<String, Arc<Inode>>> = Mutex::new(BTreeMap::new());
    let name = fs::metadata(get_path(descriptor)).map(|metadata| get_inode_name(&metadata));
    name.map(|name| lock_mutex(&INODES).entry(name).or_default().clone()).unwrap_or_default()
}

fn get_path(descriptor: c_int) -> PathBuf {
    format!("/proc/self/fd/{descriptor}").into()
}

fn find_original(name: &CStr) -> *mut c_void {
    const RTLD_NEXT: *mut c_void = ptr::without_provenance_mut(usize::MAX);
    // SAFETY: `RTLD_NEXT` is a valid handle, and `name` ends with a zero byte.
    let address = unsafe { dlsym(RTLD_NEXT, name.as_ptr()) };
    assert!(!address.is_null(), "the C library has no function {name:?}");
    address
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic aborts the process")
}
