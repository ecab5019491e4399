"""Makes each record lock of a process fail with ENOLCK, as NFS does without its lock service."""

import ctypes
import errno
import fcntl
import platform
import struct

FCNTL_NUMBERS = {"x86_64": 72, "aarch64": 25}
BPF_LOAD, BPF_JUMP_IF_EQUAL, BPF_RETURN = 0x20, 0x15, 0x06
# Offsets in `struct seccomp_data`.
NUMBER_OFFSET, SECOND_ARGUMENT_OFFSET = 0, 24
SECCOMP_RET_ERRNO, SECCOMP_RET_ALLOW = 0x0005_0000, 0x7FFF_0000
PR_SET_SECCOMP, PR_SET_NO_NEW_PRIVS, SECCOMP_MODE_FILTER = 22, 38, 2


def disable_record_locks() -> None:
    """Install a seccomp filter in the calling process. It is meant as a `preexec_fn`."""
    instructions = [
        (BPF_LOAD, 0, 0, NUMBER_OFFSET),
        (BPF_JUMP_IF_EQUAL, 0, 3, FCNTL_NUMBERS[platform.machine()]),
        (BPF_LOAD, 0, 0, SECOND_ARGUMENT_OFFSET),
        (BPF_JUMP_IF_EQUAL, 0, 1, fcntl.F_SETLK),
        (BPF_RETURN, 0, 0, SECCOMP_RET_ERRNO | errno.ENOLCK),
        (BPF_RETURN, 0, 0, SECCOMP_RET_ALLOW),
    ]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *i) for i in instructions))
    program = struct.pack("HP", len(instructions), ctypes.addressof(code))
    prctl = ctypes.CDLL(None).prctl
    assert prctl(PR_SET_NO_NEW_PRIVS, *map(ctypes.c_ulong, [1, 0, 0, 0])) == 0
    assert prctl(PR_SET_SECCOMP, ctypes.c_ulong(SECCOMP_MODE_FILTER), program) == 0
