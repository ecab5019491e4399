# One check for both VOLE inputs

## Problem

With libsecp256k1, the curve was 40% of a three-holder signature's cryptography. Each signer computed 10 fixed-base and 4 variable-base products, and decompressed 10 points.

## Construction

DKLs23 sends `Γ_m = c_m·G` for both inputs, and checks `χ·R_j = d_1·G + Γ_1` and `χ·Y_j = d_2·G + Γ_2`. The sender now sends their combination, and the receiver checks one equation:

```
ρ = a + λ·b, for 64-bit a and b from H(session identifier, sender, recipient, R_j, Y_j, δ_1, δ_2)
Γ = (c_1 + ρ·c_2)·G                    χ·(R_j + ρ·Y_j) = (d_1 + ρ·d_2)·G + Γ
```

A signer computes 6 fixed-base products, 2 secret variable-base products and 2 public ones. `λ` is the curve's endomorphism, so those take 64 doublings.
Its lattice has no vector below `2^127`, so `ρ` has `2^128` values.

## Argument

**Privacy.** `Γ = Γ_1 + ρ·Γ_2` is a public function of the paper's message, so the paper's simulator produces it.

**Soundness.** Let `a_m = a'_m + δ_m` be the inputs that the VOLE has extracted from a corrupt sender, and `E_1 = a_1·G − R_j` and `E_2 = a_2·G − Y_j` its errors. The paper's checks pass exactly if
`χ·E_m = c_m·G − Γ_m` for both `m`, and the new one exactly if `χ·(E_1 + ρ·E_2) = (c_1 + ρ·c_2)·G − Γ`.

1. The session identifier covers the honest receiver's `ν`, which is unpredictable until its round 1. That message names a VOLE that has passed check 2, so `a'` is fixed before the sender can query `ρ`.
   Without `ν`, the sender could select `a'` after `ρ`.
2. The hash covers `δ`, `R_j` and `Y_j`, so each query fixes `E_1` and `E_2`. If either is not the identity, at most one `ρ` cancels them: probability `2^-128` per query, within the 2 s of a session.
3. Otherwise the sender must supply `χ·E` for a point `E` other than the identity, which is a guess of `χ`, exactly as for one of the paper's checks. With `E_1 = E_2 = 0`, the outcome depends on nothing secret.

So the check aborts whenever the paper's would for a wrong input. The only new accepted messages are those with correct inputs, where errors in `Γ_1` and `Γ_2` would have cancelled; the fragment does not use `Γ`.
A failure still identifies the sender and destroys the setup.

## Options

| Option | Result |
|---|---|
| The receiver alone combines the two checks, with a random 80-bit weight | Not built. It changes no message, but by count saves 60 µs per signer instead of 140 |
| One equation for both peers | Not built: a failure would identify nobody, and two corrupt peers know `χ_1 − χ_2` from the two `ψ` |
| The combination with the binary VOLE too | Rejected by a model review, which accepted the argument: the baseline mode exists to follow the paper |
