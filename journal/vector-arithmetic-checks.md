# Checking the vector arithmetic

## Problem

Our AVX-512 code handles every secret by default. Its limb bounds were derived by hand, its tests used one seed and printed `ok` on a
processor that could not run them, and nothing examined the compiled code for branches. An operator could avoid it only by rebuilding.

## Limb bounds

| Option | Result |
|---|---|
| A model of the formulas in a script | Rejected: it would not follow a change of the code |
| Make the back end generic over its lane type | Rejected: it adds a parameter to every type of the fastest code, for a test |
| Compile the same files again, with `#[path]`, beside another `lanes` module | Chosen. The product changed only in the visibility of one type and two methods |

The first plan was intervals alone, with the assertion that each IFMA operand is below `2^52`. That cannot work: the secp256k1
reduction passes larger columns on purpose, and adds their high bits separately. Other steps drop the high half of a product because
it is zero. An interval cannot tell an intended truncation from a lost carry.

So a lane also holds its value as a polynomial, evaluated modulo the prime at a random point. A split at bit `k` introduces a variable
for the high part, unless the interval proves it constant. A correct formula cancels every such variable, so two runs with different
values for them must agree. A nonzero polynomial passes with a probability near `2^-240`. Both proofs take about 1 s, and the bounds
that had been derived by hand hold.

The canonical form is outside this argument: it is correct because two different carries are equal. The comparison with big integers
covers it.

## Instruction traces

The trap flag and a signal handler need no tool and no privilege. Valgrind was no option, since it lacks AVX-512. A step costs about
20 µs of system time in a loaded virtual machine, so the tests use 2 or 3 extreme secrets per operation, about 3 million steps in all. The
base OTs are too long to trace whole; their group operations are traced.

The first control failed: the variable-time multiplication had one trace for two random scalars. It skips an addition only where two
digits are both zero. Random secrets alone would therefore miss that branch in the constant-time path too, so each test includes 1 or 0.

## Planted defects

| Defect | Comparison | Proof | Trace | Known-answer transcripts |
|---|---|---|---|---|
| The carries of secp256k1 run in parallel | fails | fails | not run | fail |
| The bias that removes signs is `2^61` instead of `2^63` | fails | fails | not run | **pass** |
| The secret multiplication skips zero digits | | | fails on both curves | |
| Check 1 branches on a bit of `Δ` | | | fails | |
| The VOLE factor returns early for zero choice bits | | | fails | |

## Skipped tests

libtest cannot skip a test at run time. A build script could set `ignore` from the processor and the environment, but the build
machine need not be the test machine, and a changed variable would rebuild every dependent crate. The tests are therefore always
ignored, fail if they are run without their requirement, and `.ci/cryptography` selects those that can run.

## The setting

`arithmetic = "library"` sets one flag for the process, which costs a relaxed load per operation. Passing the choice to each call
would have changed every interface of the crate. The cargo feature remains, as the flag's initial value, for programs without a `node.toml`.
