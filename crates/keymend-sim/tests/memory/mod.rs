//! What the tests of memory share.

pub fn read_resident_kib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").expect("Linux has this file");
    let line = status.lines().find_map(|line| line.strip_prefix("RssAnon:"));
    let value = line.and_then(|line| line.split_whitespace().next()?.parse().ok());
    value.expect("the file has RssAnon")
}
