//! The global allocator. It zeroes freed memory, since frames and TLS records carry secrets (S9).

use std::alloc::System;

use zeroizing_alloc::ZeroAlloc;

#[global_allocator]
static ALLOCATOR: ZeroAlloc<System> = ZeroAlloc(System);

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::fs::File;
    use std::hint::black_box;
    use std::os::unix::fs::FileExt;

    #[test]
    fn freed_and_outgrown_buffers_keep_no_content() {
        const SECRET: [u8; 512] = [0xa5; 512];
        let memory = File::open("/proc/self/mem").unwrap();
        let has_secret = |address: usize| {
            let mut bytes = [0; SECRET.len()];
            memory.read_exact_at(&mut bytes, address as u64).unwrap();
            bytes.windows(32).any(|window| *window == SECRET[..32])
        };
        let mut buffer = black_box(SECRET.to_vec());
        let first_address = buffer.as_ptr().addr();
        assert!(has_secret(first_address));
        buffer.reserve_exact(256);
        let second_address = buffer.as_ptr().addr();
        drop(black_box(buffer));
        assert!(!has_secret(first_address) && !has_secret(second_address));
    }
}
