# Known-answer transcripts

## Problem

A model review made all gadget elements equal and the VOLE mask zero. Either change leaks secrets, and all 101 tests of
keymend-crypto passed, because a signature is valid with any masks.

## Options

| Option | Result |
|---|---|
| Another library as an oracle | None has our message formats |
| Record the crate's own output | It detects a change, but whoever makes the change records it again, and it fixes today's errors too |
| A statistical test per mask | It covers only the masks that someone lists |
| A second implementation from a written specification | Chosen |

The docs lacked the labels, the byte orders and the order of random draws, so docs/internals/transcripts.md was written first, from the crate.
The Python code follows that page with affine points and plain integers, including Elligator 2 and `GF(2^128)`; only BLAKE3 and
SHA-2 come from libraries. Its first output matched the crate in all 262 values, on both back ends. One model wrote both the page and
the Python code, so an error of design would be in all three.

Each step of each party has its own named stream, so a changed draw fails at the first affected message. The generator takes about
30 s, and the Rust tests 0.2 s.

Six mutations fail these tests: equal gadget elements, a zero VOLE mask, no zero sharing, a zero mask of check 1, constant dealing
coefficients and zero repair masks.
