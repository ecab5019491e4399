//! D4: `node reseal` on a device that drops unsynced writes, and what it leaves in the old files' blocks.

use std::collections::BTreeMap;
use std::fs::{self, File, Metadata};
use std::io::{Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::reseal::{RESEAL, prepare_cluster, read_content, run_shell};
use crate::support::Workspace;

const SEALED_NAMES: [&str; 4] = ["identity", "shares", "cluster-state", "cluster-state-recent"];

/// Each sync stores the content of its file, or a line `INODE NAME` for each entry of its directory, as
/// `device/INODE`. The process ends before its sync number `$FAULT_INDEX`. It keeps the stored inodes
/// open, so that their numbers are not reused.
const DEVICE_LIBRARY: &str = r#"
#define _GNU_SOURCE
#include <dirent.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
int fsync(int file) {
    static int sync_count;
    if (sync_count++ == atoi(getenv("FAULT_INDEX"))) raise(SIGKILL);
    char path[64], buffer[4096];
    struct stat status;
    fstat(file, &status);
    sprintf(path, "device/%lu", status.st_ino);
    FILE *device = fopen(path, "w");
    sprintf(path, "/proc/self/fd/%d", file);
    int reader = open(path, O_RDONLY);
    if (S_ISDIR(status.st_mode)) {
        DIR *directory = fdopendir(reader);
        for (struct dirent *entry; (entry = readdir(directory));) {
            if (entry->d_name[0] == '.') continue;
            fstat(openat(reader, entry->d_name, O_PATH), &status);
            fprintf(device, "%lu %s%s\n", status.st_ino, entry->d_name, S_ISDIR(status.st_mode) ? "/" : "");
        }
    }
    for (ssize_t count; (count = read(reader, buffer, sizeof buffer)) > 0;) fwrite(buffer, 1, count, device);
    return fclose(device);
}
int fdatasync(int file) { return fsync(file); }
"#;

/// The content of each inode, in the format of [`DEVICE_LIBRARY`].
type Inodes = BTreeMap<u64, Vec<u8>>;

/// Adds `path` and its descendants to `inodes`, and keeps them open in `files`.
fn read_tree(path: &Path, inodes: &mut Inodes, files: &mut Vec<File>) -> u64 {
    let (mut file, mut content) = (File::open(path).unwrap(), Vec::new());
    if path.is_dir() {
        for entry in fs::read_dir(path).unwrap().map(Result::unwrap) {
            let inode = read_tree(&entry.path(), inodes, files);
            let suffix = if entry.path().is_dir() { "/" } else { "" };
            content.extend(format!("{inode} {}{suffix}\n", entry.file_name().display()).bytes());
        }
    } else {
        file.read_to_end(&mut content).unwrap();
    }
    let inode = file.metadata().unwrap().ino();
    inodes.insert(inode, content);
    files.push(file);
    inode
}

/// A process that another test forks has the descriptor until its `exec`, and a store would take its
/// closing for a foreign write. It shares the lock too, so the second lock waits for it.
fn write_and_close_file(path: &Path, content: &[u8]) {
    let mut file = File::create(path).unwrap();
    file.lock().unwrap();
    file.write_all(content).unwrap();
    drop(file);
    let file = File::open(path).unwrap();
    file.lock().unwrap();
    file.unlock().unwrap();
}

fn write_tree(path: &Path, inode: u64, inodes: &Inodes, paths: &mut BTreeMap<u64, PathBuf>) {
    fs::create_dir(path).unwrap();
    for line in str::from_utf8(inodes.get(&inode).map_or(&[], Vec::as_slice)).unwrap().lines() {
        let (inode, name) = line.split_once(' ').unwrap();
        let (inode, path) = (inode.parse().unwrap(), path.join(name));
        if name.ends_with('/') {
            write_tree(&path, inode, inodes, paths);
        } else if let Some(first_path) = paths.insert(inode, path.clone()) {
            fs::hard_link(first_path, path).unwrap();
        } else {
            write_and_close_file(&path, inodes.get(&inode).map_or(&[], Vec::as_slice));
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_key_opens_all_content_after_a_power_loss_at_any_sync() {
    let workspace = Workspace::new();
    drop(prepare_cluster(&workspace).await);
    let (library, data_path) =
        (workspace.compile_library(DEVICE_LIBRARY), workspace.get_path("node-1/data"));
    let expected = read_content(&workspace, "old.toml").unwrap();
    run_shell(&workspace, "rm -r node-1/data/audit; cp -a node-1/data original");
    let (mut rng, mut outcome_counts) = (StdRng::seed_from_u64(1), [0, 0]);
    for index in 0.. {
        run_shell(
            &workspace,
            "rm -rf node-1/data device; cp -a original node-1/data; mkdir device",
        );
        let (mut synced, mut written, mut files) = (Inodes::new(), Inodes::new(), Vec::new());
        let root_inode = read_tree(&data_path, &mut synced, &mut files);
        let old_inodes = SEALED_NAMES.map(|name| data_path.join(name).metadata().unwrap().ino());
        let mut command = workspace.build_command(RESEAL);
        command.env("LD_PRELOAD", library).env("FAULT_INDEX", index.to_string());
        let is_finished = command.output().unwrap().status.success();
        for entry in fs::read_dir(workspace.get_path("device")).unwrap().map(Result::unwrap) {
            let inode = entry.file_name().to_str().unwrap().parse().unwrap();
            synced.insert(inode, fs::read(entry.path()).unwrap());
        }
        read_tree(&data_path, &mut written, &mut files);
        let directories =
            files.iter().map(|file| file.metadata().unwrap()).filter(Metadata::is_dir);
        let directory_inodes = Vec::from_iter(directories.map(|metadata| metadata.ino()));

        // The device has the unsynced writes of no inode, or of a random half.
        for probability in [0.0, 0.5, 0.5, 0.5, 0.5, 0.5] {
            let mut inodes = synced.clone();
            // A rename is atomic, so a file leaves the subdirectory only if the root gains it.
            let has_root = rng.random_bool(probability);
            inodes.extend(written.clone().into_iter().filter(|(inode, _)| match *inode {
                inode if inode == root_inode => has_root,
                inode => {
                    (has_root || !directory_inodes.contains(&inode)) && rng.random_bool(probability)
                }
            }));
            fs::remove_dir_all(&data_path).unwrap();
            let mut paths = BTreeMap::new();
            write_tree(&data_path, root_inode, &inodes, &mut paths);
            let old_files = old_inodes.map(|inode| Some(File::open(paths.get(&inode)?).unwrap()));
            let contents = ["old.toml", "node.toml"].map(|name| read_content(&workspace, name));
            assert_eq!(Vec::from_iter(contents.iter().flatten()), [&expected], "index {index}");
            let is_resealed = contents[1].is_some();
            assert!(is_resealed || !is_finished);
            outcome_counts[usize::from(is_resealed)] += 1;
            for (inode, file) in old_inodes.iter().zip(old_files).filter(|_| is_resealed) {
                let mut blocks = inodes[inode].clone();
                file.into_iter().for_each(|mut file| file.read_exact(&mut blocks).unwrap());
                assert!(
                    blocks.iter().all(|byte| *byte == 0),
                    "an old file is readable at index {index}"
                );
            }
        }
        if is_finished {
            break;
        }
    }
    assert!(outcome_counts[0] > 60 && outcome_counts[1] > 30, "{outcome_counts:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn backup_of_hard_links_is_not_overwritten() {
    let workspace = Workspace::new();
    drop(prepare_cluster(&workspace).await);
    let expected = read_content(&workspace, "old.toml").unwrap();
    run_shell(&workspace, "cp -al node-1/data backup");
    workspace.run_command(RESEAL);
    run_shell(&workspace, "rm -r node-1/data; mv backup node-1/data");
    assert_eq!(read_content(&workspace, "old.toml"), Some(expected));
}
