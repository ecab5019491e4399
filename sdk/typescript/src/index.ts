/**
 * TypeScript SDK for a keymend threshold-signing cluster.
 *
 * The native module is the Rust client: it routes and hedges each request, and verifies every answer.
 * `keymend/viem`, `keymend/ethers` and `keymend/solana` adapt a {@link Client} to those libraries.
 */

export { Client } from "./client.js";
export { KeymendError } from "./error.js";
export type * from "./types.js";
