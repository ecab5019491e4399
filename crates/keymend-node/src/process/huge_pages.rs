//! Maps the executable's code with huge pages. See `journal/signing-cpu.md`.
//!
//! A node wakes with cold TLBs for each message, and its hot functions are spread over 30 MB.

use std::ops::Range;
use std::{fs, io, thread};

/// `libc` has this constant only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;

/// Starts the request, which can read the whole executable. A refusal only costs speed.
pub(super) fn request_huge_code_pages() {
    let _ = thread::Builder::new().name("huge-pages".into()).spawn(|| {
        if let Err(error) = collapse_code_pages() {
            tracing::debug!(%error, "the code stays in small pages");
        }
    });
}

#[expect(unsafe_code)]
fn collapse_code_pages() -> io::Result<()> {
    let address = (collapse_code_pages as *const ()).addr();
    let range = find_mapping(&fs::read_to_string("/proc/self/maps")?, address);
    let range = range.ok_or(io::ErrorKind::NotFound)?;
    for advice in [libc::MADV_HUGEPAGE, MADV_COLLAPSE] {
        // SAFETY: the range stays mapped, and neither advice changes its content or protection.
        if unsafe { libc::madvise(range.start as *mut _, range.len(), advice) } != 0 {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}

/// Returns the range in `maps`, the text of `/proc/self/maps`, that contains `address`.
fn find_mapping(maps: &str, address: usize) -> Option<Range<usize>> {
    let parse_range = |line: &str| {
        let mut bounds = line.split(['-', ' ']).map(|text| usize::from_str_radix(text, 16).ok());
        Some(bounds.next()??..bounds.next()??)
    };
    maps.lines().filter_map(parse_range).find(|range| range.contains(&address))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn finds_only_the_mapping_that_contains_the_address() {
        let maps = "1000-2000 r--p 0 fe:00 1 /a-b\n2000-a000 r-xp 1000 fe:00 1 /a-b\n";
        assert_eq!(find_mapping(maps, 0x2000), Some(0x2000..0xa000));
        assert_eq!(find_mapping(maps, 0xa000), None);
    }
}
