/** The native module of `crates/keymend-typescript`, whose arguments and results are JSON. */

import { createRequire } from "node:module";
import process from "node:process";
import { createInputError, type ErrorBody, KeymendError } from "./error.js";
import type { ClientOptions } from "./types.js";

export interface NativeClient {
  executeOperation(operation: string): Promise<string>;
}

const native = createRequire(import.meta.url)(`../native/${process.platform}-${process.arch}.node`) as {
  NativeClient: new (options: string) => NativeClient;
};

export function createNativeClient(options: ClientOptions): NativeClient {
  try {
    return new native.NativeClient(JSON.stringify(options));
  } catch (error) {
    throw createInputError((error as Error).message);
  }
}

/** Returns the result of `encode`, which fails for a missing value and past the maximum length of a string. */
export function encodeArgument<Result>(name: string, encode: () => Result): Result {
  try {
    return encode();
  } catch (error) {
    throw error instanceof KeymendError ? error : createInputError(`cannot encode ${name}: ${String(error)}`);
  }
}

export async function executeOperation<Result>(client: NativeClient, operation: object | string): Promise<Result> {
  const text = await client.executeOperation(encodeArgument("the call", () => JSON.stringify(operation, replaceValue)));
  const answer = JSON.parse(text) as ({ result: Result } | { error: ErrorBody }) & { warnings: string[] };
  for (const warning of answer.warnings) {
    process.emitWarning(warning, "KeymendWarning");
  }
  if ("error" in answer) {
    throw new KeymendError(answer.error);
  }
  return answer.result;
}

/** Reads the value from `this`, because `Buffer.toJSON` has already converted the second argument. */
function replaceValue(this: Record<string, unknown>, name: string, converted: unknown): unknown {
  const value = this[name];
  if (value instanceof Uint8Array) {
    return `0x${Buffer.from(value).toString("hex")}`;
  }
  // Such a number has already been rounded, and JSON would turn NaN into null.
  if (typeof value === "number" && !Number.isSafeInteger(value)) {
    throw createInputError(`${name}: ${String(value)} is not a safe integer; use a bigint`);
  }
  return typeof value === "bigint" ? value.toString() : converted;
}
